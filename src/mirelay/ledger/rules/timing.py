"""How much time a holder gets (journal/stalling-holders.md).

A staller can imitate any honest device, so it costs the time that such a device gets. After
failures that time shrinks to the device's own estimate, and then only low estimates are admitted.
"""

import itertools
import math
import statistics
from fractions import Fraction

from mirelay.ledger.rules.refusal_rates import is_refusal_fee_waived
from mirelay.ledger.state import LedgerState
from mirelay.protocol.records import Outcome, Turn

_RECENT_TURN_COUNT = 32
_TOLERATED_FAILURE_RATE = Fraction(1, 4)
# Thresholds of `_count_excess_failures`. One stall reaches the first, for one or two holders.
_SHORT_SLACK_THRESHOLD = Fraction(4, 3)
_ATTACK_THRESHOLD = 4  # It shortens honest turns, so ordinary failures must not reach it.
_MEDIAN_LATENCY_FACTOR = 1.25
_MEDIAN_VERSION_COUNT = 256  # With few, admitting only fast devices would soon lower the limit.


def compute_due_and_deadline_ms(state: LedgerState, turn: Turn) -> tuple[int, int]:
    """Return the times of `turn`, which is promoted now."""
    terms, head, now_ms = state.get_terms(turn), state.head, state.time_ms
    interval_ms = terms.interval_ms
    latency_ms = min(turn.latency_ms, interval_ms)
    min_due_ms, slack_ms = turn.assigned_ms + interval_ms, terms.slack_ms
    failure_count = _count_excess_failures(state)
    if failure_count >= _SHORT_SLACK_THRESHOLD:
        slack_ms = min(max(turn.latency_ms, terms.lease_ms), slack_ms)
    if failure_count >= _ATTACK_THRESHOLD:
        due_ms = max(now_ms + latency_ms, min_due_ms)
        return due_ms, due_ms + slack_ms
    # The cadence hides the gate's time, and the turn duration recovers a part of any delay.
    due_ms = min(now_ms + interval_ms, turn.assigned_ms + terms.turn_duration_ms)
    if head.turn_id is not None and (head_due_ms := state.turns[head.turn_id].due_ms) is not None:
        due_ms = min(due_ms, head_due_ms + interval_ms)
    due_ms = max(due_ms, now_ms + interval_ms // 2, min_due_ms)
    return due_ms, max(due_ms, now_ms + latency_ms) + slack_ms


def compute_max_latency_ms(state: LedgerState, *, has_uncalled_tickets: bool) -> float:
    """Return the highest `latency_ms` with which a device should get a turn now."""
    if not state.pending_turns:  # The turn starts on the head, and delays no other.
        return math.inf
    parameters = state.parameters
    max_latency_ms = parameters.max_latency_ms
    if not has_uncalled_tickets or _count_excess_failures(state) < _ATTACK_THRESHOLD:
        return max_latency_ms
    turn_ids = [version.turn_id for version in state.versions[-_MEDIAN_VERSION_COUNT:]]
    latencies_ms = [state.turns[turn_id].latency_ms for turn_id in filter(None, turn_ids)]
    median_ms = statistics.median(latencies_ms or [parameters.interval_ms / 3])
    return min(max(_MEDIAN_LATENCY_FACTOR * median_ms, parameters.lease_ms), max_latency_ms)


def _count_excess_failures(state: LedgerState) -> Fraction:
    """The CUSUM statistic: the most failures above the tolerated rate, over any latest holders."""
    weights = (_weigh_failure(state, turn) for turn in _list_recent_holders(state))
    return max(
        itertools.accumulate(item - _TOLERATED_FAILURE_RATE for item in weights),
        default=Fraction(0),
    )


def _list_recent_holders(state: LedgerState) -> list[Turn]:
    """Return the turns that have left the pipeline as the holder, newest first."""
    turn_ids = range(len(state.turns), 0, -1)[:_RECENT_TURN_COUNT]
    pending_ids = {turn.turn_id for turn in state.pending_turns}
    turns = (state.turns[turn_id] for turn_id in turn_ids if turn_id not in pending_ids)
    return [turn for turn in turns if turn.promoted_ms is not None]


def _weigh_failure(state: LedgerState, turn: Turn) -> Fraction:
    """A failure counts once, and up to twice if it took the longest time that a holder can get."""
    end = turn.submission or turn.settlement
    is_voided = turn.settlement is not None and turn.settlement.outcome is Outcome.VOIDED
    if turn.version is not None or is_voided or end is None or turn.promoted_ms is None:
        return Fraction(0)
    is_timely = end.time_ms <= ((turn.due_ms or 0) + (turn.deadline_ms or 0)) // 2
    if is_timely and (turn.is_inconclusive or is_refusal_fee_waived(state, turn)):
        return Fraction(0)  # It pays no fee, so it must not shorten the deadlines of others.
    terms = state.get_terms(turn)
    time_share = Fraction(end.time_ms - turn.promoted_ms, terms.interval_ms + terms.slack_ms)
    return max(2 * time_share, Fraction(1))
