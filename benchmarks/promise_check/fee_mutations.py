"""Alters a history of server faults, to show that its check of fees can fail."""

from unittest.mock import patch

from benchmarks.promise_check.checker import TIME_FEE_CHECK, Checker
from benchmarks.promise_check.ledger_checker import Json


def list_undetected_fee_mutations(records: list[Json]) -> list[str]:
    """Charge the minimum fee of an expiry to a turn that a network fault affected."""
    entries = max((item["entries"] for item in records if item["kind"] == "ledger"), key=len)
    events = [event for entry in entries for event in entry["events"]]
    disrupted_ids = {event["turn_id"] for event in events if event["type"] == "turn_disrupted"}
    settlement = next(
        event
        for event in events
        if event.get("forfeited") == 0 and event["turn_id"] in disrupted_ids
    )

    def count_violations() -> int:
        return len(Checker(records).check_history().violations[TIME_FEE_CHECK])

    baseline_count = count_violations()
    fee = entries[0]["events"][0]["genesis"]["parameters"]["withdrawal_fee"]
    with patch.dict(settlement, outcome="abandoned", reason_code="lease_expired", forfeited=fee):
        return [] if count_violations() > baseline_count else [TIME_FEE_CHECK]
