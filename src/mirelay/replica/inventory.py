"""Which blobs the log names, and which of them are on this disk."""

from collections import OrderedDict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from mirelay.protocol.types import BlobReference


class _NamedBlob(NamedTuple):
    first_index: int  # The first log entry that names the blob.
    blob: BlobReference


class BlobInventory:
    def __init__(self, stored_sizes: Mapping[str, int]) -> None:
        self._stored_sizes = dict(stored_sizes)
        self._named: dict[str, _NamedBlob] = {}  # In log order.
        self._missing: OrderedDict[str, BlobReference] = OrderedDict()  # In log order.

    @property
    def named_blobs(self) -> list[BlobReference]:
        return [item.blob for item in self._named.values()]

    @property
    def missing_blobs(self) -> list[BlobReference]:
        return list(self._missing.values())

    @property
    def first_missing_blob(self) -> BlobReference | None:
        return next(iter(self._missing.values()), None)

    @property
    def unnamed_hashes(self) -> list[str]:
        return [blob_hash for blob_hash in self._stored_sizes if blob_hash not in self._named]

    @property
    def acknowledgment_limit(self) -> int | None:
        """The last log index through which all blobs are stored, or None if none is missing."""
        blob = self.first_missing_blob
        return None if blob is None else self._named[blob.hash].first_index - 1

    def is_stored(self, blob: BlobReference) -> bool:
        return self._stored_sizes.get(blob.hash) == blob.size_bytes

    def add_names(self, index: int, blobs: Iterable[BlobReference]) -> None:
        for blob in blobs:
            item = self._named.setdefault(blob.hash, _NamedBlob(index, blob))
            if not self.is_stored(item.blob):
                self._missing[blob.hash] = item.blob

    def truncate_names(self, start_index: int) -> None:
        """Forget the names of the entries from `start_index` on, which a leader replaced."""
        while self._named and next(reversed(self._named.values())).first_index >= start_index:
            blob_hash, _ = self._named.popitem()
            self._missing.pop(blob_hash, None)

    def record_stored(self, blob: BlobReference) -> None:
        """Call this only after the blob is verified and fsynced."""
        self._stored_sizes[blob.hash] = blob.size_bytes
        self._missing.pop(blob.hash, None)

    def record_lost(self, blob_hash: str) -> None:
        self._stored_sizes.pop(blob_hash, None)
        if item := self._named.get(blob_hash):
            self._missing[blob_hash] = item.blob
            for name in sorted(self._missing, key=lambda name: self._named[name].first_index):
                self._missing.move_to_end(name)
