"""Which blobs the log names, and which of them are on this disk."""

import heapq
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from mirelay.protocol.types import BlobReference


class NamedBlob(NamedTuple):
    first_index: int  # The first log entry that names the blob.
    blob: BlobReference


class BlobInventory:
    """Only `named_blobs` takes time in proportion to the number of blobs."""

    def __init__(self, stored_sizes: Mapping[str, int]) -> None:
        self.named_bytes = 0
        self.missing_bytes = 0
        self._stored_sizes = dict(stored_sizes)
        self._unnamed_hashes = dict.fromkeys(stored_sizes)  # An ordered set.
        self._named: dict[str, NamedBlob] = {}  # In log order.
        self._missing: dict[str, NamedBlob] = {}
        # (first_index, hash) of each missing blob. Outdated items are dropped at the top.
        self._missing_heap: list[tuple[int, str]] = []

    @property
    def named_count(self) -> int:
        return len(self._named)

    @property
    def missing_count(self) -> int:
        return len(self._missing)

    @property
    def named_blobs(self) -> list[BlobReference]:
        return [item.blob for item in self._named.values()]

    @property
    def missing_blobs(self) -> list[BlobReference]:
        """In log order."""
        keys = sorted((item.first_index, name) for name, item in self._missing.items())
        return [self._missing[name].blob for _, name in keys]

    @property
    def first_missing_blob(self) -> BlobReference | None:
        while self._missing_heap:
            first_index, blob_hash = self._missing_heap[0]
            if (item := self._missing.get(blob_hash)) and item.first_index == first_index:
                return item.blob
            heapq.heappop(self._missing_heap)
        return None

    @property
    def unnamed_hashes(self) -> list[str]:
        return list(self._unnamed_hashes)

    @property
    def acknowledgment_limit(self) -> int | None:
        """The last log index through which all blobs are stored, or None if none is missing."""
        blob = self.first_missing_blob
        return None if blob is None else self._named[blob.hash].first_index - 1

    def is_stored(self, blob: BlobReference) -> bool:
        return self._stored_sizes.get(blob.hash) == blob.size_bytes

    def is_missing(self, blob_hash: str) -> bool:
        return blob_hash in self._missing

    def add_names(self, index: int, blobs: Iterable[BlobReference]) -> None:
        for blob in blobs:
            if blob.hash not in self._named:
                self._named[blob.hash] = NamedBlob(index, blob)
                self.named_bytes += blob.size_bytes
                self._unnamed_hashes.pop(blob.hash, None)
                if not self.is_stored(blob):
                    self._add_missing(blob.hash)

    def truncate_names(self, start_index: int) -> None:
        """Remove the names of the entries from `start_index` on, which a leader replaced."""
        while self._named and next(reversed(self._named.values())).first_index >= start_index:
            blob_hash, item = self._named.popitem()
            self.named_bytes -= item.blob.size_bytes
            self._remove_missing(blob_hash)
            if blob_hash in self._stored_sizes:
                self._unnamed_hashes[blob_hash] = None

    def record_stored(self, blob: BlobReference) -> None:
        """Call this only after the blob is verified and fsynced."""
        self._stored_sizes[blob.hash] = blob.size_bytes
        self._remove_missing(blob.hash)
        if blob.hash not in self._named:
            self._unnamed_hashes[blob.hash] = None

    def record_lost(self, blob_hash: str) -> None:
        self._stored_sizes.pop(blob_hash, None)
        self._unnamed_hashes.pop(blob_hash, None)
        if blob_hash in self._named and blob_hash not in self._missing:
            self._add_missing(blob_hash)

    def _add_missing(self, blob_hash: str) -> None:
        item = self._missing[blob_hash] = self._named[blob_hash]
        self.missing_bytes += item.blob.size_bytes
        heapq.heappush(self._missing_heap, (item.first_index, blob_hash))

    def _remove_missing(self, blob_hash: str) -> None:
        if item := self._missing.pop(blob_hash, None):
            self.missing_bytes -= item.blob.size_bytes
