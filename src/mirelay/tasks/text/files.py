"""Selects the text files of a directory. This module does not import torch."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import TypeAlias

from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.scanning import Scan, SkippedPath, scan_directory
from mirelay.tasks.text.secrets import has_secret

TEXT_SUFFIXES = (".txt", ".md", ".rst")
MAX_TEXT_BYTES = 256 << 20

SecretFilter: TypeAlias = Callable[[bytes], bool] | None  # None selects the files of format 1.


def has_encoded_secret(content: bytes) -> bool:
    return has_secret(content.decode(errors="replace"))


def scan_text_files(directory: Path, secret_filter: SecretFilter = has_encoded_secret) -> Scan:
    files, skipped_paths = scan_directory(directory, (), uses_earlier_rules=secret_filter is None)
    scan = Scan([], skipped_paths)
    for file in files:
        if reason := _find_exclusion(directory / os.fsdecode(file.path), secret_filter):
            scan.skipped_paths.append(SkippedPath(file.path, reason))
        else:
            scan.files.append(file)
    return scan


def _find_exclusion(path: Path, secret_filter: SecretFilter) -> SkipReason | None:
    if path.suffix.lower() not in TEXT_SUFFIXES:
        return SkipReason.NOT_TEXT
    try:
        with path.open("rb") as file:
            size_bytes = min(os.fstat(file.fileno()).st_size, MAX_TEXT_BYTES)
            content = file.read(size_bytes)
    except OSError:
        return SkipReason.UNREADABLE
    return SkipReason.SECRET if secret_filter and secret_filter(content) else None
