"""Keeps entries out of the log until their blobs are on this disk.

An entry in a log thus implies its blobs on the same disk. A commit then means that a majority
stores the weights, and every elected leader can supply what its log names.
"""

from msgspec.structs import replace

from mirelay.consensus.messages import AppendRequest, Entry
from mirelay.protocol.types import BlobReference
from mirelay.replica.blobs.inventory import BlobInventory
from mirelay.replica.log_entries import iterate_operations


class AppendFilter:
    """Holds at most one request: the newest one that was truncated."""

    def __init__(self, inventory: BlobInventory) -> None:
        self._inventory = inventory
        self._request: AppendRequest | None = None
        # The blobs of each withheld entry by (index, term), so that it is decoded only once.
        self._entry_blobs: dict[tuple[int, int], list[BlobReference]] = {}
        # Stored ones are included, which protects them from garbage collection.
        self.held_blobs: list[BlobReference] = []

    def truncate_request(self, request: AppendRequest, last_index: int) -> AppendRequest:
        """Return `request` up to its first entry with an absent blob, and hold the request."""
        if request.previous_index > last_index:
            # The node rejects it. It must not displace the held request that precedes it.
            return replace(request, entries=())
        withheld: dict[tuple[int, int], list[BlobReference]] = {}
        for entry in request.entries:
            blobs = self._list_blobs(entry)
            if withheld or not all(map(self._inventory.is_stored, blobs)):
                withheld[entry.index, entry.term] = blobs
        if not withheld:
            return request
        self._request, self._entry_blobs = request, withheld
        self.held_blobs = [blob for blobs in withheld.values() for blob in blobs]
        return replace(request, entries=request.entries[: -len(withheld)])

    def take_complete_request(self) -> AppendRequest | None:
        """Release the held request once all its blobs are stored.

        Releasing each longer prefix would make the leader resend its whole window for every blob.
        """
        request = self._request
        if not all(map(self._inventory.is_stored, self.held_blobs)):
            return None
        self._clear_request()
        return request

    def discard_stale_request(self, term: int) -> None:
        if self._request is not None and self._request.term < term:
            self._clear_request()

    def _clear_request(self) -> None:
        self._request, self._entry_blobs, self.held_blobs = None, {}, []

    def _list_blobs(self, entry: Entry) -> list[BlobReference]:
        if (blobs := self._entry_blobs.get((entry.index, entry.term))) is not None:
            return blobs
        return [blob for item in iterate_operations(entry) for blob in item.named_blobs]
