"""Selects the text files of a directory. This module does not import torch."""

import os
from contextlib import suppress
from pathlib import Path

from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.scanning import Scan, SkippedPath, scan_directory
from mirelay.tasks.text.edited_copies import is_excluded_text
from mirelay.tasks.text.formats import TextFormat, is_format_at_least
from mirelay.tasks.text.personal_data import PARAGRAPH_SKIP_REASON, remove_personal_data
from mirelay.tasks.text.secrets import has_encoded_secret

TEXT_SUFFIXES = (".txt", ".md", ".rst")
MAX_TEXT_BYTES = 256 << 20


def scan_text_files(directory: Path) -> Scan:
    """Pinned custom tasks call this, so its result depends on the active `TextFormat`."""
    uses_earlier_rules = not is_format_at_least(TextFormat.ARMORED_KEYS)
    files, skipped_paths = scan_directory(directory, (), uses_earlier_rules=uses_earlier_rules)
    scan = Scan([], skipped_paths)
    for file in files:
        if reason := _find_exclusion(directory / os.fsdecode(file.path)):
            scan.skipped_paths.append(SkippedPath(file.path, reason))
        else:
            scan.files.append(file)
    return scan


def list_skipped_text(directory: Path) -> list[SkippedPath]:
    """Return the files that `next-byte` skips, wholly or in part."""
    files, skipped_paths = scan_text_files(directory)
    for file in files:
        # Loading the dataset reports these errors.
        with (
            suppress(OSError, UnicodeError),
            (directory / os.fsdecode(file.path)).open(encoding="utf-8-sig") as stream,
        ):
            if remove_personal_data(text := stream.read(MAX_TEXT_BYTES)) != text:
                skipped_paths.append(SkippedPath(file.path, PARAGRAPH_SKIP_REASON))
    return skipped_paths


def _find_exclusion(path: Path) -> SkipReason | None:
    if path.suffix.lower() not in TEXT_SUFFIXES:
        return SkipReason.NOT_TEXT
    try:
        with path.open("rb") as file:
            size_bytes = min(os.fstat(file.fileno()).st_size, MAX_TEXT_BYTES)
            content = file.read(size_bytes)
    except OSError:
        return SkipReason.UNREADABLE
    if is_excluded_text(content):
        return SkipReason.REVIEWED
    return SkipReason.SECRET if has_encoded_secret(content) else None
