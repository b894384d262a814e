"""Detects a recording whose end is missing. FFmpeg decodes the rest without an error."""

import os
import re
import struct
from collections.abc import Iterable, Iterator
from typing import Any, BinaryIO

_MAX_MISSING_S = 0.25  # Codecs add padding and delay.
_MAX_MISSING_BYTES = 64  # Some programs count the header twice.
_MIN_PLACEHOLDER_SIZE = 0x7F000000  # The size that a program declares for a stream.
_OGG_HEADER_BYTES, _MAX_OGG_PAGE_BYTES = 27, 65_307
_MAX_TAG_BYTES = 1 << 22  # An MP3's first frame follows its cover art.
_OGG_END_OF_STREAM = 4
_MATROSKA_PARENT_IDS = (b"\x18\x53\x80\x67", b"\x1f\x43\xb6\x75")  # Segment and Cluster.
_MAX_TRAILING_BYTES = 4096
_ADTS_HEADER_BYTES = 7


class PacketSummary:
    def __init__(self, format_name: str, size_bytes: int) -> None:
        self.end_s, self.has_partial_packet = 0.0, False
        self._format_name, self._size_bytes = format_name, size_bytes

    def decode_packets(self, packets: Iterable[Any]) -> Iterator[Any]:
        sizes: dict[bytes, int] = {}
        for packet in packets:
            if packet.size:
                self.end_s = float(((packet.pts or 0) + (packet.duration or 0)) * packet.time_base)
                if self._format_name == "mp3":  # A frame's first three bytes determine its size.
                    expected_size = sizes.setdefault(bytes(packet)[:3], packet.size)
                    self.has_partial_packet |= packet.size < expected_size
                elif self._format_name == "aac":  # FFmpeg refuses only a frame with a whole header.
                    remaining_bytes = self._size_bytes - (packet.pos or 0) - packet.size
                    self.has_partial_packet = 0 < remaining_bytes <= _ADTS_HEADER_BYTES
            yield from packet.decode()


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


def has_incomplete_structure(file: BinaryIO, format_name: str, missing_s: float) -> bool:
    """Detect what `is_truncated`, which is part of `TextFormat.PROSE`, does not."""
    size_bytes = file.seek(0, os.SEEK_END)
    file.seek(max(size_bytes - _MAX_OGG_PAGE_BYTES, 0) if format_name == "ogg" else 0)
    if format_name == "wav":
        return _has_wrong_data_size(file, size_bytes)
    if format_name.startswith("matroska"):
        return _has_partial_element(file, size_bytes)
    if format_name.startswith("mov") and _has_partial_box(file, size_bytes):
        return True
    if format_name == "ogg":
        _, marker, page = file.read().rpartition(b"OggS")
        if not marker or not page[1] & _OGG_END_OF_STREAM:
            return True
    return missing_s > _MAX_MISSING_S and format_name not in ("mp3", "aac")


def _has_wrong_data_size(file: BinaryIO, size_bytes: int) -> bool:
    """FFmpeg also ignores the audio after a size that a crashed recorder has not updated."""
    chunk_format, large_size = ">4sI" if file.read(12).startswith(b"RIFX") else "<4sI", 0
    while len(header := file.read(8)) == 8:
        (name, chunk_size), start = struct.unpack(chunk_format, header), file.tell()
        if name == b"ds64":  # RF64 has its sizes there.
            large_size = int.from_bytes(file.read(16)[8:], "little")
        if name == b"data":
            if not 0 < (chunk_size := large_size or chunk_size) < _MIN_PLACEHOLDER_SIZE:
                return False
            trailing_bytes = size_bytes - file.seek(start + chunk_size + chunk_size % 2)
            has_next_chunk = re.match(rb"ID3|(?!RIFF)[\w ]{4}...\0", file.read(8), re.DOTALL)
            return trailing_bytes < -_MAX_MISSING_BYTES or (
                trailing_bytes > _MAX_TRAILING_BYTES and not has_next_chunk
            )
        file.seek(start + chunk_size + chunk_size % 2)
    return False


def _has_partial_box(file: BinaryIO, size_bytes: int) -> bool:
    """A fragmented MP4 has no duration. Sizes 0 and 1 are for the last or a very large box."""
    while re.fullmatch(rb"....[a-z]{4}", header := file.read(8), re.DOTALL):
        if (box_size := int.from_bytes(header[:4], "big")) < len(header):
            return False
        if file.seek(box_size - len(header), os.SEEK_CUR) > size_bytes:
            return True
    return False


def _has_partial_element(file: BinaryIO, size_bytes: int) -> bool:
    """A browser writes no duration, and only the sizes of its blocks (RFC 8794, sections 4, 6)."""
    while file.tell() < size_bytes:
        element_id, size_field = _read_variable_integer(file), _read_variable_integer(file)
        if not (element_id and size_field):
            return True
        unknown_size = (1 << 7 * len(size_field)) - 1
        element_size = int.from_bytes(size_field, "big") & unknown_size
        if element_size != unknown_size and file.tell() + element_size > size_bytes:
            return True
        if element_id not in _MATROSKA_PARENT_IDS:
            file.seek(min(element_size, size_bytes), os.SEEK_CUR)
    return False


def _read_variable_integer(file: BinaryIO) -> bytes:
    """Return no bytes if it is invalid or incomplete. Its leading zero bits give its length."""
    length = 9 - int.from_bytes(first := file.read(1), "big").bit_length()
    return (
        content if length <= 8 and len(content := first + file.read(length - 1)) == length else b""
    )
