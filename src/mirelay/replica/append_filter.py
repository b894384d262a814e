"""Keeps entries out of the log until their blobs are on this disk.

An entry in a log thus implies its blobs on the same disk, unless a committed entry has released
them. A commit then means that a majority stores the weights, and every elected leader can supply
what its log names.
"""

from msgspec.structs import replace

from mirelay.consensus.messages import AppendReply, AppendRequest
from mirelay.consensus.node import RaftNode
from mirelay.protocol.types import BlobReference
from mirelay.replica.blobs.inventory import BlobInventory, NamedBlob
from mirelay.replica.blobs.retention import list_entry_names

# Of the committed entries that are not applied. Fewer are replayed faster than a state is copied.
MIN_TRANSFER_ENTRY_COUNT = 4096
_MIN_TRANSFER_LOG_SHARE = 1 / 64


class AppendFilter:
    """Holds consecutive entries of one leader, whose window bounds their size."""

    def __init__(self, inventory: BlobInventory) -> None:
        self._inventory = inventory
        self._request: AppendRequest | None = None  # Its entries are the withheld ones.
        # The blobs of each withheld entry by (index, term), so that it is decoded only once.
        self._entry_names: dict[tuple[int, int], list[NamedBlob]] = {}
        self._last_names: dict[str, NamedBlob] = {}  # By hash. A release may cover earlier ones.
        # Stored ones are included, which protects them from garbage collection.
        self.held_blobs: list[BlobReference] = []
        self.is_transfer_enabled = False
        # While it is set, no entry enters the log. The host runs a state transfer, or resets it.
        self.transfer_index: int | None = None  # The least index that a source must supply.

    @property
    def has_unfinished_transfer(self) -> bool:
        """It includes the delay after a failed one."""
        return self.transfer_index is not None or not self.is_transfer_enabled

    @property
    def is_blocked(self) -> bool:
        return any(map(self._inventory.is_blocking, self._last_names.values()))

    def is_waiting_for(self, blob_hash: str) -> bool:
        name = self._last_names.get(blob_hash)
        return name is not None and self._inventory.is_blocking(name)

    def is_holding_entries(self, reply: AppendReply) -> bool:
        """Whether the entries after those that `reply` confirms need no retransmission."""
        held = self._request
        is_next = held is not None and held.previous_index <= reply.matched_index
        return is_next or self.transfer_index is not None

    def request_due_transfer(
        self, node: RaftNode, applied_index: int, leader_commit_index: int
    ) -> None:
        """A transfer only appends, so consensus must first replace any uncommitted entries."""
        min_count = max(MIN_TRANSFER_ENTRY_COUNT, leader_commit_index * _MIN_TRANSFER_LOG_SHARE)
        if (
            self.is_transfer_enabled
            and self.transfer_index is None
            and node.commit_index == node.last_index
            and applied_index <= leader_commit_index - min_count
        ):
            self.transfer_index = (applied_index + leader_commit_index + 1) // 2
            self._clear_request()

    def truncate_request(self, request: AppendRequest, last_index: int) -> AppendRequest:
        """Return `request` up to its first entry with an absent blob, and hold the rest."""
        if self.transfer_index is not None:
            return replace(request, entries=())
        held = self._request
        if held is not None and self._should_merge(held, request):
            self._request = None
            request = replace(
                request,
                previous_index=held.previous_index,
                previous_term=held.previous_term,
                previous_digest=held.previous_digest,
                entries=held.entries + request.entries,
            )
        withheld: dict[tuple[int, int], list[NamedBlob]] = {}
        # The node rejects a request after a gap, which must not displace the held entries.
        for entry in request.entries if request.previous_index <= last_index else ():
            key = entry.index, entry.term
            names = self._entry_names[key] if key in self._entry_names else list_entry_names(entry)
            if withheld or any(map(self._inventory.is_blocking, names)):
                withheld[key] = names
        if not withheld:
            if self._request is None:
                self._clear_request()
            return request if request.previous_index <= last_index else replace(request, entries=())
        self._request, self._entry_names = _drop_prefix(request, len(withheld)), withheld
        self._last_names = {name.blob.hash: name for names in withheld.values() for name in names}
        self.held_blobs = [name.blob for name in self._last_names.values()]
        return replace(request, entries=request.entries[: -len(withheld)])

    def take_complete_request(self) -> AppendRequest | None:
        """Release the held entries once all their blobs are stored.

        A prefix waits for the leader's next request, because a release resets the election timer.
        """
        request = self._request
        if self.is_blocked:
            return None
        self._clear_request()
        return request

    def discard_stale_request(self, term: int) -> None:
        if self._request is not None and self._request.term < term:
            self._clear_request()

    def _should_merge(self, held: AppendRequest, request: AppendRequest) -> bool:
        """Whether `request` continues the held entries, or is a heartbeat that can release some."""
        if (request.term, request.boot_nonce) != (held.term, held.boot_nonce):
            return False
        if request.entries:
            return request.previous_index == held.entries[-1].index
        return not any(map(self._inventory.is_blocking, next(iter(self._entry_names.values()))))

    def _clear_request(self) -> None:
        self._request, self._entry_names, self._last_names, self.held_blobs = None, {}, {}, []


def _drop_prefix(request: AppendRequest, kept_count: int) -> AppendRequest:
    if kept_count == len(request.entries):
        return request
    previous = request.entries[-kept_count - 1]
    return replace(
        request,
        previous_index=previous.index,
        previous_term=previous.term,
        previous_digest=previous.compute_digest(),
        entries=request.entries[-kept_count:],
    )
