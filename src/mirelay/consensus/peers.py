"""The replicas' addresses and generations, which change when one is replaced."""

from collections.abc import Sequence
from typing import NamedTuple

from mirelay.protocol.node_config import Peer
from mirelay.protocol.tls import NodeIdentity


class _Replacement(NamedTuple):
    peer: Peer
    log_index: int  # 0 if no truncation of the log can undo it.
    public_key: str | None  # None unless an entry names it.


class PeerDirectory:
    """The newest known generation and address of each replica."""

    def __init__(self, replica_id: int, peers: Sequence[Peer], key_epoch: int = 0) -> None:
        self.key_epoch = key_epoch  # Lower generations are revoked, even if the ledger names them.
        self.replica_id = replica_id
        self.own_peer = peers[replica_id]  # This process, also after it has been replaced.
        self._peers = list(peers)
        self._replacements = [[_Replacement(peer, 0, None)] for peer in peers]

    @property
    def replica_count(self) -> int:
        return len(self._peers)

    @property
    def peer_ids(self) -> list[int]:
        return [index for index in range(len(self._peers)) if index != self.replica_id]

    def get_peer(self, replica_id: int) -> Peer:
        return self._peers[replica_id]

    def list_logged_keys(self) -> tuple[str, ...]:
        """Return the keys of the newest generations that entries name, committed or not."""
        return tuple(
            item.public_key
            for peer, items in zip(self._peers, self._replacements, strict=True)
            for item in items
            if item.public_key is not None and item.peer.generation == peer.generation > 0
        )

    def update_peer(
        self, replica_id: int, peer: Peer, log_index: int = 0, public_key: str | None = None
    ) -> None:
        replacements = self._replacements[replica_id]
        if (replacement := _Replacement(peer, log_index, public_key)) not in replacements:
            replacements.append(replacement)
            self._select_newest_peer(replica_id)

    def truncate_peers(self, start_index: int) -> None:
        """Forget the replacements that only the entries from `start_index` on have named."""
        for replica_id, items in enumerate(self._replacements):
            items[:] = [item for item in items if item.log_index < start_index]
            self._select_newest_peer(replica_id)

    def _select_newest_peer(self, replica_id: int) -> None:
        """A generation keeps its first address, because the configured one may name a proxy."""
        peers = (item.peer for item in self._replacements[replica_id])
        self._peers[replica_id] = max(peers, key=lambda peer: peer.generation)

    def is_current(self, identity: NodeIdentity) -> bool:
        """Whether `identity` is a replica that has not been replaced."""
        return (
            identity.role == "replica"
            and identity.index < len(self._peers)
            and identity.generation >= self._peers[identity.index].generation
        )
