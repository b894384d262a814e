"""Selects the text files of a directory. This module does not import torch."""

import os
from pathlib import Path

from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.scanning import Scan, SkippedPath, scan_directory
from mirelay.tasks.text.formats import TextFormat, is_format_at_least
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


def _find_exclusion(path: Path) -> SkipReason | None:
    if path.suffix.lower() not in TEXT_SUFFIXES:
        return SkipReason.NOT_TEXT
    try:
        with path.open("rb") as file:
            size_bytes = min(os.fstat(file.fileno()).st_size, MAX_TEXT_BYTES)
            content = file.read(size_bytes)
    except OSError:
        return SkipReason.UNREADABLE
    return SkipReason.SECRET if has_encoded_secret(content) else None
