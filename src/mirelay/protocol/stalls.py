"""Why the chain does not advance. Every command and the dashboard report this one result.

journal/stall-reporting.md has the design.
"""

from collections.abc import Iterator, Sequence
from enum import StrEnum

from mirelay.protocol.api import NetworkStatus, ReplicaStatus, SchedulerStatus
from mirelay.protocol.pay import describe_pay_outlook
from mirelay.protocol.types import Message


class StallScope(StrEnum):
    UNKNOWN = "unknown"  # Ask again: a leader change is in progress, or the leader was slow.
    LEDGER = "ledger"  # No commit reaches this view. It may be outdated, and no countdown holds.
    ASSIGNMENT = "assignment"  # Ledger time runs, but no turn can start.
    CONTRIBUTORS = "contributors"  # Turns can start, and the network awaits one that passes.


class Stall(Message, frozen=True):
    code: str  # Stable, for scripts.
    scope: StallScope
    cause: str

    @property
    def is_view_current(self) -> bool:
        return self.scope in (StallScope.ASSIGNMENT, StallScope.CONTRIBUTORS)

    @property
    def blocks_assignment(self) -> bool:
        return self.scope is not StallScope.CONTRIBUTORS


NO_VALIDATOR = Stall("no_validator", StallScope.ASSIGNMENT, "No validator takes jobs.")
_LEADER_PENDING = Stall(
    "leader_pending", StallScope.UNKNOWN, "The leader is changing, or is slow to answer."
)
_MIN_FAILED_TURN_COUNT = 12  # One stock client stops there.
# A new leader cannot tell these from polls that have yet to arrive.
_SOFT_STATE_CODES = ("no_validator", "nobody_online", "all_downloading")


def list_stalls(
    replicas: Sequence[ReplicaStatus | None],
    status: NetworkStatus | None,
    scheduler: SchedulerStatus | None,
    source: ReplicaStatus | None = None,
    replica_ids: Sequence[int] = (),
) -> list[Stall]:
    """Return every cause, the most fundamental first. None stands for a missing response.

    `source` is the replica that supplied `status`, unless `status` is known to be the newest.
    """
    if stall := _find_ledger_stall(replicas, scheduler, source, replica_ids):
        return [stall]
    if status is None or scheduler is None:
        return [_LEADER_PENDING]
    stalls = [
        *_check_assignment(status, scheduler),
        *_check_gate(status),
        *_check_contributors(status, scheduler),
    ]
    if not (stalls and scheduler.is_new_leader):
        return stalls
    if stalls[0].code in _SOFT_STATE_CODES:
        return [_LEADER_PENDING]
    return [stall for stall in stalls if stall.code not in _SOFT_STATE_CODES]


def _find_ledger_stall(
    replicas: Sequence[ReplicaStatus | None],
    scheduler: SchedulerStatus | None,
    source: ReplicaStatus | None,
    replica_ids: Sequence[int],
) -> Stall | None:
    reachable = [replica for replica in replicas if replica is not None]
    if scheduler is None and not _is_leader_expected(reachable):
        cause = (
            f"No leader is reachable. The ledger needs {len(replicas) // 2 + 1} of "
            f"{len(replicas)} replicas that vote and reach each other."
        )
        pairs = zip(replica_ids or range(len(replicas)), replicas, strict=True)
        if missing_ids := [str(index) for index, item in pairs if item is None]:
            cause += f" Down or cut off: replica {', '.join(missing_ids)}."
        return Stall("no_majority", StallScope.LEDGER, cause)
    if scheduler is not None and scheduler.is_clock_stopped:
        cause = "The leader cannot commit on a majority of replicas, or reaches no public port."
        return Stall("not_committing", StallScope.LEDGER, cause)
    if source is not None and not source.is_serving:
        cause = f"Replica {source.replica_id} is recovering."
        return Stall("replica_recovering", StallScope.LEDGER, cause)
    if source is not None and not source.has_recent_leader:
        cause = f"Replica {source.replica_id} is cut off from the leader."
        return Stall("replica_cut_off", StallScope.LEDGER, cause)
    return None


def _is_leader_expected(replicas: Sequence[ReplicaStatus]) -> bool:
    """Followers also hear from an elected leader that cannot commit its first entry."""
    elected = [replica for replica in replicas if replica.leader_id == replica.replica_id]
    return any(replica.is_serving and replica.has_recent_leader for replica in elected or replicas)


def _check_assignment(status: NetworkStatus, scheduler: SchedulerStatus) -> Iterator[Stall]:
    parameters, pool, scope = status.parameters, status.books.reward_pool, StallScope.ASSIGNMENT
    is_open = status.close_reason is None
    if not is_open:
        yield Stall("closed", scope, f"The network is closed. {status.close_reason}".strip())
    if is_open and status.pause_reason is not None:
        yield Stall("paused", scope, f"Paused. {status.pause_reason}")
    if is_open and status.pay and status.pay.is_suspended:
        yield Stall("no_gain", scope, describe_pay_outlook(status.pay))
    if is_open and parameters.max_version is not None and status.version >= parameters.max_version:
        yield Stall("max_version", scope, f"The chain has max_version={parameters.max_version}.")
    if is_open and pool < parameters.max_reward:
        cause = f"The reward pool has {pool:,} credits, and a turn needs {parameters.max_reward:,}."
        yield Stall("pool_empty", scope, cause)
    if (is_open or status.open_turns or status.pending_undo) and not scheduler.has_online_validator:
        yield NO_VALIDATOR
    if undo := status.pending_undo:
        yield Stall("undo_pending", scope, f"A validator has yet to undo version {undo.version}.")
    if is_open and status.audit_backlog >= parameters.max_audit_backlog:
        cause = (
            f"{status.audit_backlog} accepted turns await their audit, and "
            f"max_audit_backlog={parameters.max_audit_backlog}."
        )
        yield Stall("audit_backlog", scope, cause)


def _check_gate(status: NetworkStatus) -> Iterator[Stall]:
    """Assignment continues, so that cheaters cannot stop the chain by failing the gate."""
    if status.close_reason is not None:
        return
    if status.has_gate_timeouts:
        cause = (
            "The latest submissions got no verdict within "
            f"gate_timeout_ms={status.parameters.gate_timeout_ms}."
        )
        yield Stall("gate_timeouts", StallScope.CONTRIBUTORS, cause)
    if status.has_excess_refusals:
        cause = "The gate is refusing many turns of several accounts, which may be honest."
        yield Stall("gate_refusals", StallScope.CONTRIBUTORS, cause)
    elif status.failed_turn_count >= _MIN_FAILED_TURN_COUNT:
        cause = (
            f"{status.failed_turn_count} turns in a row have failed their self-check or the gate "
            f"on version {status.version}. The learning rate may be too high."
        )
        yield Stall("turns_failing", StallScope.CONTRIBUTORS, cause)


def _check_contributors(status: NetworkStatus, scheduler: SchedulerStatus) -> Iterator[Stall]:
    scope = StallScope.CONTRIBUTORS
    if scheduler.pending_turn_count or scheduler.has_recent_turn or status.close_reason is not None:
        return
    if not status.ticket_count:
        yield Stall("queue_empty", scope, "Nobody has a ticket.")
    elif not scheduler.online_ticket_count:
        cause = f"None of the {status.ticket_count:,} tickets has an eligible device online."
        yield Stall("nobody_online", scope, cause)
    elif not scheduler.ready_count:
        cause = (
            f"{scheduler.online_ticket_count:,} queued devices are online, and none has version "
            f"{status.version} yet."
        )
        yield Stall("all_downloading", scope, cause)
