"""The replicas' addresses and generations, which change with the members."""

import asyncio
from collections.abc import Callable, Coroutine, Sequence
from typing import NamedTuple

from mirelay.protocol.node_config import Peer
from mirelay.protocol.tls import NodeIdentity

_POLL_INTERVAL_S = 0.1


class _Replacement(NamedTuple):
    peer: Peer
    log_index: int  # 0 if no truncation of the log can undo it.
    public_key: str | None  # None unless an entry names it.


class PeerDirectory:
    """The newest known generation and address of each replica. The log defines which ones vote."""

    def __init__(self, replica_id: int, peers: Sequence[Peer], key_epoch: int = 0) -> None:
        self.key_epoch = key_epoch  # Lower generations are revoked, even if the ledger names them.
        self.replica_id = replica_id
        self.own_peer = peers[replica_id]  # This process, also after it has been replaced.
        self.removed_ids: set[int] = set()  # By committed entries.
        self._replacements = {
            index: [_Replacement(peer, 0, None)]
            for index, peer in enumerate(peers)
            if peer.internal_url or index == replica_id
        }

    @property
    def replica_ids(self) -> list[int]:
        return sorted(self._replacements.keys() - self.removed_ids)

    @property
    def peer_ids(self) -> list[int]:
        return [index for index in self.replica_ids if index != self.replica_id]

    def get_peer(self, replica_id: int) -> Peer:
        """A generation keeps its first address, because the configured one may name a proxy."""
        peers = (item.peer for item in self._replacements.get(replica_id, ()))
        return max(peers, key=lambda peer: peer.generation, default=Peer(""))

    def list_logged_keys(self) -> tuple[str, ...]:
        """Return the keys of the newest generations that entries name, committed or not."""
        return tuple(
            item.public_key
            for index in self.replica_ids
            for item in self._replacements[index]
            if item.public_key and item.peer.generation == self.get_peer(index).generation > 0
        )

    def update_peer(
        self, replica_id: int, peer: Peer, log_index: int = 0, public_key: str | None = None
    ) -> None:
        replacements = self._replacements.setdefault(replica_id, [])
        if (replacement := _Replacement(peer, log_index, public_key)) not in replacements:
            replacements.append(replacement)

    def truncate_peers(self, start_index: int) -> None:
        """Forget the replacements that only the entries from `start_index` on have named."""
        for items in self._replacements.values():
            items[:] = [item for item in items if item.log_index < start_index]

    def is_current(self, identity: NodeIdentity) -> bool:
        """Whether `identity` is a replica that is not known to be replaced or removed.

        An unknown id may have been added by an entry that this log lacks.
        """
        return (
            identity.role == "replica"
            and identity.index not in self.removed_ids
            and identity.generation >= self.get_peer(identity.index).generation
        )

    async def run_for_each_peer(self, run: Callable[[int], Coroutine[None, None, None]]) -> None:
        """Keep one task of `run` for each of `peer_ids`, until one fails or this is cancelled."""
        tasks: dict[int, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                for peer_id in set(self.peer_ids) - tasks.keys():
                    tasks[peer_id] = group.create_task(run(peer_id))
                for peer_id in tasks.keys() & self.removed_ids:
                    tasks.pop(peer_id).cancel()
                await asyncio.sleep(_POLL_INTERVAL_S)
