"""Promise 3: reads are monotonic prefixes of one ledger, and a refusal costs nothing."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from mirelay.simulation.checker.exchanges import (
    find_interrupted_requests,
    get_head_version,
    select_requests,
)
from mirelay.simulation.checker.ledger_view import Json, LedgerView, compute_entry_hash
from mirelay.simulation.history import Exchange, History, ReplicaObservation

# Each comparison is a label, the value that a client saw, and the value in the final ledger.
_Comparisons = Iterator[tuple[str, Any, Any]]
_INDEFINITE_CODES = ("outcome_unknown", "request_replayed")


def check_monotonic_reads(ledger: LedgerView, history: History) -> Iterator[str]:
    exchanges_by_client = defaultdict(list)
    for exchange in _select_reads(history):
        exchanges_by_client[exchange.client_id].append(exchange)
    for exchanges in exchanges_by_client.values():
        yield from _find_regressions(exchanges, "version", get_head_version)
        yield from _find_regressions(exchanges, "ledger index", lambda e: e.ledger_index)


def check_prefix_reads(ledger: LedgerView, history: History) -> Iterator[str]:
    for exchange in _select_reads(history):
        index = exchange.ledger_index or 0
        prefix = f"{exchange.client_id} read {exchange.path} at index {index}"
        if index > ledger.last_index:
            yield f"{prefix}, but the final ledger ends at index {ledger.last_index}"
            continue
        for label, observed, expected in _compare_read(ledger, exchange, index):
            if observed != expected:
                yield f"{prefix}: {label} is {observed}, but the final ledger implies {expected}"


def check_replica_agreement(ledger: LedgerView, history: History) -> Iterator[str]:
    expected_hashes = tuple(entry["hash"] for entry in ledger.entries)
    for observation in history.select_records(ReplicaObservation):
        if observation.entry_hashes[: ledger.last_index] != expected_hashes:
            yield f"the ledger of replica {observation.replica_id} differs from the export"


def check_refusals(ledger: LedgerView, history: History) -> Iterator[str]:
    interrupted_ids = find_interrupted_requests(history)
    for request_id, attempts in select_requests(history).items():
        if (
            request_id in ledger.applied_indices
            and all(map(_is_definite_refusal, attempts))
            and request_id not in interrupted_ids
        ):
            yield (
                f"every attempt of request {request_id} was refused, but it was applied at index "
                f"{ledger.applied_indices[request_id]}"
            )
    for closed in ledger.get_events("turn_closed"):
        turn_id = closed["turn_id"]
        is_submitted = bool(ledger.get_turn_events("turn_submitted", turn_id))
        if closed["outcome"] == "rejected" and not is_submitted:
            yield f"turn {turn_id} was rejected although the ledger holds no submission for it"


def check_idempotence(ledger: LedgerView, history: History) -> Iterator[str]:
    counts = Counter(event["request_id"] for event in ledger.get_events("request_applied"))
    for request_id, count in counts.items():
        if count > 1:
            yield f"request {request_id} was applied {count} times"


def _select_reads(history: History) -> list[Exchange]:
    return [
        exchange
        for exchange in history.select_records(Exchange)
        # This route describes one replica, and is exempt from the minimum index.
        if exchange.status == 200 and exchange.path != "/v1/replica"
    ]


def _find_regressions(
    exchanges: list[Exchange], label: str, get_value: Callable[[Exchange], int | None]
) -> Iterator[str]:
    """Compare each response only with those received before its request was sent."""
    in_flight: list[tuple[float, int]] = []
    highest_value = 0
    for exchange in sorted(exchanges, key=lambda exchange: exchange.sent_s):
        while in_flight and in_flight[0][0] < exchange.sent_s:
            highest_value = max(highest_value, heapq.heappop(in_flight)[1])
        value = get_value(exchange)
        if value is None:
            continue
        if value < highest_value:
            yield f"{exchange.client_id} saw {label} {value} after {label} {highest_value}"
        heapq.heappush(in_flight, (exchange.received_s, value))


def _is_definite_refusal(attempt: Exchange) -> bool:
    body = attempt.response
    if not isinstance(body, dict):
        return False
    if attempt.status == 200:
        return body.get("refusal") is not None
    return "code" in body and body["code"] not in _INDEFINITE_CODES


def _compare_read(ledger: LedgerView, exchange: Exchange, index: int) -> _Comparisons:
    body = exchange.response
    head_version = get_head_version(exchange)
    if head_version is not None:
        yield "the head version", head_version, ledger.get_head_version(index)
    match exchange.path.split("/")[2:]:
        case ["head"]:
            yield "ledger_index", body["ledger_index"], index
            yield "ledger_hash", body["ledger_hash"], ledger.get_entry(index)["hash"]
        case ["ledger"]:
            for entry in body:
                expected = ledger.get_entry(min(entry["index"], index))["hash"]
                yield f"the hash of entry {entry['index']}", compute_entry_hash(entry), expected
        case ["status"]:
            for term, value in body["books"].items():
                yield f"books.{term}", value, ledger.get_book_term(term, index)
        case ["accounts", account_id]:
            yield "balance", body["balance"], ledger.get_balance(account_id, index)
            sponsored_balance = ledger.get_balance(f"sponsored:{account_id}", index)
            yield "sponsored_balance", body["sponsored_balance"], sponsored_balance
        case ["requests", request_id] if body.get("refusal") is None:
            yield "ledger_index", body["ledger_index"], ledger.applied_indices.get(request_id)
        case ["turns", _]:
            yield from _compare_turn(ledger, body, index)
        case ["presence"] if body.get("turn"):
            yield from _compare_turn(ledger, body["turn"], index)


def _compare_turn(ledger: LedgerView, turn: Json, index: int) -> _Comparisons:
    rebases = ledger.get_turn_events("role_changed", turn["turn_id"])
    is_rebased = any(event.index <= index for event in rebases)
    sources = (
        ("turn_assigned", turn, ("account_id", "deposit")),
        ("role_changed" if is_rebased else "turn_assigned", turn, ("parent_version",)),
        ("turn_submitted", turn.get("submission") or {}, ("weights_hash",)),
        ("turn_deferred", turn, ("deferral",)),
        ("version_accepted", turn, ("version", "window_end_ms")),
        ("turn_closed", turn.get("settlement") or {}, ("outcome", "reward", "forfeited")),
    )
    for event_type, observed, names in sources:
        events = ledger.get_turn_events(event_type, turn["turn_id"])
        expected = next((event.fields for event in events if event.index <= index), {})
        for name in names:
            yield f"{name} of turn {turn['turn_id']}", observed.get(name), expected.get(name)
