"""Which blobs the log names, and which of them are on this disk."""

import heapq
from collections import deque
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from mirelay.protocol.types import BlobReference


class NamedBlob(NamedTuple):
    """One reference to a blob. Anyone can submit the same bytes again, so a blob may have many."""

    entry_index: int
    blob: BlobReference


class BlobInventory:
    """Only `named_blobs` and `list_stored_hashes` take time in proportion to the number of blobs.

    A name lasts until a committed entry releases it (journal/blob-retention.md).
    """

    def __init__(self, stored_sizes: Mapping[str, int]) -> None:
        self.named_bytes = 0
        self.missing_bytes = 0
        self._stored_sizes = dict(stored_sizes)
        self._unnamed_hashes = dict.fromkeys(stored_sizes)  # An ordered set.
        self._named: dict[str, tuple[NamedBlob, ...]] = {}  # Each value is in log order.
        self._settled_index = 0  # The releases of the entries through it have taken effect.
        self._unsettled_names: deque[NamedBlob] = deque()  # In log order.
        self._scheduled_releases: deque[tuple[int, NamedBlob]] = deque()
        # Results of a peer's `get_release_index` that exceed `_settled_index`, by hash.
        self._peer_releases: dict[str, int] = {}
        self._peer_release_heap: list[tuple[int, str]] = []
        self._missing: dict[str, NamedBlob] = {}
        # (entry_index, hash) of each missing blob. Outdated items are dropped at the top.
        self._missing_heap: list[tuple[int, str]] = []

    @property
    def named_count(self) -> int:
        return len(self._named)

    @property
    def missing_count(self) -> int:
        return len(self._missing)

    @property
    def named_blobs(self) -> list[BlobReference]:
        return [names[0].blob for names in self._named.values()]

    @property
    def missing_blobs(self) -> list[BlobReference]:
        """In log order."""
        keys = sorted((item.entry_index, name) for name, item in self._missing.items())
        return [self._missing[name].blob for _, name in keys]

    @property
    def first_missing_blob(self) -> BlobReference | None:
        while self._missing_heap:
            entry_index, blob_hash = self._missing_heap[0]
            if (item := self._missing.get(blob_hash)) and item.entry_index == entry_index:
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
        return None if blob is None else self._missing[blob.hash].entry_index - 1

    def list_stored_hashes(self) -> list[str]:
        return list(self._stored_sizes)

    def has_hash(self, blob_hash: str) -> bool:
        return blob_hash in self._stored_sizes

    def is_stored(self, blob: BlobReference) -> bool:
        return self._stored_sizes.get(blob.hash) == blob.size_bytes

    def is_missing(self, blob_hash: str) -> bool:
        return blob_hash in self._missing

    def find_missing_name(self, blob_hash: str) -> NamedBlob | None:
        return self._missing.get(blob_hash)

    def is_blocking(self, name: NamedBlob) -> bool:
        """Return whether the entry of `name` must wait for its blob before it enters the log."""
        release_index = self._peer_releases.get(name.blob.hash, self._settled_index)
        return name.entry_index > release_index and not self.is_stored(name.blob)

    def get_release_index(self, blob_hash: str) -> int:
        """Return an index through which committed entries have released every name of the blob."""
        index = self._settled_index
        if names := self._named.get(blob_hash):
            index = min(index, names[0].entry_index - 1)
        return max(index, self._peer_releases.get(blob_hash, 0))

    def restore_names(self, settled_index: int, names: Iterable[NamedBlob]) -> None:
        """Start from a state snapshot."""
        self._settled_index = settled_index
        for name in names:
            self._add_name(name)

    def add_names(self, index: int, blobs: Iterable[BlobReference]) -> None:
        for blob in blobs:
            self._unsettled_names.append(name := NamedBlob(index, blob))
            self._add_name(name)

    def truncate_names(self, start_index: int) -> None:
        """Remove the names of the entries from `start_index` on, which a leader replaced."""
        while self._unsettled_names and self._unsettled_names[-1].entry_index >= start_index:
            self._remove_name(self._unsettled_names.pop())

    def schedule_releases(self, index: int, names: Iterable[NamedBlob]) -> None:
        """Record that the committed entry `index` ends `names`."""
        self._scheduled_releases.extend((index, name) for name in names)

    def settle_entries(self, index: int) -> None:
        """`index` must be applied, and this disk must record its commit.

        Otherwise a restart would miss a deleted blob, and could not learn of its release.
        """
        self._settled_index = index = max(index, self._settled_index)
        while self._unsettled_names and self._unsettled_names[0].entry_index <= index:
            self._unsettled_names.popleft()
        while self._scheduled_releases and self._scheduled_releases[0][0] <= index:
            self._remove_name(self._scheduled_releases.popleft()[1])
        while self._peer_release_heap and self._peer_release_heap[0][0] <= index:
            release_index, blob_hash = heapq.heappop(self._peer_release_heap)
            if self._peer_releases[blob_hash] == release_index:
                del self._peer_releases[blob_hash]
                self._update_missing(blob_hash)

    def record_peer_release(self, blob_hash: str, release_index: int) -> None:
        """Stop waiting for a blob that a later entry releases. This never permits a deletion."""
        if release_index > self._peer_releases.get(blob_hash, self._settled_index):
            self._peer_releases[blob_hash] = release_index
            heapq.heappush(self._peer_release_heap, (release_index, blob_hash))
            self._update_missing(blob_hash)

    def discard_peer_releases(self, max_index: int) -> None:
        """Wait again for each blob whose peer release is above `max_index`."""
        releases = self._peer_releases
        self._peer_releases = {key: index for key, index in releases.items() if index <= max_index}
        self._peer_release_heap = sorted((index, key) for key, index in self._peer_releases.items())
        for blob_hash in sorted(releases.keys() - self._peer_releases.keys()):
            self._update_missing(blob_hash)

    def record_stored(self, blob: BlobReference) -> None:
        """Call this only after the blob is verified and fsynced."""
        self._stored_sizes[blob.hash] = blob.size_bytes
        self._update_missing(blob.hash)
        if blob.hash not in self._named:
            self._unnamed_hashes[blob.hash] = None

    def record_lost(self, blob_hash: str) -> None:
        self._stored_sizes.pop(blob_hash, None)
        self._unnamed_hashes.pop(blob_hash, None)
        self._update_missing(blob_hash)

    def _add_name(self, name: NamedBlob) -> None:
        blob = name.blob
        if blob.hash in self._named:
            names = (*self._named[blob.hash], name)
            self._named[blob.hash] = tuple(sorted(names, key=lambda item: item.entry_index))
        else:
            self._named[blob.hash] = (name,)
            self.named_bytes += blob.size_bytes
            self._unnamed_hashes.pop(blob.hash, None)
        if not self.is_stored(blob):
            self._update_missing(blob.hash)

    def _remove_name(self, name: NamedBlob) -> None:
        blob_hash = name.blob.hash
        names = list(self._named[blob_hash])
        names.remove(name)
        if names:
            self._named[blob_hash] = tuple(names)
        else:
            del self._named[blob_hash]
            self.named_bytes -= name.blob.size_bytes
            if blob_hash in self._stored_sizes:
                self._unnamed_hashes[blob_hash] = None
        self._update_missing(blob_hash)

    def _update_missing(self, blob_hash: str) -> None:
        release_index = self._peer_releases.get(blob_hash, 0)
        previous = self._missing.pop(blob_hash, None)
        if previous is not None:
            self.missing_bytes -= previous.blob.size_bytes
        for name in self._named.get(blob_hash, ()):
            if name.entry_index > release_index and not self.is_stored(name.blob):
                self._missing[blob_hash] = name
                self.missing_bytes += name.blob.size_bytes
                if name != previous:
                    heapq.heappush(self._missing_heap, (name.entry_index, blob_hash))
                break
