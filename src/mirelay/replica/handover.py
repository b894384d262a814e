"""Decides when, and to which replica, a leader hands over (journal/leadership.md).

It only compares itself with its followers, so it stays if all are slow or no validator runs.
"""

from collections import deque
from collections.abc import Collection, Sequence
from enum import StrEnum
from typing import NamedTuple

from mirelay.consensus.messages import HealthReport
from mirelay.consensus.node import RaftNode
from mirelay.replica.health_monitor import HealthMonitor, get_recent_median

CONFIRMATION_MS = 3000  # How long a cause must last without interruption.
# A successor is not replaced as slow during its minimum term. If leading itself makes a replica
# slow, every term is short, and each one multiplies the next minimum.
MIN_TERM_MS = 8000
MAX_TERM_MS = 3_600_000
_TERM_BACKOFF_FACTOR = 4
_SLOW_MS = 250  # The least gain in latency that justifies a handover, and a slow disk's latency.
_SLOW_RATIO = 1.5
# A version needs about four of the leader's round trips, so a fast chain justifies a handover for a
# smaller gain (journal/slow-machines.md). These are its share of a version's time, and its minimum.
_DISTANCE_GAP_SHARE, _MIN_DISTANCE_MS, _DISTANCE_RATIO = 1 / 20, 25, 1.3
_JITTER_GAP_SHARE, _MIN_JITTER_MS = 1 / 10, 150
_BUSY_CPU_SHARE = 0.6  # From here on, the load explains a leader's delays, and would move with it.
_BLOCK_LENGTH = 6  # Round trips to one peer, which are measured twice a second.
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
        self,
        now_ms: int,
        earlier_release_ids: Collection[int] = (),
        version_gap_ms: float | None = None,
    ) -> Handover | None:
        """Start the handover that is due. Call it once in each report interval.

        `earlier_release_ids` are the peers that can commit under rules that this one cannot.
        """
        self._commit_indexes.append(self._node.commit_index)
        candidates = self._list_candidates(now_ms)
        validator_count = self._health.count_validators(now_ms)
        connected = [item for item in candidates if item.validator_count > validator_count]
        max_ms = self._compute_successor_limit_ms(now_ms, version_gap_ms)
        faster = [
            item
            for item in candidates
            if item.write_latency_ms < _SLOW_MS and _compute_latency_ms(item) <= max_ms
        ]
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

    def _compute_successor_limit_ms(self, now_ms: int, version_gap_ms: float | None) -> float:
        """Return the highest latency of a follower that is significantly faster than this one."""
        write_ms = self._health.compute_write_latency_ms(now_ms)
        typical_ms, best_ms, worst_ms = (
            (self._health.compute_round_trip_ms(now_ms, summarize) or 0) + write_ms
            for summarize in (get_recent_median, _get_recent_minimum, _get_repeated_maximum)
        )
        limit_ms = min(typical_ms - _SLOW_MS, typical_ms / _SLOW_RATIO)
        if version_gap_ms is None or self._health.cpu_share >= _BUSY_CPU_SHARE:
            return limit_ms
        distance_ms = max(_DISTANCE_GAP_SHARE * version_gap_ms, _MIN_DISTANCE_MS)
        jitter_ms = max(_JITTER_GAP_SHARE * version_gap_ms, _MIN_JITTER_MS)
        return max(
            limit_ms,
            min(best_ms - distance_ms, best_ms / _DISTANCE_RATIO),  # Load does not inflate it.
            # Losses and pauses delay only some messages. The successor must have none of them.
            min(worst_ms - jitter_ms, worst_ms / _SLOW_RATIO, best_ms + _MIN_DISTANCE_MS),
        )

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


def _get_recent_minimum(values: Sequence[int]) -> int:
    return min([*values][-_BLOCK_LENGTH:])


def _get_repeated_maximum(values: Sequence[int]) -> int:
    """Return the highest value that two blocks reach, so that a single pause does not count."""
    newest = [*reversed(values)]
    maxima = [max(newest[i : i + _BLOCK_LENGTH]) for i in range(0, len(newest), _BLOCK_LENGTH)]
    return sorted([0, *maxima])[-2]


def _compute_latency_ms(report: HealthReport) -> int:
    return (report.round_trip_ms or 0) + report.write_latency_ms
