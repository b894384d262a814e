"""Reads the rows of a damaged log from its leaf pages, without SQLite and without writing.

SQLite reaches a leaf only through the interior pages above it. The layouts are those of
sqlite.org/fileformat2.html. The caller must verify the checksum of each row.
"""

import os
import struct
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from mirelay.consensus.log_format import Row

READ_ATTEMPT_COUNT = 2
_PAGE_BYTES = 4096  # SQLite's default. A file with another page size yields no valid row.
_HEADER_PREFIX = b"SQLite format 3\0" + _PAGE_BYTES.to_bytes(2)
_TABLE_LEAF_TYPE = 0x0D
_WAL_HEADER_BYTES = 32
_FRAME_HEADER_BYTES = 24
_WAL_BYTE_ORDERS = {b"\x37\x7f\x06\x82": "<", b"\x37\x7f\x06\x83": ">"}  # By magic number.
_PARSE_ERRORS = (IndexError, struct.error)


class LogPages:
    """The pages of a database, as of the last readable commit in its write-ahead log."""

    def __init__(self, descriptor: int, wal_descriptor: int | None) -> None:
        self._descriptor = descriptor
        self._frames: dict[int, tuple[int, int]] = {}
        # If True, a commit after the readable frames may have replaced any of the rows.
        self.has_unreadable_frame = False
        try:
            if wal_descriptor is not None:
                for frames in _read_wal_commits(wal_descriptor):
                    self._frames.update(frames)
        except OSError:
            self.has_unreadable_frame = True
        self._page_count = os.fstat(descriptor).st_size // _PAGE_BYTES + 1
        header = self._read_page(1)
        has_header = header.startswith(_HEADER_PREFIX)
        self._free_page_numbers = self._read_freelist(header) if has_header else None

    @property
    def has_freelist(self) -> bool:
        """If False, `read_rows` can include deleted rows, which remain on free pages."""
        return self._free_page_numbers is not None

    def read_rows(self) -> Iterator[Row]:
        """Yield the rows of all tables. The pages are sorted by the id of their first row."""
        page_numbers = {*range(2, self._page_count + 1), *self._frames}
        leaves = [
            (row[0], page_number)
            for page_number in page_numbers - (self._free_page_numbers or set())
            if (row := next(self._read_leaf(page_number), None))
        ]
        for _, page_number in sorted(leaves):
            yield from self._read_leaf(page_number)

    def _read_page(self, page_number: int) -> bytes:
        """Missing and unreadable bytes are zeros."""
        location = self._descriptor, (page_number - 1) * _PAGE_BYTES
        descriptor, offset = self._frames.get(page_number, location)
        with suppress(OSError):
            return _read_bytes(descriptor, _PAGE_BYTES, offset).ljust(_PAGE_BYTES, b"\0")
        return bytes(_PAGE_BYTES)

    def _read_freelist(self, header: bytes) -> set[int] | None:
        """Return None unless the list has the length that `header` states."""
        trunk_number, expected_count = struct.unpack_from(">II", header, 32)
        page_numbers: set[int] = set()
        with suppress(*_PARSE_ERRORS):
            while trunk_number and trunk_number not in page_numbers:
                page_numbers.add(trunk_number)
                trunk = self._read_page(trunk_number)
                trunk_number, leaf_count = struct.unpack_from(">II", trunk)
                page_numbers.update(struct.unpack_from(f">{leaf_count}I", trunk, 8))
            if trunk_number == 0 and len(page_numbers) == expected_count:
                return page_numbers
        return None

    def _read_leaf(self, page_number: int) -> Iterator[Row]:
        page = self._read_page(page_number)
        if page[0] == _TABLE_LEAF_TYPE:
            with suppress(*_PARSE_ERRORS):
                for cell_index in range(int.from_bytes(page[3:5])):
                    (offset,) = struct.unpack_from(">H", page, 8 + 2 * cell_index)
                    yield self._read_cell(page, offset)

    def _read_cell(self, page: bytes, offset: int) -> Row:
        size, offset = _read_varint(page, offset)
        row_id, offset = _read_varint(page, offset)
        record = self._read_record(page, offset, size)
        body_offset, offset = _read_varint(record, 0)
        checksum_type, _ = _read_varint(record, offset + 1)  # The column `id` is stored as NULL.
        data_offset = body_offset + (checksum_type - 12) // 2
        return row_id, record[body_offset:data_offset], record[data_offset:]

    def _read_record(self, page: bytes, offset: int, size: int) -> bytes:
        """Return at most `size` bytes from `offset` and from the cell's overflow pages."""
        usable_bytes = _PAGE_BYTES  # No log reserves bytes, whatever its unverified header states.
        max_local_bytes, min_local_bytes = usable_bytes - 35, (usable_bytes - 12) * 32 // 255 - 23
        if size <= max_local_bytes:
            return page[offset : offset + size]
        local_bytes = min_local_bytes + (size - min_local_bytes) % (usable_bytes - 4)
        offset_after = offset + (local_bytes if local_bytes <= max_local_bytes else min_local_bytes)
        record, visited_numbers = bytearray(page[offset:offset_after]), {0}
        (page_number,) = struct.unpack_from(">I", page, offset_after)
        while len(record) < size and page_number not in visited_numbers:
            visited_numbers.add(page_number)
            page = self._read_page(page_number)
            page_number = int.from_bytes(page[:4])
            record += page[4:usable_bytes]
        return bytes(record[:size])


