"""Estimates the wait for a turn (journal/contributor-experience.md)."""

import itertools
import math
import statistics

from mirelay.protocol.api import DRAW_SIZE, QueueDeferral, SchedulerStatus
from mirelay.protocol.overview import LedgerOverview, WaitEstimate
from mirelay.protocol.stalls import Stall
from mirelay.scheduling.scheduler import compute_waiting_interval_ms

# Quantiles of the draw and of the chain's pace. At least eight of ten waits end between them.
_LOW_QUANTILE = 0.1
_HIGH_QUANTILE = 0.9
_MIN_ACCEPTED_COUNT = 3


def estimate_wait(
    ledger: LedgerOverview | None,
    scheduler: SchedulerStatus | None,
    stall: Stall | None,
    position: int | None = None,
    deferral: QueueDeferral | None = None,
) -> WaitEstimate:
    """`position` counts the more senior online tickets. None stands for a new ticket."""
    if ledger is None or scheduler is None or (stall is not None and not stall.is_view_current):
        return WaitEstimate(unknown_reason="the state of the queue is unavailable")
    if stall is not None and stall.blocks_assignment:
        return WaitEstimate(unknown_reason="no turn can start")
    if deferral is not None:
        return WaitEstimate(unknown_reason=_describe_deferral(deferral))
    parameters, total_count = ledger.status.parameters, ledger.status.ticket_count
    poll_timeout_ms = compute_waiting_interval_ms(parameters, total_count) + parameters.lease_ms
    is_count_pending = scheduler.time_ms - scheduler.start_ms < poll_timeout_ms
    if is_count_pending and scheduler.online_ticket_count < total_count:
        return WaitEstimate(unknown_reason="a new leader is still counting the online tickets")
    position = scheduler.online_ticket_count if position is None else position
    ticket_count = max(scheduler.online_ticket_count, position + 1)
    if ticket_count == 1:
        is_full = scheduler.pending_turn_count >= parameters.pipeline_depth
        busy_ms = parameters.interval_ms + parameters.slot_ms if is_full else 0
        return WaitEstimate(0.0, busy_ms / 1000)

    times_ms = sorted(turn.accepted_ms for turn in ledger.recent_turns if turn.accepted_ms)
    if len(times_ms) < _MIN_ACCEPTED_COUNT:
        return WaitEstimate(unknown_reason="too few turns were accepted recently")
    stall_ms = parameters.turn_timeout_ms + parameters.gate_timeout_ms
    if scheduler.time_ms - times_ms[-1] > stall_ms:
        return WaitEstimate(unknown_reason="the chain has stalled or was idle")
    # A longer interval was a pause or an empty queue, and neither applies now.
    intervals_s = [min(end - start, stall_ms) / 1000 for start, end in itertools.pairwise(times_ms)]
    low_count, high_count = count_turns_ahead(position, ticket_count, parameters.call_count)
    return WaitEstimate(
        _predict_duration_s(low_count, intervals_s, _LOW_QUANTILE),
        _predict_duration_s(high_count, intervals_s, _HIGH_QUANTILE),
    )


def _describe_deferral(deferral: QueueDeferral) -> str:
    remainders = [f"{max(math.ceil(deferral.remaining_ms / 60_000), 1):,} min"]
    if deferral.remaining_turn_count:
        turns = f"{deferral.remaining_turn_count:,} more turns"
        remainders = [*remainders, turns] if deferral.remaining_ms else [turns]
    return f"after unsuccessful turns, all other tickets go first for {' and '.join(remainders)}"


def _predict_duration_s(turn_count: int, intervals_s: list[float], quantile: float) -> float:
    """Return `quantile` of the sum of `turn_count` intervals, whose mean is only an estimate."""
    variance = statistics.variance(intervals_s) * (turn_count + turn_count**2 / len(intervals_s))
    margin_s = statistics.NormalDist().inv_cdf(quantile) * math.sqrt(variance)
    return max(turn_count * statistics.fmean(intervals_s) + margin_s, 0.0)


def count_turns_ahead(position: int, ticket_count: int, call_count: int) -> tuple[int, int]:
    """Return the low and the high quantile, for a queue that keeps its length."""
    ineligible_count = max(position - DRAW_SIZE + 1, 0)
    candidate_count = min(ticket_count, DRAW_SIZE) - call_count + 1
    if candidate_count <= 1:
        return 0, ticket_count

    def count_lost_draws(quantile: float) -> int:
        return math.floor(math.log1p(-quantile) / math.log1p(-1 / candidate_count))

    return (
        ineligible_count + count_lost_draws(_LOW_QUANTILE) + call_count,
        ineligible_count + count_lost_draws(_HIGH_QUANTILE) + call_count + 1,
    )
