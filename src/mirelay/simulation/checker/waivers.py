"""Which refused turns are exempt from the minimum fee, by the rule in docs/stalls.md."""

from collections import Counter

from mirelay.simulation.checker.ledger_view import Event, LedgerView


def is_inconclusive_refusal(event: Event) -> bool:
    return event["type"] == "turn_refused" and "is_inconclusive" in event["suspicion"][
        "finding"
    ].get("values", {})


def list_waived_turn_ids(ledger: LedgerView) -> set[int]:
    consecutive_counts: Counter[str] = Counter()
    verdicts: list[tuple[int, str | None]] = []  # With the account of a refusal that counts.
    refusals: list[tuple[int, str]] = []  # Since the last acceptance.
    waived_ids, free_ids, copy_ids = set(), set(), set()
    for event in ledger.merge_events("version_accepted", "turn_refused"):
        finding = event.fields.get("suspicion", {}).get("finding", {})
        if is_inconclusive_refusal(event):
            if "is_near_limit" not in finding["values"]:
                continue
            free_ids.add(event["turn_id"])
        if finding.get("code") == "copied_delta":
            copy_ids.add(event["turn_id"])
        for assigned in ledger.get_turn_events("turn_assigned", turn_id := event["turn_id"]):
            account_id = assigned["account_id"]
            count = consecutive_counts[account_id] + 1 if event["type"] == "turn_refused" else 0
            consecutive_counts[account_id] = count
            verdicts.append((turn_id, account_id if 1 <= count <= 3 else None))
            if not is_inconclusive_refusal(event):
                refusals.append((turn_id, account_id))
            refusals = [(key, item) for key, item in refusals if count and key > turn_id - 512]
            if ledger.get_entry(assigned.index)["rules_version"] < 3:
                continue
            if sum(min(total, 6) for total in Counter(item for _, item in refusals).values()) >= 12:
                waived_ids.add(turn_id)
            if verdicts[-1][1] is None:
                continue
            ids = [
                item
                for key, item in verdicts[-128:]
                if item
                and key > turn_id - 512
                and not (key in free_ids and copy_ids & {key, turn_id})
            ]
            if len(ids) >= 32 and len(set(ids)) >= 3:
                waived_ids.add(turn_id)
    return waived_ids
