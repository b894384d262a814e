"""Selects the text files of a directory. This module does not import torch."""

import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import numpy as np

from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.scanning import Scan, SkippedPath, scan_directory
from mirelay.tasks.text.edited_copies import has_excluded_text
from mirelay.tasks.text.formats import TextFormat, is_format_at_least
from mirelay.tasks.text.messengers import MESSENGER_REASON, is_messenger_export
from mirelay.tasks.text.passages import DUPLICATE_REASON, PassageComparison
from mirelay.tasks.text.personal_data import PARAGRAPH_SKIP_REASON, remove_personal_data
from mirelay.tasks.text.secrets import has_encoded_secret

TEXT_SUFFIXES = (".txt", ".md", ".rst")
MAX_TEXT_BYTES = 256 << 20
WINDOW_LENGTH = 32
_PASSAGE_BYTES = 64  # The default `sequence_length`.


def scan_text_files(directory: Path) -> Scan:
    """Pinned custom tasks call this, so its result depends on the active `TextFormat`."""
    uses_earlier_rules = not is_format_at_least(TextFormat.ARMORED_KEYS)
    files, skipped_paths = scan_directory(directory, (), uses_earlier_rules=uses_earlier_rules)
    scan = Scan([], skipped_paths)
    for file in files:
        if reason := _find_exclusion(directory, file.path):
            scan.skipped_paths.append(SkippedPath(file.path, reason))
        else:
            scan.files.append(file)
    return scan


def list_skipped_text(directory: Path, *, lists_duplicates: bool = False) -> list[SkippedPath]:
    """Return the files that `next-byte` skips, wholly or in part."""
    files, skipped_paths = scan_text_files(directory)
    contents, remaining_bytes = dict[bytes, bytes](), MAX_TEXT_BYTES if lists_duplicates else 0
    for file in files:
        # Loading the dataset reports these errors.
        with (
            suppress(OSError, UnicodeError),
            (directory / os.fsdecode(file.path)).open(encoding="utf-8-sig") as stream,
        ):
            if (usable_text := remove_personal_data(text := stream.read(MAX_TEXT_BYTES))) != text:
                skipped_paths.append(SkippedPath(file.path, PARAGRAPH_SKIP_REASON))
            contents[file.path] = usable_text.encode()[:remaining_bytes]
            remaining_bytes -= len(contents[file.path])
    reason = f"only the part that is {DUPLICATE_REASON}"
    return skipped_paths + [SkippedPath(path, reason) for path in _find_duplicates(contents)]


def _find_duplicates(contents: Mapping[bytes, bytes]) -> list[bytes]:
    """Return the paths of the files that repeat a passage of earlier text."""
    counts = [len(content) // _PASSAGE_BYTES for content in contents.values()]
    passages = (
        content[index * _PASSAGE_BYTES : (index + 1) * _PASSAGE_BYTES]
        for content, count in zip(contents.values(), counts, strict=True)
        for index in range(count)
    )
    is_duplicate = PassageComparison(passages, WINDOW_LENGTH, 2).is_duplicate
    paths = list(contents)
    return [paths[index] for index in np.unique(np.arange(len(paths)).repeat(counts)[is_duplicate])]


def _find_exclusion(directory: Path, name: bytes) -> str | None:
    if (path := directory / os.fsdecode(name)).suffix.lower() not in TEXT_SUFFIXES:
        return SkipReason.NOT_TEXT
    try:
        with path.open("rb") as file:
            size_bytes = min(os.fstat(file.fileno()).st_size, MAX_TEXT_BYTES)
            content = file.read(size_bytes)
    except OSError:
        return SkipReason.UNREADABLE
    if has_excluded_text(content):
        return SkipReason.REVIEWED
    if is_format_at_least(TextFormat.STRICT) and is_messenger_export(
        content.decode("utf-8-sig", "replace"), name
    ):
        return MESSENGER_REASON
    return SkipReason.SECRET if has_encoded_secret(content) else None
