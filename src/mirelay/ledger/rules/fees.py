"""The fee of an abandoned turn, which is the price of the chain time that it used.

`expiry_fee` is the price of one turn duration. A turn uses chain time only while its role is
`holder`. See journal/stalling.md and journal/standbys.md.
"""

from itertools import islice
from typing import NamedTuple

from mirelay.ledger.state import LedgerState
from mirelay.protocol.network import Parameters
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Outcome, Turn, TurnRole

# Accounts are free, so the discount of first turns has a quota for the whole network.
FIRST_TURN_QUOTA = 2
QUOTA_TURN_COUNT = 16


class Fee(NamedTuple):
    amount: int
    reason: Reason


def compute_expiry_fee(state: LedgerState, turn: Turn) -> Fee:
    parameters = state.get_terms(turn)
    if turn.role is not TurnRole.HOLDER:
        return _compute_standby_penalty(parameters, turn)
    # The lease is the time that the network needs to detect a dropout, which is not her choice.
    held_ms = state.time_ms - turn.role_started_ms - parameters.lease_ms
    if turn.role_changed_ms is not None and held_ms <= parameters.heartbeat_interval_ms:
        # The heartbeats stopped, or the deadline was imminent, before the promotion was known.
        return _compute_standby_penalty(parameters, turn)
    overtime_fee = _compute_overtime_fee(parameters, turn, held_ms)
    return overtime_fee or Fee(parameters.expiry_fee, Reason("fee_expiry"))


def compute_withdrawal_fee(state: LedgerState, turn: Turn) -> Fee:
    """Also the fee of an inconclusive gate, which used at least one turn of chain time."""
    parameters = state.get_terms(turn)
    if turn.role is not TurnRole.HOLDER:
        return _compute_standby_penalty(parameters, turn)
    if turn.is_disrupted:
        return Fee(parameters.withdrawal_fee, Reason("fee_disrupted"))
    if turn.submission is None:
        held_ms = state.time_ms - turn.role_started_ms
    else:
        held_ms = max(turn.submission.time_ms - turn.role_started_ms, parameters.turn_duration_ms)
    if overtime_fee := _compute_overtime_fee(parameters, turn, held_ms):
        return overtime_fee
    reason = _find_full_price_reason(state, turn)
    amount = compute_regular_fee(parameters, held_ms, has_discount=reason is None)
    return Fee(amount, reason or Reason("fee_reduced"))


def compute_regular_fee(parameters: Parameters, held_ms: int, *, has_discount: bool) -> int:
    """Return the fee of a holder who withdraws after `held_ms`, without overtime."""
    price = _compute_price(parameters, min(held_ms, parameters.turn_duration_ms))
    return parameters.withdrawal_fee if has_discount else max(price, parameters.withdrawal_fee)


def _compute_standby_penalty(parameters: Parameters, turn: Turn) -> Fee:
    if turn.role is TurnRole.SPOT_CHECK:
        return Fee(parameters.missed_spot_check_fee, Reason("fee_missed_spot_check"))
    standby_ms = turn.role_started_ms - turn.assigned_ms
    if turn.role is TurnRole.SUPERSEDED and 4 * standby_ms < 3 * parameters.turn_duration_ms:
        return Fee(0, Reason("fee_waived", {"standby_ms": standby_ms}))
    return Fee(parameters.withdrawal_fee, Reason("fee_standby"))


def _compute_price(parameters: Parameters, duration_ms: int) -> int:
    return parameters.expiry_fee * duration_ms // parameters.turn_duration_ms


def _compute_overtime_fee(parameters: Parameters, turn: Turn, held_ms: int) -> Fee | None:
    overtime_ms = held_ms - parameters.regular_hold_ms
    if overtime_ms <= 0:
        return None
    return Fee(
        min(parameters.expiry_fee + _compute_price(parameters, overtime_ms), turn.deposit),
        Reason("fee_overtime", {"overtime_ms": overtime_ms}),
    )


def _find_full_price_reason(state: LedgerState, turn: Turn) -> Reason | None:
    """An accepted turn earns one discount. Return why `turn` has none, or None."""
    for turn_id in reversed(state.account_turn_ids[turn.account_id]):
        if turn_id == turn.turn_id or state.turns[turn_id].role is TurnRole.SUPERSEDED:
            continue
        settlement = state.turns[turn_id].settlement
        if settlement is None or settlement.outcome is Outcome.PAID:
            return None
        if not settlement.outcome.is_no_fault:
            outcome = settlement.outcome.value
            return Reason("fee_after_failure", {"turn_id": turn_id, "outcome": outcome})
    if turn.submission is not None:
        # Otherwise new accounts could try a doubtful cheat for the reduced fee.
        return Reason("fee_first_turn")
    earlier_turns = (state.turns[turn_id] for turn_id in range(turn.turn_id - 1, 0, -1))
    holder_turns = (item for item in earlier_turns if item.role is TurnRole.HOLDER)
    discounted_count = sum(
        settlement.outcome is Outcome.ABANDONED
        and settlement.forfeited <= state.get_terms(item).withdrawal_fee
        for item in islice(holder_turns, QUOTA_TURN_COUNT)
        if (settlement := item.settlement) is not None
    )
    if discounted_count < FIRST_TURN_QUOTA:
        return None
    return Reason(
        "fee_quota_used", {"discounted_count": discounted_count, "turn_count": QUOTA_TURN_COUNT}
    )
