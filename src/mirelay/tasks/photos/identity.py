"""Hashes a photo's compressed image data without its tags (journal/photo-ids.md).

No decoder is involved, so no library version can change a hash. State directories store these
hashes: a change to the selected bytes makes used photos count as new.
"""

import re
import struct
from collections.abc import Iterator

from blake3 import blake3

from mirelay.tasks.photos.decoding import detect_format

# In entropy-coded data, 0xFF is followed only by zero or by a restart marker.
_JPEG_MARKER = re.compile(rb"\xff[^\x00\xd0-\xd7\xff]")
_JPEG_END_OF_IMAGE = 0xD9
_JPEG_METADATA_MARKERS = {*range(0xE0, 0xF0), 0xFE}  # APP0 to APP15, and COM.
_GIF_EXTENSION = 0x21
_TIFF_INTEGER_FORMATS = {3: "H", 4: "I"}  # By field type.
_TIFF_STRIP_TAGS = (273, 279)  # The offsets, and the byte counts.
_TIFF_TILE_TAGS = (324, 325)
_TIFF_COLOR_MAP_TAG = 320


def compute_content_hash(content: bytes) -> bytes:
    """A malformed container, which a decoder may still accept, is hashed whole."""
    hasher, hashed_bytes = blake3(), 0
    try:
        for part in _PARSERS[detect_format(content) or ""](content):
            hasher.update(part)
            hashed_bytes += len(part)
            if hashed_bytes > len(content):
                raise ValueError("the image data has overlapping extents")
    except (LookupError, ValueError, struct.error):
        hashed_bytes = 0
    return (hasher if hashed_bytes else blake3(content)).digest(16)


def _iterate_jpeg_data(content: bytes) -> Iterator[bytes]:
    """Data after the first image, such as the video of a motion photo, is omitted."""
    match = _JPEG_MARKER.search(content, 2)
    while match and (marker := match[0][1]) != _JPEG_END_OF_IMAGE:
        start = match.start()
        (length,) = struct.unpack_from(">H", content, match.end())
        match = _JPEG_MARKER.search(content, match.end() + length)
        if marker not in _JPEG_METADATA_MARKERS:
            yield content[start : match.start() if match else None]


def _iterate_png_data(content: bytes) -> Iterator[bytes]:
    offset, chunk_type = 8, b""
    while chunk_type != b"IEND":
        length, chunk_type = struct.unpack_from(">I4s", content, offset)
        if chunk_type in (b"IHDR", b"PLTE", b"tRNS", b"IDAT"):
            yield content[offset + 8 : offset + 8 + length]
        offset += 12 + length


def _iterate_webp_data(content: bytes) -> Iterator[bytes]:
    offset, end = 12, 8 + int.from_bytes(content[4:8], "little")
    while offset < end:
        chunk_type, length = struct.unpack_from("<4sI", content, offset)
        if chunk_type in (b"VP8 ", b"VP8L", b"ALPH", b"ANMF"):
            yield content[offset + 8 : offset + 8 + length]
        offset += 8 + length + length % 2


def _iterate_bmp_data(content: bytes) -> Iterator[bytes]:
    """The resolution and the color space are omitted."""
    (header_size,) = struct.unpack_from("<I", content, 14)
    yield content[18 : 14 + min(header_size, 20)]  # The dimensions, depth and compression.
    yield content[14 + header_size :]


def _iterate_gif_data(content: bytes) -> Iterator[bytes]:
    """Yield the global color table and the first frame."""

    def get_color_table_bytes(flags: int) -> int:
        return 6 << (flags & 7) if flags & 0x80 else 0

    def skip_sub_blocks(offset: int) -> int:
        while content[offset]:
            offset += 1 + content[offset]
        return offset + 1

    offset = 13 + get_color_table_bytes(content[10])
    yield content[13:offset]
    while content[offset] == _GIF_EXTENSION:
        offset = skip_sub_blocks(offset + 2)
    if not content.startswith(b",", offset):
        raise ValueError(f"no image descriptor at offset {offset}")
    data_offset = offset + 11 + get_color_table_bytes(content[offset + 9])
    yield content[offset : skip_sub_blocks(data_offset)]


