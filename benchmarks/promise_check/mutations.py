"""Alters one field of a history at a time, to show that the check of that field can fail."""

from unittest.mock import patch

from benchmarks.promise_check.checker import Checker, Json

_PAID = {"type": "turn_closed", "outcome": "paid"}
_HEAD_READ = {"path": "/v1/head", "status": 200}
# The expected violation, fields that select the last such event or exchange, and new fields.
_MUTATIONS = [
    (
        "1: receipts are kept",
        {"path": "/v1/requests", "status": 200},
        {"body": {"ledger_index": 1}},
    ),
    ("1: no observed entry is lost", _HEAD_READ, {"index": 10**9}),
    ("2: one child of the head", {"type": "version_accepted"}, {"parent_version": 0}),
    ("3: a replica is monotonic", _HEAD_READ, {"index": 1}),
    ("3: reads are monotonic", _HEAD_READ, {"min_index": 10**9}),
    ("3: a reply is of this ledger", _HEAD_READ, {"hash": ""}),
    ("4: paid after all reviews", _PAID, {"turn_id": "first_paid"}),
    ("4: a turn settles once", _PAID, {"turn_id": "first_paid"}),
    ("5: a rejection forfeits", _PAID, {"outcome": "rejected"}),
    ("5: no negative term", {"type": "transfer", "source": "reward_pool"}, {"amount": 10**9}),
    ("5: books", {"type": "transfer", "source": "external"}, {"amount": 10**9}),
    ("hash chain", _PAID, {"reasons": []}),
]


def list_undetected_mutations(records: list[Json]) -> list[str]:
    """Every 20th exchange suffices, and omitting the others causes none of these violations."""
    records = [item for n, item in enumerate(records) if item["kind"] != "exchange" or n % 20 == 0]
    entries = max((item["entries"] for item in records if item["kind"] == "ledger"), key=len)
    items = [*records, *(event for entry in entries for event in entry["events"])]
    undetected = []
    for name, selector, changes in _MUTATIONS:
        matches = [item for item in items if all(item.get(k) == v for k, v in selector.items())]
        if changes == {"turn_id": "first_paid"}:
            changes = {"turn_id": next(item["turn_id"] for item in matches if item["reward"])}
        with patch.dict(matches[-1], changes):
            if name not in Checker(records).check_history().violations:
                undetected.append(name)
    return undetected
