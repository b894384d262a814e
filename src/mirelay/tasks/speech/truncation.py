"""Detects a recording whose end is missing. FFmpeg decodes the rest without an error."""

import os
import struct
from typing import BinaryIO

_MAX_MISSING_S = 0.25  # Codecs add padding and delay.
_MAX_MISSING_BYTES = 64  # Some programs count the header twice.
_MIN_PLACEHOLDER_SIZE = 0x7F000000  # The size that a program declares for a stream.
_OGG_HEADER_BYTES, _MAX_OGG_PAGE_BYTES = 27, 65_307
_MAX_TAG_BYTES = 1 << 22  # An MP3's first frame follows its cover art.


def is_truncated(file: BinaryIO, format_name: str, missing_s: float) -> bool:
    """`missing_s` is FFmpeg's duration of the container, less the decoded one."""
    size_bytes = file.seek(0, os.SEEK_END)
    file.seek(max(size_bytes - _MAX_OGG_PAGE_BYTES, 0) if format_name == "ogg" else 0)
    if format_name == "ogg":
        _, marker, page = file.read().rpartition(b"OggS")
        header, body = (marker + page)[:_OGG_HEADER_BYTES], (marker + page)[_OGG_HEADER_BYTES:]
        if not marker or len(header) < _OGG_HEADER_BYTES:
            return bool(marker)
        return len(body) < header[-1] + sum(body[: header[-1]])
    if format_name in ("wav", "aiff"):  # FFmpeg limits their duration to the file's size.
        header = file.read(8)
        (declared_bytes,) = struct.unpack("<4xI" if header.startswith(b"RIFF") else ">4xI", header)
        return size_bytes + _MAX_MISSING_BYTES < int(declared_bytes) < _MIN_PLACEHOLDER_SIZE
    if missing_s <= _MAX_MISSING_S:
        return False
    if format_name == "mp3":  # Without one of these headers, the duration is an estimate.
        content = file.read(_MAX_TAG_BYTES)
        return any(marker in content for marker in (b"Xing\0\0\0", b"Info\0\0\0", b"VBRI\0\1"))
    return format_name.startswith("matroska")