def _iterate_tiff_data(content: bytes) -> Iterator[bytes]:
    """Yield the color map and the strips or tiles of the first page."""
    order = "<" if content.startswith(b"II") else ">"
    (start,) = struct.unpack_from(f"{order}I", content, 4)
    (entry_count,) = struct.unpack_from(f"{order}H", content, start)
    directory = content[start + 2 : start + 2 + 12 * entry_count]
    entries = {tag: fields for tag, *fields in struct.iter_unpack(f"{order}HHI4s", directory)}

    def read_integers(tag: int) -> tuple[int, ...]:
        field_type, count, value = entries[tag]
        layout = struct.Struct(f"{order}{count}{_TIFF_INTEGER_FORMATS[field_type]}")
        if layout.size <= len(value):
            return layout.unpack_from(value)
        return layout.unpack_from(content, *struct.unpack(f"{order}I", value))

    offsets, lengths = map(
        read_integers, _TIFF_STRIP_TAGS if _TIFF_STRIP_TAGS[0] in entries else _TIFF_TILE_TAGS
    )
    if not any(lengths):
        raise ValueError("the first page has no byte counts")
    if _TIFF_COLOR_MAP_TAG in entries:
        yield from (value.to_bytes(4) for value in read_integers(_TIFF_COLOR_MAP_TAG))
    for offset, length in zip(offsets, lengths, strict=True):
        yield content[offset : offset + length]


class _FieldReader:
    """Reads the big-endian fields of ISO/IEC 14496-12 boxes."""

    def __init__(self, content: memoryview) -> None:
        self._remainder = content

    def read_bytes(self, size: int) -> memoryview:
        if not 0 <= size <= len(self._remainder):
            raise ValueError(f"size is {size}, but {len(self._remainder)} bytes remain")
        field, self._remainder = self._remainder[:size], self._remainder[size:]
        return field

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_bytes(size))

    def read_version(self) -> int:
        return self.read_integer(4) >> 24  # The other bits are flags.

    def iterate_boxes(self) -> Iterator[tuple[bytes, "_FieldReader"]]:
        while self._remainder:
            size, box_type = self.read_integer(4), bytes(self.read_bytes(4))
            if size == 1:
                body_size = self.read_integer(8) - 16
            else:
                body_size = size - 8 if size else len(self._remainder)
            yield box_type, _FieldReader(self.read_bytes(body_size))


def _iterate_heif_data(content: bytes) -> Iterator[bytes]:
    """Tags are items beside the coded tiles, so the `mdat` box cannot be hashed whole."""
    for box_type, box in _FieldReader(memoryview(content)).iterate_boxes():
        if box_type == b"meta":
            box.read_version()
            children = dict(box.iterate_boxes())
            image_ids = set(_iterate_image_item_ids(children[b"iinf"]))
            for item_id, offset, length in _iterate_extents(children[b"iloc"]):
                if item_id in image_ids:
                    yield content[offset : offset + length]
            return


def _iterate_image_item_ids(box: _FieldReader) -> Iterator[int]:
    box.read_bytes(4 if box.read_version() else 2)  # entry_count
    for _, entry in box.iterate_boxes():
        item_id = entry.read_integer(4 if entry.read_version() > 2 else 2)
        entry.read_bytes(2)  # item_protection_index
        if bytes(entry.read_bytes(4)) in (b"hvc1", b"av01"):
            yield item_id


def _iterate_extents(box: _FieldReader) -> Iterator[tuple[int, int, int]]:
    """Yield the item id, file offset and length of each extent that has a file offset."""
    version = box.read_version()
    offset_size, length_size = divmod(box.read_integer(1), 16)
    base_offset_size, index_size = divmod(box.read_integer(1), 16)
    id_size = 4 if version == 2 else 2
    for _ in range(box.read_integer(id_size)):
        item_id = box.read_integer(id_size)
        construction_method = box.read_integer(2 if version else 0)
        box.read_bytes(2)  # data_reference_index
        base_offset = box.read_integer(base_offset_size)
        for _ in range(box.read_integer(2)):
            box.read_bytes(index_size if version else 0)
            offset, length = box.read_integer(offset_size), box.read_integer(length_size)
            if not length:
                raise ValueError(f"item {item_id} has an extent without a length")
            if construction_method == 0:
                yield item_id, base_offset + offset, length


_PARSERS = {
    "JPEG": _iterate_jpeg_data,
    "PNG": _iterate_png_data,
    "WEBP": _iterate_webp_data,
    "HEIF": _iterate_heif_data,
    "AVIF": _iterate_heif_data,
    "TIFF": _iterate_tiff_data,
    "BMP": _iterate_bmp_data,
    "GIF": _iterate_gif_data,
}
