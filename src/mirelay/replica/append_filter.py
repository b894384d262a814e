"""Keeps entries out of the log until their blobs are on this disk.

An entry in a log thus implies its blobs on the same disk, unless a committed entry has released
them. A commit then means that a majority stores the weights, and every elected leader can supply
what its log names.
"""

from msgspec.structs import replace

from mirelay.consensus.messages import AppendRequest
from mirelay.protocol.types import BlobReference
from mirelay.replica.blobs.inventory import BlobInventory, NamedBlob
from mirelay.replica.blobs.retention import list_entry_names

_MAX_MERGED_ENTRY_COUNT = 2  # A submission and its verdict.


class AppendFilter:
    """Holds at most one request: the newest one that was truncated."""

    def __init__(self, inventory: BlobInventory) -> None:
        self._inventory = inventory
        self._request: AppendRequest | None = None
        # The blobs of each withheld entry by (index, term), so that it is decoded only once.
        self._entry_names: dict[tuple[int, int], list[NamedBlob]] = {}
        self._last_names: dict[str, NamedBlob] = {}  # By hash. A release may cover earlier ones.
        # Stored ones are included, which protects them from garbage collection.
        self.held_blobs: list[BlobReference] = []

    @property
    def is_blocked(self) -> bool:
        return any(map(self._inventory.is_blocking, self._last_names.values()))

    def is_waiting_for(self, blob_hash: str) -> bool:
        name = self._last_names.get(blob_hash)
        return name is not None and self._inventory.is_blocking(name)

    def truncate_request(self, request: AppendRequest, last_index: int) -> AppendRequest:
        """Return `request` up to its first entry with an absent blob, and hold the request."""
        held = self._request
        if held is not None and request.previous_index > last_index and _continues(request, held):
            # A rejection would make the leader send both again, which costs a round trip.
            request = replace(
                request,
                previous_index=held.previous_index,
                previous_term=held.previous_term,
                previous_digest=held.previous_digest,
                entries=held.entries + request.entries,
            )
        if request.previous_index > last_index:
            # The node rejects it. It must not displace the held request that precedes it.
            return replace(request, entries=())
        withheld: dict[tuple[int, int], list[NamedBlob]] = {}
        for entry in request.entries:
            key = entry.index, entry.term
            names = self._entry_names[key] if key in self._entry_names else list_entry_names(entry)
            if withheld or any(map(self._inventory.is_blocking, names)):
                withheld[key] = names
        if not withheld:
            return request
        self._request, self._entry_names = request, withheld
        self._last_names = {name.blob.hash: name for names in withheld.values() for name in names}
        self.held_blobs = [name.blob for name in self._last_names.values()]
        return replace(request, entries=request.entries[: -len(withheld)])

    def take_complete_request(self) -> AppendRequest | None:
        """Release the held request once all its blobs are stored.

        Releasing each longer prefix would make the leader resend its whole window for every blob.
        """
        request = self._request
        if self.is_blocked:
            return None
        self._clear_request()
        return request

    def discard_stale_request(self, term: int) -> None:
        if self._request is not None and self._request.term < term:
            self._clear_request()

    def _clear_request(self) -> None:
        self._request, self._entry_names, self._last_names, self.held_blobs = None, {}, {}, []


def _continues(request: AppendRequest, held: AppendRequest) -> bool:
    """Whether both are consecutive batches of one leader, which together have few entries."""
    return (
        (request.term, request.boot_nonce) == (held.term, held.boot_nonce)
        and request.previous_index == held.entries[-1].index
        and len(held.entries) + len(request.entries) <= _MAX_MERGED_ENTRY_COUNT
    )
