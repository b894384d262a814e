"""Frozen. The entry of format 2 that must follow the last one of format 1.

It settles what later rules lack. Turns in training and spot checks are voided, which refunds them
and issues priority tickets, and every standby fee is paid. If those fees exceed one entry, entries
that keep rules version 1 pay them first.
"""

import json
from collections import Counter

from mirelay.format1 import settlement
from mirelay.format1.state import State

_MAX_BODY_BYTES = 1 << 20
_FEES_PER_ENTRY = 4096


def create_upgrade_body(
    state: State, index: int, previous_hash: str, *, is_restored: bool = False
) -> bytes:
    """Return the next entry of the upgrade. This does not change `state`."""
    events = settlement.emit_event("rules_activated", rules_version=2) + _settle_turns(state)
    if is_restored:  # Under rules 2, this also suspends the vouchers that lost entries published.
        events += settlement.emit_event("payout_hold_changed", is_held=True)
    body = _encode_body(state, index, previous_hash, 2, events)
    if len(body) <= _MAX_BODY_BYTES or not (fees := _select_fees(state)):
        return body
    events = _pay_fees(fees, state.balances["reward_pool"])
    return _encode_body(state, index, previous_hash, 1, events)


def apply_fee_entry(state: State, index: int) -> None:
    """Apply a result of `create_upgrade_body` that keeps rules version 1."""
    fees = _select_fees(state)
    for event in _pay_fees(fees, state.balances["reward_pool"]):
        state.apply_event(event, index)
    state.owed_fees -= fees


def _select_fees(state: State) -> Counter[str]:
    return Counter(dict(sorted((+state.owed_fees).items())[:_FEES_PER_ENTRY]))


def _encode_body(
    state: State, index: int, previous_hash: str, rules_version: int, events: settlement.Events
) -> bytes:
    header = {
        "format_version": 2,
        "rules_version": rules_version,
        "index": index,
        "previous_hash": previous_hash,
    }
    entry = {**header, "time_ms": state.time_ms, "commands": [], "events": events}
    return json.dumps(entry, sort_keys=True, separators=(",", ":")).encode()


def _settle_turns(state: State) -> settlement.Events:
    events: settlement.Events = []
    owed_fees, pool = state.owed_fees.copy(), state.balances["reward_pool"]
    for turn in state.open_turns:
        reserve = f"reserved:{turn.turn_id}"
        if turn.state != "training" and turn.role == "holder":
            events += settlement.emit_transfer(reserve, turn.account_id, turn.carried_fee)
            continue
        closed, *others = settlement.close_turn(state, turn, "voided", "rules_upgraded", "")
        owed_fees[turn.account_id] += closed.pop("owed_fee")
        pool += state.balances[reserve]
        del closed["explanation"]
        events += [{**closed, "reasons": [{"code": "rules_upgraded"}]}, *others]
    return events + _pay_fees(owed_fees, pool)


def _pay_fees(owed_fees: Counter[str], pool: int) -> settlement.Events:
    # The operator owed these fees whatever the pool held.
    events = settlement.emit_transfer("external", "reward_pool", max(owed_fees.total() - pool, 0))
    for account_id, amount in sorted(owed_fees.items()):
        events += settlement.emit_transfer("reward_pool", account_id, amount)
    return events
