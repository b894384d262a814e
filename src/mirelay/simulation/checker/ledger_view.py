"""Indexes of an exported ledger, built from plain JSON with none of the ledger's own code."""

import bisect
import heapq
import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from blake3 import blake3

from mirelay.simulation.history import HistoryError

Json = dict[str, Any]

# Maps an account name, or the prefix before its colon, to its term in the books.
_BOOK_TERMS = {
    "reward_pool": "reward_pool",
    "forfeited_pool": "forfeited_pool",
    "withdrawn": "withdrawn",
    "deposit": "locked",
    "bond": "locked",
    "reserved": "reserved_rewards",
}


@dataclass(frozen=True)
class Event:
    """The fields of an event, with its location. `position` orders all events of the ledger."""

    position: int
    index: int
    time_ms: int
    fields: Json

    def __getitem__(self, name: str) -> Any:
        return self.fields[name]


class LedgerView:
    def __init__(self, entries: list[Json]) -> None:
        self.entries = entries
        self._events: dict[str, list[Event]] = defaultdict(list)
        self._turn_events: dict[tuple[str, int], list[Event]] = defaultdict(list)
        self._balances: dict[str, list[tuple[int, int]]] = defaultdict(list)
        self._books: dict[str, list[tuple[int, int]]] = defaultdict(list)
        for event in _iterate_events(entries):
            self._add_event(event)
        self.genesis: Json = entries[0]["events"][0]["genesis"]
        self.weights_hashes: dict[int, str] = {0: self.genesis["weights_hash"]} | {
            event["version"]: event["weights_hash"] for event in self.get_events("version_accepted")
        }
        self.applied_indices: dict[str, int] = {
            event["request_id"]: event.index for event in self.get_events("request_applied")
        }

    @classmethod
    def load(cls, path: Path) -> "LedgerView":
        try:
            return cls([json.loads(line) for line in path.read_bytes().splitlines()])
        except (OSError, ValueError, LookupError, TypeError) as error:
            raise HistoryError(f"Cannot read the ledger export {path}: {error!r}") from error

    @property
    def last_index(self) -> int:
        return len(self.entries)

    def list_members(self, role: str, position: int | None = None) -> set[int]:
        """Return the indexes before the event at `position`, or at the end. A learner is none."""
        indexes = {member["index"] for member in self.genesis["members"] if member["role"] == role}
        for event in self.merge_events("member_added", "member_promoted", "member_removed"):
            if position is not None and event.position >= position:
                break
            if event["type"] == "member_promoted" and role == "replica":
                indexes.add(event["index"])
            elif event["type"] == "member_added" and event["member"]["role"] == role == "validator":
                indexes.add(event["member"]["index"])
            elif event["type"] == "member_removed" and event["role"] == role:
                indexes.discard(event["index"])
        return indexes

    def get_entry(self, index: int) -> Json:
        return self.entries[index - 1]

    def get_events(self, event_type: str) -> list[Event]:
        return self._events[event_type]

    def merge_events(self, *event_types: str) -> Iterable[Event]:
        """Return the events of several types in ledger order."""
        return heapq.merge(*map(self.get_events, event_types), key=lambda event: event.position)

    def get_turn_events(self, event_type: str, turn_id: int) -> list[Event]:
        return self._turn_events[event_type, turn_id]

    def get_terms(self, turn_id: int) -> Json:
        """Return the parameters that were in force when the turn was assigned."""
        terms: Json = self.genesis["parameters"]
        for assigned in self.get_turn_events("turn_assigned", turn_id):
            for change in self.get_events("parameters_changed"):
                if change.position < assigned.position:
                    terms = change["parameters"]
        return terms

    def get_head_version(self, index: int) -> int:
        accepted = self.get_events("version_accepted")
        count = bisect.bisect_right(accepted, index, key=lambda event: event.index)
        return int(accepted[count - 1]["version"]) if count else 0

    def get_balance(self, account: str, index: int) -> int:
        return _get_value_at(self._balances[account], index)

    def get_book_term(self, term: str, index: int) -> int:
        """Return a field of the API's `Books` as of `index`."""
        if term == "funded":
            return -self.get_balance("external", index)
        return _get_value_at(self._books[term], index)

    def iterate_applied_requests(self) -> Iterator[tuple[int, str, Json]]:
        """Yield the ledger index, the signer and the payload of each."""
        for index, entry in enumerate(self.entries, start=1):
            signed = {compute_request_id(c): c for c in entry["commands"] if c["type"] == "signed"}
            for request_id, command in signed.items():
                if self.applied_indices.get(request_id) == index:
                    yield index, command["signer"], json.loads(command["payload"])

    def sum_applied_requests(self) -> dict[int, Counter[str]]:
        """Return, for each ledger index, the credits that its applied requests move, by type."""
        totals: dict[int, Counter[str]] = defaultdict(Counter)
        for index, _, request in self.iterate_applied_requests():
            voucher = request.get("voucher")
            source = json.loads(voucher["payload"]) if voucher else request
            totals[index][request["type"]] += source.get("amount", 0)
        return totals

    def _add_event(self, event: Event) -> None:
        self._events[event["type"]].append(event)
        turn_id = event.fields.get("challenge", event.fields).get("turn_id")
        if turn_id is not None:
            self._turn_events[event["type"], turn_id].append(event)
        if event["type"] != "transfer":
            return
        for account, sign in ((event["source"], -1), (event["destination"], 1)):
            change = sign * event["amount"]
            _append_change(self._balances[account], event.index, change)
            if account != "external":
                term = _BOOK_TERMS.get(account.partition(":")[0], "balances")
                _append_change(self._books[term], event.index, change)


def compute_request_id(signed_message: Json) -> str:
    return blake3((signed_message["signer"] + signed_message["payload"]).encode()).hexdigest()


def compute_entry_hash(entry: Json) -> str:
    fields = {name: value for name, value in entry.items() if name not in ("hash", "signed_head")}
    text = json.dumps(fields, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
    return blake3(text.encode()).hexdigest()


def _iterate_events(entries: list[Json]) -> Iterator[Event]:
    position = 0
    for index, entry in enumerate(entries, start=1):
        for fields in entry["events"]:
            position += 1
            yield Event(position, index, entry["time_ms"], fields)


def _append_change(timeline: list[tuple[int, int]], index: int, change: int) -> None:
    timeline.append((index, (timeline[-1][1] if timeline else 0) + change))


def _get_value_at(timeline: list[tuple[int, int]], index: int) -> int:
    count = bisect.bisect_right(timeline, index, key=lambda item: item[0])
    return timeline[count - 1][1] if count else 0
