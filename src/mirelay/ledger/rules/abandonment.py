"""Dropouts and refusals. They cost no credits, but repeated ones cost time (journal/slots.md)."""

from itertools import takewhile

from mirelay.ledger import books
from mirelay.ledger.rules.settlement import close_turn
from mirelay.ledger.state import LedgerState
from mirelay.protocol import events
from mirelay.protocol.events import Event
from mirelay.protocol.reasons import Reason, Reasons
from mirelay.protocol.records import REFUSED_REASON_CODE, Deferral, Outcome, Turn

_MIN_FAILURE_COUNT = 2
_MAX_FAILURE_COUNT = 6
_SEARCHED_TURN_COUNT = 16


def abandon_turn(state: LedgerState, turn: Turn, reason_code: str, reasons: Reasons) -> list[Event]:
    """Each further failure doubles the deposit's delay, and quadruples the account's deferral."""
    failure_count = 1 + _count_earlier_failures(state, turn)
    if failure_count < _MIN_FAILURE_COUNT:
        return close_turn(state, turn, Outcome.ABANDONED, reason_code, reasons)
    exponent = min(failure_count, _MAX_FAILURE_COUNT) - _MIN_FAILURE_COUNT
    duration_ms = state.get_terms(turn).turn_duration_ms
    delay_ms = 2**exponent * duration_ms
    deferral = Deferral(
        reason_code,
        (*reasons, Reason("deferred", {"failure_count": failure_count, "delay_ms": delay_ms})),
        release_ms=state.time_ms + delay_ms,
        end_ms=state.time_ms + 4 ** (exponent + 1) * duration_ms,
    )
    return defer_turn(state, turn, deferral)


def defer_turn(state: LedgerState, turn: Turn, deferral: Deferral) -> list[Event]:
    reserve = books.get_reserve_account(turn.turn_id)
    return [
        events.TurnDeferred(turn.turn_id, deferral),
        *books.create_transfers((reserve, books.REWARD_POOL, state.balances.get_amount(reserve))),
    ]


def abandon_refused_turns(state: LedgerState) -> list[Event]:
    return [
        event
        for turn in state.refused_turns
        if turn.refusal is not None
        for event in abandon_turn(state, turn, REFUSED_REASON_CODE, (turn.refusal.finding,))
    ]


def _count_earlier_failures(state: LedgerState, turn: Turn) -> int:
    """Count the account's turns since its last accepted one, except the voided ones."""
    earlier_turns = (
        item
        for item in reversed(state.list_recent_turns(turn.account_id, _SEARCHED_TURN_COUNT))
        if item.turn_id < turn.turn_id
    )
    return sum(
        item.settlement is None or item.settlement.outcome is not Outcome.VOIDED
        for item in takewhile(lambda item: item.version is None, earlier_turns)
    )
