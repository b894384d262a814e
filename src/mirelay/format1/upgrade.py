"""Frozen. The entry of format 2 that must follow the last one of format 1.

It settles what later rules lack. Turns in training and spot checks are voided, which refunds them
and issues priority tickets, and every standby fee is paid.
"""

import json

from mirelay.format1 import settlement
from mirelay.format1.state import State


def create_upgrade_body(state: State, index: int, previous_hash: str) -> bytes:
    """This does not change `state`."""
    events = settlement.emit_event("rules_activated", rules_version=2) + _settle_turns(state)
    header = {
        "format_version": 2,
        "rules_version": 2,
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
    # The operator owed these fees whatever the pool held.
    events += settlement.emit_transfer("external", "reward_pool", max(owed_fees.total() - pool, 0))
    for account_id, amount in sorted(owed_fees.items()):
        events += settlement.emit_transfer("reward_pool", account_id, amount)
    return events