@contextmanager
def open_log_pages(path: Path) -> Iterator[LogPages]:
    """This process may have no connection to `path`, because closing a file drops its locks."""
    with ExitStack() as stack:
        descriptor, wal_descriptor = stack.enter_context(path.open("rb")).fileno(), None
        with suppress(FileNotFoundError):
            wal_descriptor = stack.enter_context(Path(f"{path}-wal").open("rb")).fileno()
        yield LogPages(descriptor, wal_descriptor)


def _read_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Return the value and the next offset. No size or id in a log needs the ninth byte."""
    value = 0
    for index in range(offset, offset + 8):
        value = value << 7 | data[index] & 0x7F
        if data[index] < 0x80:
            return value, index + 1
    raise IndexError(f"the varint at offset {offset} exceeds 8 bytes")


def _read_bytes(descriptor: int, size: int, offset: int) -> bytes:
    """Return fewer than `size` bytes only at the end of the file, or raise `OSError`."""
    data, error_count = b"", 0
    while len(data) < size:  # `pread` also returns a short count before an unreadable sector.
        try:
            if not (chunk := os.pread(descriptor, size - len(data), offset + len(data))):
                break
            data += chunk
        except OSError:
            error_count += 1
            if error_count == READ_ATTEMPT_COUNT:
                raise
    return data


def _read_wal_commits(descriptor: int) -> Iterator[dict[int, tuple[int, int]]]:
    """Yield, for each commit, `descriptor` and the offset of each of its pages, by page number."""
    header = _read_bytes(descriptor, _WAL_HEADER_BYTES, 0)
    if len(header) < _WAL_HEADER_BYTES or (byte_order := _WAL_BYTE_ORDERS.get(header[:4])) is None:
        return
    checksum = _extend_wal_checksum((0, 0), header[:24], byte_order)
    pending_frames = {}
    offset, frame_bytes = _WAL_HEADER_BYTES, _FRAME_HEADER_BYTES + _PAGE_BYTES
    while len(frame := _read_bytes(descriptor, frame_bytes, offset)) == frame_bytes:
        page_number, committed_page_count, salt, *stored = struct.unpack_from(">II8sII", frame)
        content = frame[:8] + frame[_FRAME_HEADER_BYTES:]
        checksum = _extend_wal_checksum(checksum, content, byte_order)
        if salt != header[16:24] or checksum != tuple(stored):
            break
        pending_frames[page_number] = descriptor, offset + _FRAME_HEADER_BYTES
        if committed_page_count:
            yield pending_frames
            pending_frames = {}
        offset += frame_bytes


def _extend_wal_checksum(
    checksum: tuple[int, int], content: bytes, byte_order: str
) -> tuple[int, int]:
    first, second = checksum
    for first_word, second_word in struct.iter_unpack(f"{byte_order}II", content):
        first = (first + first_word + second) & 0xFFFFFFFF
        second = (second + second_word + first) & 0xFFFFFFFF
    return first, second
