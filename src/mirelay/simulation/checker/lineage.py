"""Promise 2: the versions form one chain, in one hash-linked ledger."""

from collections.abc import Iterator

from mirelay.simulation.checker.ledger_view import LedgerView, compute_entry_hash
from mirelay.simulation.history import History


def check_hash_chain(ledger: LedgerView, history: History) -> Iterator[str]:
    previous_hash = "0" * 64
    for index, entry in enumerate(ledger.entries, start=1):
        if (entry["index"], entry["previous_hash"]) != (index, previous_hash):
            yield f"the entry on line {index} does not follow the entry before it"
        if entry["hash"] != compute_entry_hash(entry):
            yield f"the hash of the entry on line {index} does not match its content"
        previous_hash = entry["hash"]


def check_single_child(ledger: LedgerView, history: History) -> Iterator[str]:
    for parent, accepted in enumerate(ledger.get_events("version_accepted")):
        if (accepted["version"], accepted["parent_version"]) != (parent + 1, parent):
            yield (
                f"index {accepted.index} accepts version {accepted['version']} as a child of "
                f"{accepted['parent_version']}, but the head was version {parent}"
            )


def check_fencing(ledger: LedgerView, history: History) -> Iterator[str]:
    """A version is the one submission of a turn that is open and submitted on its parent.

    A scaled version has the scale and the hash that a validator signed for that turn.
    """
    scaled_hashes = {
        (index, item["turn_id"], item["scale_percent"]): item.get("weights_hash")
        for index, _, item in ledger.iterate_applied_requests()
        if item["type"] == "report_gate" and item.get("scale_percent", 100) < 100
    }
    scales = {(index, turn_id): percent for index, turn_id, percent in scaled_hashes}
    for accepted in ledger.get_events("version_accepted"):
        turn_id = accepted["turn_id"]
        if turn_id is None:
            continue
        label = f"version {accepted['version']} comes from turn {turn_id}"
        parents = [e["parent_version"] for e in ledger.get_turn_events("role_changed", turn_id)]
        if parents != [accepted["parent_version"]]:
            yield f"{label}, which submitted on parents {parents}"
        hashes = [e["weights_hash"] for e in ledger.get_turn_events("turn_submitted", turn_id)]
        percent = accepted.fields.get("scale_percent")
        if percent != (signed_percent := scales.get((accepted.index, turn_id))):
            yield f"{label}, with scale_percent={percent}, but a validator signed {signed_percent}"
        elif percent is not None:
            hashes = [scaled_hashes[accepted.index, turn_id, percent]] * len(hashes)
        if hashes != [accepted["weights_hash"]]:
            yield f"{label}, which submitted the hashes {hashes}"
        closings = ledger.get_turn_events("turn_closed", turn_id)
        if any(closed.position < accepted.position for closed in closings):
            yield f"{label}, which was already closed"
