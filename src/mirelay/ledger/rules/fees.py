"""The fee of an abandoned turn: the price of its time as the holder."""

from typing import NamedTuple

from mirelay.ledger.state import LedgerState
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Turn


class Fee(NamedTuple):
    amount: int
    reason: Reason


def compute_fee(state: LedgerState, turn: Turn, *, excused_ms: int = 0) -> Fee:
    """Return the fee of a turn that ends now, without a submission."""
    held_ms = 0 if turn.promoted_ms is None else state.time_ms - turn.promoted_ms - excused_ms
    return _charge_time(state, turn, held_ms, Reason("fee_held", {"held_ms": held_ms}))


def compute_refusal_fee(state: LedgerState, turn: Turn) -> Fee:
    """Slow links need the first half of the slack, so it is free.

    The second half counts twice, so a submission at the deadline pays for all of its lateness.
    """
    late_ms = 0
    if turn.submission is not None and turn.due_ms is not None:
        late_ms = turn.submission.time_ms - turn.due_ms
    charged_ms = 2 * late_ms - state.get_terms(turn).slack_ms
    return _charge_time(state, turn, charged_ms, Reason("fee_late", {"late_ms": late_ms}))


def _charge_time(state: LedgerState, turn: Turn, duration_ms: int, reason: Reason) -> Fee:
    """Time is free if nobody waits for the turn, or if a network fault overlapped it."""
    terms = state.get_terms(turn)
    is_awaited = len(state.tickets) > 0 or any(item is not turn for item in state.pending_turns)
    amount = terms.compute_fee(duration_ms if is_awaited and not turn.is_disrupted else 0)
    return Fee(amount, Reason("fee_minimum") if amount == terms.withdrawal_fee else reason)
