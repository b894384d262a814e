"""Alters a history in one way at a time, to show that each check of the checker can fail."""

import contextlib
import re
from collections.abc import Iterator
from unittest.mock import patch

from benchmarks.promise_check.checker import Checker
from benchmarks.promise_check.ledger_checker import Json, compute_request_id

_SAMPLING_INTERVAL = 20  # Of the frequent exchanges. Omitting one causes no violation.


def list_undetected_mutations(records: list[Json]) -> list[str]:
    """Return the checks that have no mutation, or that pass with it."""
    scripted_ids = Checker(records).scripted_ids
    records = [
        item
        for index, item in enumerate(records)
        if item["kind"] != "assertion"
        and (
            "path" not in item
            or "/blobs/" in item["path"]
            or _is_stale_reply(item)
            or index % _SAMPLING_INTERVAL == 0
        )
    ]
    baseline = Checker(records, scripted_ids).check_history()
    mutations = [(name, patch.dict(*change)) for name, *change in _list_mutations(records)]
    mutations.append(("no turn starts without a gain", negate_scores(records)))
    undetected = set(baseline.check_counts) - {name for name, _ in mutations}
    for name, mutation in mutations:
        with mutation:
            if name not in Checker(records, scripted_ids).check_history().violations:
                undetected.add(name)
    return sorted(undetected)


@contextlib.contextmanager
def negate_scores(records: list[Json]) -> Iterator[None]:
    """Let every audit report a loss, so that the network should have paused. One cannot do that."""
    entries = [entry for item in records if item["kind"] == "ledger" for entry in item["entries"]]
    with contextlib.ExitStack() as stack:
        for entry in entries:
            events = {item.get("request_id"): item for item in entry["events"]}
            for command in entry["commands"]:
                payload, count = re.subn(
                    r'(?<="score_micros":)(?=[1-9])', "-", command.get("payload", "")
                )
                if count and (event := events.get(compute_request_id(command))):
                    stack.enter_context(patch.dict(command, payload=payload))
                    stack.enter_context(patch.dict(event, request_id=compute_request_id(command)))
        yield


def _is_stale_reply(record: Json) -> bool:
    return record.get("path") == "/v1/requests" and record["body"].get("code") == "stale_parent"


