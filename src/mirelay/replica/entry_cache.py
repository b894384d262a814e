"""Applied ledger entries as JSON, kept out of memory. Every start derives them from the log."""

import os
from array import array
from collections.abc import Sequence
from typing import BinaryIO

from mirelay.protocol.entries import LedgerEntry
from mirelay.protocol.types import encode_canonical_json

_MAX_PAGE_BYTES = 1024 * 1024


class EntryCache:
    def __init__(self, temporary_file: BinaryIO) -> None:
        self._file = temporary_file
        self._end_offsets = array("Q", [0])  # Entry i spans offsets i - 1 to i.

    def append_entries(self, entries: Sequence[LedgerEntry]) -> None:
        for entry in entries:
            size_bytes = self._file.write(encode_canonical_json(entry) + b",")
            self._end_offsets.append(self._end_offsets[-1] + size_bytes)
        self._file.flush()

    def read_page(self, start_index: int, count: int) -> bytes:
        """Return a JSON array of up to `count` entries, and of at least one if any exists."""
        offsets = self._end_offsets[start_index - 1 : start_index + count]
        if len(offsets) < 2:
            return b"[]"
        end_offset = max(
            offsets[1], *(offset for offset in offsets if offset - offsets[0] <= _MAX_PAGE_BYTES)
        )
        return b"[" + os.pread(self._file.fileno(), end_offset - offsets[0] - 1, offsets[0]) + b"]"
