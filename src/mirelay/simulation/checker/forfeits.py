"""Promise 5: a deposit is forfeited only after an exact check, or after confirmed harm."""

from collections.abc import Iterator

from mirelay.simulation.checker.ledger_view import Event, LedgerView
from mirelay.simulation.history import History

_EXACT_REASON_CODES = (
    "invalid_segment",
    "hash_mismatch",
    "invalid_structure",
    "non_finite",
    "norm_too_small",
    "norm_too_large",
    "layer_scale",
    "buffer_change",
)


def check_forfeits(ledger: LedgerView, history: History) -> Iterator[str]:
    for closed in ledger.get_events("turn_closed"):
        turn_id, outcome = closed["turn_id"], closed["outcome"]
        reports = ledger.get_turn_events("confirmation_reported", turn_id)
        confirmations = [event for event in reports if event["finding"] is not None]
        if outcome == "rejected" and closed["reason_code"] not in _EXACT_REASON_CODES:
            yield f"turn {turn_id} is rejected for {closed['reason_code']}, which is no exact check"
        is_undone = outcome == "voided" and all(
            ledger.get_turn_events(name, turn_id) for name in ("version_accepted", "turn_deferred")
        )
        if outcome != "overturned" and not is_undone:
            if confirmations:
                yield f"turn {turn_id} is {outcome}, although its harm was confirmed"
        elif any(is_undone == _can_forfeit(ledger, item) for item in confirmations):
            yield f"turn {turn_id} is {outcome}, against its rules or the challenge's evidence"
        elif not any(
            _is_upheld(ledger, item) and _is_independent(ledger, item) for item in confirmations
        ):
            yield f"turn {turn_id} is overturned without an independently upheld challenge"
    for refused in ledger.get_events("turn_refused"):
        if ledger.get_turn_events("version_accepted", refused["turn_id"]):
            yield f"turn {refused['turn_id']} was both refused and accepted"


def _can_forfeit(ledger: LedgerView, confirmation: Event) -> bool:
    """No challenge with evidence can, nor one of a turn from before rules 6 or a rotation."""
    assignments = ledger.get_turn_events("turn_assigned", confirmation["turn_id"])
    is_retired = any(ledger.get_entry(item.index)["rules_version"] < 6 for item in assignments)
    rotations = ledger.get_events("secret_rotated")
    is_retired |= any(
        start.position < item.position < confirmation.position
        for start in assignments
        for item in rotations
    )
    return not is_retired and not any(
        event["challenge"].get("evidence")
        for event in ledger.get_turn_events("challenge_opened", confirmation["turn_id"])
        if event["challenge"]["challenge_id"] == confirmation["challenge_id"]
    )


def _is_upheld(ledger: LedgerView, confirmation: Event) -> bool:
    return any(
        event["is_upheld"] and event["challenge_id"] == confirmation["challenge_id"]
        for event in ledger.get_turn_events("challenge_closed", confirmation["turn_id"])
    )


def _is_independent(ledger: LedgerView, confirmation: Event) -> bool:
    turn_id, challenge_id = confirmation["turn_id"], confirmation["challenge_id"]
    validator_count = len(ledger.list_members("validator", confirmation.position))
    return any(
        event["suspicion"]["validator_index"] != confirmation["validator_index"]
        or validator_count == 1
        or confirmation.time_ms >= event.time_ms + ledger.get_terms(turn_id)["gate_timeout_ms"]
        for event in ledger.get_turn_events("challenge_supported", turn_id)
        if event.position < confirmation.position and event["challenge_id"] == challenge_id
    )
