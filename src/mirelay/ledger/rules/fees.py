"""The fee of an abandoned turn: the price of its time as the holder."""

from typing import NamedTuple

from mirelay.ledger.state import LedgerState
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Turn


class Fee(NamedTuple):
    amount: int
    reason: Reason


def compute_fee(state: LedgerState, turn: Turn, *, excused_ms: int = 0) -> Fee:
    """Time is free if nobody waits for the turn, or if a network fault overlapped it."""
    terms, held_ms = state.get_terms(turn), 0
    is_awaited = len(state.tickets) > 0 or any(item is not turn for item in state.pending_turns)
    if turn.promoted_ms is not None and is_awaited and not turn.is_disrupted:
        end_ms = state.time_ms if turn.submission is None else turn.submission.time_ms
        held_ms = end_ms - turn.promoted_ms - excused_ms
    amount = terms.compute_fee(held_ms)
    if amount == terms.withdrawal_fee:
        return Fee(amount, Reason("fee_minimum"))
    return Fee(amount, Reason("fee_held", {"held_ms": held_ms}))
