"""Decides whether a client's checkpoint is in this replica's history (journal/checkpoints.md)."""

from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.replica.core import ReplicaCore

_DIVERGENCE_CAUSE = "The ledger has lost entries, as after a restore from a backup."


def require_index(core: ReplicaCore, min_index: int) -> None:
    if (index := core.get_ledger().state.index) < min_index:
        raise RequestError(
            ErrorCode.REPLICA_BEHIND, f"This replica is at ledger index {index}, below {min_index}."
        )


def require_checkpoint(core: ReplicaCore, checkpoint: LedgerPosition) -> None:
    require_index(core, checkpoint.ledger_index)
    actual_hash = core.get_entry_hash(checkpoint.ledger_index)
    if checkpoint.ledger_hash not in (None, actual_hash):
        raise RequestError(
            ErrorCode.HISTORY_DIVERGED,
            f"Ledger entry {checkpoint.ledger_index} has hash {actual_hash}, but the client saw "
            f"{checkpoint.ledger_hash}. {_DIVERGENCE_CAUSE}",
        )


def refuse_lost_checkpoint(core: ReplicaCore, checkpoint: LedgerPosition, arrival_ms: int) -> None:
    """Raise `history_diverged` if this replica can prove that the ledger ends before `checkpoint`.

    If a quorum answers a heartbeat that the leader sent after the request's `arrival_ms`, its log
    has every entry that was committed before then. A follower or a deposed leader may merely lag.
    """
    node = core.node
    is_confirmed_leader = node.is_ready_leader and node.quorum_contact_ms > arrival_ms
    if is_confirmed_leader and node.last_index < checkpoint.ledger_index:
        raise RequestError(
            ErrorCode.HISTORY_DIVERGED,
            f"The ledger ends at index {node.last_index}, but the client saw index "
            f"{checkpoint.ledger_index}. {_DIVERGENCE_CAUSE}",
        )
