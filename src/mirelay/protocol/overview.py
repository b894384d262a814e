"""The body of `GET /v1/overview`: the live state that every page of the dashboard shows."""

from mirelay.protocol.api import NetworkStatus, ReplicaStatus, SchedulerStatus
from mirelay.protocol.records import Evaluation, Turn
from mirelay.protocol.stalls import Stall
from mirelay.protocol.types import Message


class LedgerOverview(Message, frozen=True):
    status: NetworkStatus  # Its `open_turns` has only the newest accepted and deferred turns.
    recent_turns: tuple[Turn, ...]  # Newest first.
    rejected_turns: tuple[Turn, ...]  # Recent rejected and overturned turns, newest first.
    evaluations: tuple[Evaluation, ...]  # Of the lineage, oldest first.
    undone_turn_ids: tuple[int, ...]  # Of the recent turns and those of `/v1/status`.
    omitted_turn_count: int = 0  # The accepted turns that `status.open_turns` lacks.
    refused_turns: tuple[Turn, ...] = ()  # Newest first.
    evaluation_breaks: tuple[int, ...] = ()  # The secret dataset changes after these versions.


class WaitEstimate(Message, frozen=True):
    """The time until the next turn starts. Both bounds are None if `unknown_reason` is set."""

    low_s: float | None = None
    high_s: float | None = None
    unknown_reason: str | None = None


class Overview(Message, frozen=True):
    """Everything but `ledger` may be a second old."""

    replica_id: int
    replicas: tuple[ReplicaStatus | None, ...]  # None if this replica cannot reach it.
    scheduler: SchedulerStatus | None  # None without a reachable leader, like the lag.
    lag_entry_count: int | None  # Entries that the leader has applied and this replica has not.
    ledger: LedgerOverview | None  # None during recovery.
    stall: Stall | None  # The most fundamental cause, or None while the chain advances.
    wait: WaitEstimate  # For a new ticket.
    other_stalls: tuple[Stall, ...] = ()  # Causes besides `stall`.
    replica_ids: tuple[int, ...] = ()  # Of `replicas`.
