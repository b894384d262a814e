"""What the operator must have paid to each account, from the ledgers alone (docs/payouts.md)."""

from collections import Counter, defaultdict

from benchmarks.promise_check.ledger_checker import Json


def compute_expected_payments(entries: list[Json], lost_entries: list[Json]) -> Counter[str]:
    """`lost_entries` are the ledger before a restore, whose withdrawals were all paid.

    The operator bears a paid reward that the restore has lost or lowered. In this workload, only
    accounts without a voucher of their own withdraw enough to reach their rewards, and they
    have no other income.
    """
    events, lost_events = (
        [event for entry in items for event in entry["events"]] for items in (entries, lost_entries)
    )
    totals, lost_totals = map(_sum_withdrawals, (events, lost_events))
    rewards, voucher_ids = _list_rewards(events), _list_voucher_accounts(lost_events)
    for account_id, lost_rewards in _list_rewards(lost_events).items():
        remaining = 0 if account_id in voucher_ids else lost_totals[account_id]
        for key, reward in lost_rewards.items():
            remaining -= (paid := min(reward, remaining))
            totals[account_id] += max(paid - rewards[account_id].get(key, 0), 0)
    return totals | lost_totals


def _sum_withdrawals(events: list[Json]) -> Counter[str]:
    totals: Counter[str] = Counter()
    for event in events:
        if event["type"] == "credits_withdrawn":
            totals[event["account_id"]] += event["amount"]
    return totals


def _list_voucher_accounts(events: list[Json]) -> set[str]:
    """A sponsored voucher credits another ledger account than its holder's id."""
    return {event["destination"] for event in events if event.get("source") == "external"}


def _list_rewards(events: list[Json]) -> dict[str, dict[tuple[int, str], int]]:
    """Return each account's rewards in order, by turn id and submitted hash."""
    account_ids, hashes, rewards = {}, {}, defaultdict(dict)
    for event in events:
        turn_id = event.get("turn_id")
        if event["type"] == "turn_assigned":
            account_ids[turn_id] = event["account_id"]
        elif event["type"] == "turn_submitted":
            hashes[turn_id] = event["weights_hash"]
        elif event["type"] == "turn_closed" and event["reward"]:
            rewards[account_ids[turn_id]][turn_id, hashes[turn_id]] = event["reward"]
    return rewards
