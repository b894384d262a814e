"""Promise 2 for inverses, and the removal of every overturned turn from the model."""

from collections.abc import Iterator

from mirelay.simulation.checker.ledger_view import LedgerView
from mirelay.simulation.history import History

MAX_OVERTAKING_COUNT = 64  # Of the submissions during one undo.


def check_inverses(ledger: LedgerView, history: History) -> Iterator[str]:
    """An inverse is what a validator signed, on the parent that it signed."""
    reports = [
        (index, item["parent_version"], item["parent_hash"], item["weights_hash"], item["segments"])
        for index, _, item in ledger.iterate_applied_requests()
        if item["type"] == "report_undo"
    ]
    for event in ledger.get_events("version_accepted"):
        if inverse := event.fields.get("inverse"):
            parent = event["parent_version"], ledger.weights_hashes.get(event["parent_version"])
            if (event.index, *parent, event["weights_hash"], inverse["segments"]) not in reports:
                yield f"no report on the parent {parent} has the inverse {event['version']}"


def check_undone_turns(ledger: LedgerView, history: History) -> Iterator[str]:
    """No delta is subtracted twice, and an overturned one remains for few submissions."""
    versions: dict[int, int] = {}  # Of the head's turns, by turn id.
    inverses: list[tuple[int, int, int]] = []  # Of the head: version, inverted version, percent.
    overturned_ids: set[int] = set()
    min_percents: dict[int, int] = {}  # By version, for its latest undo.
    due_versions: dict[int, int] = {}  # The submissions since each due undo was requested.
    event_types = "version_accepted", "turn_closed", "turn_submitted", "undo_requested"
    for event in ledger.merge_events(*event_types, "challenge_closed", "undo_cancelled"):
        turn_id = event.fields.get("turn_id")
        if event["type"] == "undo_requested":
            min_percents[event["undo"]["version"]] = 100 * event["undo"]["is_whole"]
            due_versions.setdefault(event["undo"]["version"], 0)
        elif event["type"] == "undo_cancelled":
            due_versions.pop(event["version"], None)
        elif event["type"] == "turn_closed":
            overturned_ids |= {event["turn_id"]} if event["outcome"] == "overturned" else set()
        elif event["type"] == "challenge_closed":
            overturned_ids |= {event["turn_id"]} if event["is_upheld"] else set()
        elif event["type"] == "turn_submitted":
            remaining = {versions[item] for item in overturned_ids if item in versions}
            if remaining := remaining.difference(due_versions, (item[1] for item in inverses)):
                yield f"turn {turn_id} submitted on the overturned versions {sorted(remaining)}"
            for version in due_versions:
                due_versions[version] += 1
                if due_versions[version] == MAX_OVERTAKING_COUNT + 1:
                    yield f"over {MAX_OVERTAKING_COUNT} turns overtook the undo of {version}"
        elif turn_id is not None:
            versions[turn_id] = event["version"]
        elif inverse := event.fields.get("inverse"):
            inverses.append((event["version"], version := inverse["version"], inverse["percent"]))
            due_versions.pop(version, None)
            percent = sum(item[2] for item in inverses if item[1] == version)
            if percent > 100 or version not in versions.values():
                yield f"version {event['version']} subtracts more of {version} than its parent has"
            if percent < min_percents.get(version, 0):
                yield f"version {event['version']} leaves {100 - percent}% of a whole undo"
        else:
            restored = event["restored_version"]
            versions = {key: version for key, version in versions.items() if version <= restored}
            due_versions = {key: count for key, count in due_versions.items() if key <= restored}
            inverses = [item for item in inverses if item[0] <= restored]
