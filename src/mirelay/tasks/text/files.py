"""Selects the text files of a directory. This module does not import torch."""

import os
import re
from pathlib import Path

from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.scanning import Scan, SkippedPath, scan_directory

TEXT_SUFFIXES = (".txt", ".md", ".rst")
MAX_TEXT_BYTES = 256 << 20

# As in `key restore`, only letters and digits count, so wrapping, quoting and case hide nothing.
_SEPARATORS = bytes(value for value in range(256) if not bytes([value]).isalnum())
# A key backup, a voucher, a key file, and a key in PEM.
_SECRET_PATTERNS = [
    re.compile(pattern)
    for pattern in (
        rb"BEGINMIRELAYKEY",
        rb"MIRELAYVOUCHER\dEYJ",
        rb"SEED[0-9A-F]{64}",
        rb"BEGIN(RSA|DSA|EC|PGP|OPENSSH|ENCRYPTED)?PRIVATEKEY",
    )
]


def scan_text_files(directory: Path, *, skips_keys: bool = True) -> Scan:
    files, skipped_paths = scan_directory(directory, (), uses_earlier_rules=not skips_keys)
    scan = Scan([], skipped_paths)
    for file in files:
        reason = _find_exclusion(directory / os.fsdecode(file.path))
        if reason and (skips_keys or reason is not SkipReason.SECRET):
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
            text = file.read(size_bytes).translate(None, _SEPARATORS).upper()
    except OSError:
        return SkipReason.UNREADABLE
    return SkipReason.SECRET if any(item.search(text) for item in _SECRET_PATTERNS) else None
