"""The fee of an abandoned turn (journal/fees.md)."""

from typing import NamedTuple

from mirelay.ledger.rules.refusal_rates import is_refusal_fee_waived
from mirelay.ledger.state import LedgerState
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Turn


class Fee(NamedTuple):
    amount: int
    reason: Reason


def compute_fee(state: LedgerState, turn: Turn) -> Fee:
    """The fee grows with the holder's time, and reaches `expiry_fee` at `deadline_ms`.

    The time counts from the promotion. For a refused submission it counts from the middle of the
    slack, which slow links need. It is free if no other account waits, or after a network fault.
    """
    terms = state.get_terms(turn)
    min_fee = Fee(terms.withdrawal_fee, Reason("fee_minimum"))
    if turn.is_inconclusive:
        min_fee = Fee(0, Reason("fee_inconclusive"))
    elif is_refusal_fee_waived(state, turn):
        min_fee = Fee(0, Reason("fee_waived"))
    if turn.promoted_ms is None or turn.due_ms is None or turn.deadline_ms is None:
        return min_fee
    is_awaited = len(state.tickets) > 0 or any(item is not turn for item in state.pending_turns)
    if turn.is_disrupted or not is_awaited:
        return min_fee
    start_ms, end_ms = turn.promoted_ms, state.time_ms
    if turn.submission is not None:
        start_ms, end_ms = (turn.due_ms + turn.deadline_ms) // 2, turn.submission.time_ms
    delay_ms = min(end_ms, turn.deadline_ms) - start_ms
    amount = terms.expiry_fee * delay_ms // (turn.deadline_ms - start_ms)
    if amount <= min_fee.amount:
        return min_fee
    return Fee(amount, Reason("fee_delay", {"delay_ms": delay_ms}))
