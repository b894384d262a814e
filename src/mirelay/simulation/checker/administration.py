"""Promise 5 under the operator's commands: no credits are locked or paid out against the rules."""

from collections.abc import Iterator

from mirelay.simulation.checker.ledger_view import Event, LedgerView
from mirelay.simulation.history import History


def check_assignments(ledger: LedgerView, history: History) -> Iterator[str]:
    """A turn locks the current deposit, which its account agreed to, in an open network."""
    event_types = ("turn_assigned", "deposit_agreed", "exclusion_changed", "network_closed")
    latest: dict[tuple[str, str | None], Event] = {}
    for event in ledger.merge_events(*event_types):
        account_id = event.fields.get("account_id")
        latest[event["type"], account_id] = event
        if event["type"] != "turn_assigned":
            continue
        label, deposit = f"turn {event['turn_id']} was assigned", event["deposit"]
        if deposit != (expected := ledger.get_terms(event["turn_id"])["deposit"]):
            yield f"{label} with deposit={deposit}, expected {expected}"
        agreement = latest.get(("deposit_agreed", account_id))
        if agreement is None or agreement["max_deposit"] < deposit:
            yield f"{label} with deposit={deposit}, which its account did not agree to"
        exclusion = latest.get(("exclusion_changed", account_id))
        if exclusion is not None and exclusion["is_excluded"]:
            yield f"{label} to an excluded account"
        if ("network_closed", None) in latest:
            yield f"{label} after the network closed"


def check_payout_batches(ledger: LedgerView, history: History) -> Iterator[str]:
    """Batches cover consecutive ranges of the withdrawals that precede them."""
    withdrawals, covered_count = ledger.get_events("credits_withdrawn"), 0
    for number, event in enumerate(ledger.get_events("payouts_recorded"), start=1):
        batch = event["batch"]
        max_count = sum(withdrawal.position < event.position for withdrawal in withdrawals)
        if batch["number"] != number or not covered_count <= batch["withdrawal_count"] <= max_count:
            yield f"payout batch {number} is {batch}, after {max_count} withdrawals"
        covered_count = batch["withdrawal_count"]
