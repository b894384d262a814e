"""Stops waiting for the segments of a pending submission whose release the log lacks.

A log can end between a submission and the entry that let every replica delete its segments. If no
other log survives, waiting would stop the ledger for ever. The leader voids that turn instead
(journal/bugs/F06-catching-up-survivor.md).
"""

from mirelay.consensus.node import RaftNode
from mirelay.replica.blobs.inventory import BlobInventory, NamedBlob
from mirelay.replica.blobs.retention import BlobRetention


class BlobAbandonment:
    def __init__(self, node: RaftNode, inventory: BlobInventory) -> None:
        self._node = node
        self._inventory = inventory
        # By hash, the peers that have denied having a missing blob during its current fetch.
        self._lacking_peer_ids: dict[str, set[int]] = {}
        self._names: list[NamedBlob] = []

    def record_absence(self, peer_id: int, blob_hash: str) -> None:
        if self._inventory.is_missing(blob_hash):
            self._lacking_peer_ids.setdefault(blob_hash, set()).add(peer_id)

    def record_failed_fetch(
        self, blob_hash: str, applied_index: int, retention: BlobRetention
    ) -> None:
        """Abandon the blob only if every peer has answered: a silent one may have a copy."""
        node = self._node
        if (
            self._lacking_peer_ids.pop(blob_hash, set()).issuperset(node.peer_ids)
            and applied_index == node.commit_index
            and (name := self._inventory.find_missing_name(blob_hash))
            and name.entry_index - 1 == self._inventory.acknowledgment_limit
            and node.may_lack_release(name.entry_index)
            and _is_pending(name, applied_index, retention)
        ):
            self._names.append(name)

    def renew_releases(self, applied_index: int, retention: BlobRetention) -> None:
        """A release lasts for one entry, so a blob is missing again if its turn is accepted."""
        if not self._inventory.missing_count:
            self._lacking_peer_ids.clear()
        self._names = [name for name in self._names if _is_pending(name, applied_index, retention)]
        for name in self._names:
            release_index = max(name.entry_index, applied_index + 1)
            self._inventory.record_peer_release(name.blob.hash, release_index)


def _is_pending(name: NamedBlob, applied_index: int, retention: BlobRetention) -> bool:
    return name.entry_index > applied_index or any(
        name in names for names in retention.submission_names.values()
    )
