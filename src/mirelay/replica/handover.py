"""Decides when, and to which replica, a leader hands over (journal/leadership.md).

It only compares itself with its followers, so it stays if all are slow or no validator runs.
"""

from collections import deque
from collections.abc import Collection
from enum import StrEnum
from typing import NamedTuple

from mirelay.consensus.messages import HealthReport
from mirelay.consensus.node import RaftNode
from mirelay.replica.health_monitor import HealthMonitor

CONFIRMATION_MS = 3000  # How long a cause must last without interruption.
# A successor is not replaced as slow during its minimum term. If leading itself makes a replica
# slow, every term is short, and each one multiplies the next minimum.
MIN_TERM_MS = 8000
MAX_TERM_MS = 3_600_000
_TERM_BACKOFF_FACTOR = 4
_SLOW_MS = 250  # The least gain in latency that justifies a handover, and a slow disk's latency.
_SLOW_RATIO = 1.5
_MAX_LAG_INTERVALS = 4  # A successor stores every entry that was committed before these.
_RETRY_DELAY_MS = 30_000  # Until a replica that did not take over is selected again.


class Cause(StrEnum):
    SLOW = "this replica's link or disk is slow"
    VALIDATORS = "validators cannot reach this replica"
    REJECTED = "a peer whose log has replaced this replica refuses its entries"
    RETIRED_RULES = "only the earlier release can commit until a majority has this one"
    STOP = "this replica is stopping"


class Handover(NamedTuple):
    successor_id: int
    cause: Cause


class HandoverPolicy:
    """Lives for one term of leadership."""

    def __init__(
        self, node: RaftNode, health: HealthMonitor, min_term_ms: int, now_ms: int
    ) -> None:
        self.successor_min_term_ms = 0
        self._node = node
        self._health = health
        self._min_term_ms = min_term_ms
        self._start_ms = now_ms
        self._cause_starts_ms: dict[Cause, int] = {}
        self._retry_times_ms: dict[int, int] = {}
        self._commit_indexes = deque([0], _MAX_LAG_INTERVALS)

    def plan_handover(
        self, now_ms: int, earlier_release_ids: Collection[int] = ()
    ) -> Handover | None:
        """Start the handover that is due. Call it once in each report interval.

        `earlier_release_ids` are the peers that can commit under rules that this one cannot.
        """
        self._commit_indexes.append(self._node.commit_index)
        candidates = self._list_candidates(now_ms)
        validator_count = self._health.count_validators(now_ms)
        connected = [item for item in candidates if item.validator_count > validator_count]
        faster = [item for item in candidates if self._is_significantly_faster(item, now_ms)]
        earlier = [item for item in candidates if item.source in earlier_release_ids]
        is_past_min_term = now_ms - self._start_ms >= self._min_term_ms
        for cause, successors, is_allowed in (
            (Cause.RETIRED_RULES, earlier, True),
            (Cause.VALIDATORS, connected, is_past_min_term or not validator_count),
            (Cause.SLOW, faster, is_past_min_term),
            (Cause.REJECTED, candidates if self._health.is_rejected else [], is_past_min_term),
        ):
            if self._confirm_cause(cause, bool(successors), now_ms) and is_allowed:
                return self._start_handover(Handover(successors[0].source, cause), now_ms)
        return None

    def prepare_stop(self, now_ms: int) -> Handover | None:
        """A current follower without a measured round trip is still better than an election."""
        measured_ids = [report.source for report in self._list_candidates(now_ms)]
        if peer_ids := measured_ids or list(filter(self._is_current, self._node.peer_ids)):
            return self._start_handover(Handover(peer_ids[0], Cause.STOP), now_ms)
        return None

    def _is_current(self, peer_id: int) -> bool:
        return self._node.has_acknowledgment(peer_id, self._commit_indexes[0])

    def _list_candidates(self, now_ms: int) -> list[HealthReport]:
        """Return the reports of the current followers that reach a majority, fastest first."""
        reports = [
            report
            for report in self._health.list_reports(now_ms)
            if report.round_trip_ms is not None
            and self._is_current(report.source)
            and now_ms >= self._retry_times_ms.get(report.source, now_ms)
        ]
        return sorted(reports, key=_compute_latency_ms)

    def _is_significantly_faster(self, report: HealthReport, now_ms: int) -> bool:
        round_trip_ms = self._health.compute_round_trip_ms(now_ms) or 0
        own_ms = round_trip_ms + self._health.compute_write_latency_ms(now_ms)
        other_ms = _compute_latency_ms(report)
        threshold_ms = max(other_ms + _SLOW_MS, other_ms * _SLOW_RATIO)
        return report.write_latency_ms < _SLOW_MS and own_ms >= threshold_ms

    def _confirm_cause(self, cause: Cause, is_present: bool, now_ms: int) -> bool:
        if not is_present:
            self._cause_starts_ms.pop(cause, None)
            return False
        return now_ms - self._cause_starts_ms.setdefault(cause, now_ms) >= CONFIRMATION_MS

    def _start_handover(self, handover: Handover, now_ms: int) -> Handover | None:
        if self._node.is_transferring:
            return None
        self.successor_min_term_ms = MIN_TERM_MS
        if handover.cause is not Cause.STOP and now_ms - self._start_ms < 2 * self._min_term_ms:
            self.successor_min_term_ms = min(_TERM_BACKOFF_FACTOR * self._min_term_ms, MAX_TERM_MS)
        self._cause_starts_ms.clear()
        self._retry_times_ms[handover.successor_id] = now_ms + _RETRY_DELAY_MS
        self._node.transfer_leadership(handover.successor_id)
        return handover


def _compute_latency_ms(report: HealthReport) -> int:
    return (report.round_trip_ms or 0) + report.write_latency_ms