def _list_mutations(records: list[Json]) -> list[tuple[str, Json, Json]]:
    """Return the expected violation, the item to alter, and its new fields."""
    ledgers = [item for item in records if item["kind"] == "ledger"]
    entries = max((item["entries"] for item in ledgers), key=len)
    items = [*records, *(item for entry in entries for item in entry["events"] + entry["commands"])]

    def find_last(path: str = "", **fields: object) -> Json:
        matches = (item for item in reversed(items) if fields.items() <= item.items())
        return next(item for item in matches if item.get("path", "").startswith(path))

    def find_entry(event: Json) -> Json:
        return next(entry for entry in entries if event in entry["events"])

    def alter_body(path: str, **fields: object) -> tuple[Json, Json]:
        reply = find_last(path, status=200, method="POST" if path == "/v1/requests" else "GET")
        return reply, {"body": reply["body"] | fields}

    head, paid = find_last("/v1/head", status=200), find_last(outcome="paid")
    version = find_last(type="version_accepted", turn_id=paid["turn_id"])
    rejection, upheld = find_last(reason_code="hash_mismatch"), find_last(is_upheld=True)
    confirmation = find_last(type="confirmation_reported", challenge_id=upheld["challenge_id"])
    support = find_last(type="challenge_supported", challenge_id=upheld["challenge_id"])
    revert = next(item for item in items if item.get("restored_version") is not None)
    payments = (item for item in items if item.get("outcome") == "paid" and item["reward"])
    lowest_payment = min(payments, key=lambda item: item["reward"])
    last_request = find_last(type="request_applied")
    first_request = next(item for item in items if item.get("type") == "request_applied")
    deferrals = (item["deferral"] for item in items if item.get("type") == "turn_deferred")
    deferral = next(item for item in deferrals if item["reason_code"] != "challenge_upheld")
    stale_reply, genesis = (
        next(filter(_is_stale_reply, records)),
        entries[0]["events"][0]["genesis"],
    )
    offer = next(item for item in items if '"set_enrollment"' in item.get("payload", ""))
    return [
        ("1: no observed entry is lost", head, {"index": 10**9}),
        ("1: receipts are kept", *alter_body("/v1/requests", ledger_index=1)),
        ("1: weights have the ledger's hash", *alter_body("/v1/versions/", weights_hash="")),
        ("1: a blob has its hash", *alter_body("/v1/blobs/", blob_hash="")),
        ("a link's deposits are limited", offer, {"type": ""}),
        ("2: one child of the head", version, {"parent_version": -1}),
        ("2: weights are those submitted", version, {"weights_hash": ""}),
        (
            "2: trained on the head",
            find_last(type="role_changed", turn_id=paid["turn_id"]),
            {"parent_version": -1},
        ),
        (
            "2: a submission signs the head",
            find_last(type="turn_assigned", turn_id=paid["turn_id"]),
            {"account_id": ""},
        ),
        (
            "2: a submission signs the head",
            find_last(type="version_accepted", version=version["parent_version"]),
            {"weights_hash": ""},
        ),
        (
            "2: one member submits at a time",
            find_last(type="role_changed", turn_id=paid["turn_id"]),
            find_last(type="turn_submitted", turn_id=paid["turn_id"]),
        ),
        (
            "2: an undo waits for few turns",
            find_last(type="transfer", destination="reserved:1"),
            {"type": "undo_requested", "undo": {"version": 0}},
        ),
        ("2: weights are those submitted", revert, {"inverse": {"version": 1, "segments": []}}),
        ("2: only a parent with a child is stale", stale_reply, {"index": 1}),
        ("2: a revert voids the pipeline", find_last(reason_code="parent_reverted"), {"type": ""}),
        ("3: a replica is monotonic", head, {"index": 1}),
        ("3: reads are monotonic", head, {"min_index": 10**9}),
        ("3: a reply is of this ledger", head, {"hash": ""}),
        ("3: head", *alter_body("/v1/head", version=-1)),
        (
            "3: replicas have one ledger",
            next(item for item in ledgers if item["entries"] is not entries),
            {"entries": entries[1:2]},
        ),
        (
            "3: a refusal changes nothing",
            find_last("/v1/requests", status=409),
            {"request_id": first_request["request_id"], "body": {"code": "insufficient_funds"}},
        ),
        ("4: paid after all reviews", find_entry(version), {"time_ms": 10**12}),
        ("4: the window lasts in real time", head, {"index": len(entries), "end": 0}),
        ("4: a turn settles once", find_last(outcome="voided"), {"turn_id": 1}),
        (
            "4: challenges are timely",
            find_entry(find_last(type="challenge_opened")),
            {"time_ms": 10**12},
        ),
        ("4: an upheld challenge undoes its turn", find_last(is_upheld=False), {"is_upheld": True}),
        (
            "4: pay follows the rules of the assignment",
            find_last(type="rules_activated"),
            {"type": ""},
        ),
        ("4: pay follows the rules of the assignment", lowest_payment, {"reward": 0}),
        ("5: a rejection forfeits", rejection, {"forfeited": 0}),
        ("5: a wrong hash is rejected", rejection, {"outcome": "voided"}),
        ("5: an abandoned turn costs nothing", find_last(outcome="abandoned"), {"forfeited": 1}),
        ("5: every transfer has a cause", find_last(destination="withdrawn"), {"amount": 10}),
        ("5: no negative term", find_last(source="reward_pool"), {"amount": 10**9}),
        ("5: books", *alter_body("/v1/status", books={})),
        ("5: balances", *alter_body("/v1/accounts/", balance=-1)),
        ("the members are limited", genesis["parameters"], {"pipeline_depth": 1}),
        ("repeated failures cost the stated time", deferral, {"end_ms": deferral["end_ms"] + 1}),
        ("a deferred deposit does not return early", deferral, {"release_ms": 10**12}),
        ("a deferred deposit does not return late", deferral, {"release_ms": 0}),
        ("hash chain", paid, {"reasons": []}),
        ("signatures", find_entry(first_request)["commands"][0], {"signature": "00" * 64}),
        ("a head is signed", *alter_body("/v1/head", time_ms=-1)),
        ("a request applies once", last_request, first_request),
        ("receipt lookups", *alter_body("/v1/requests/", ledger_index=1, refusal=None)),
        ("a void costs nothing", find_last(outcome="voided"), {"forfeited": 1}),
        ("another validator confirms", confirmation, support["suspicion"]),
        ("no forfeit rests on one test", rejection, {"outcome": "overturned"}),
        ("only confirmed evidence cancels a reward", confirmation, {"finding": None}),
        ("2: the scale is signed", version, {"scale_percent": 1}),
        (
            "quality: a harmful turn earns nothing",
            find_last(kind="label"),
            {"turn_id": lowest_payment["turn_id"], "behavior": "harm"},
        ),
        (
            "no honest turn loses a credit",
            find_last(type="turn_assigned", turn_id=rejection["turn_id"]),
            {"account_id": ""},
        ),
        (
            "no invalid turn is accepted",
            find_last(kind="label"),
            {"turn_id": paid["turn_id"], "behavior": "wrong_hash"},
        ),
        (
            "quality: no harmful turn is accepted",
            find_last(kind="label"),
            {"turn_id": paid["turn_id"], "loss_rise": 1000},
        ),
        ("only accepted segments are public", find_last("/v1/blobs/", status=404), {"status": 200}),
    ]
