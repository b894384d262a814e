"""Promise 2 for overlapped turns: one submission at a time, on the head that its author signed."""

from collections.abc import Iterator

from mirelay.simulation.checker.ledger_view import LedgerView
from mirelay.simulation.history import History

_OVERTURNS = {"overturned": "closed", "turn_deferred": "undone"}
# By state, and then by the type of an event or the outcome of a `turn_closed`.
_TRANSITIONS: dict[str, dict[str, str]] = {
    "unassigned": {"turn_assigned": "training"},
    "training": {
        "role_changed": "submitting",
        "turn_deferred": "deferred",
        "abandoned": "closed",
        "voided": "closed",
    },
    "submitting": {"turn_submitted": "submitted"},
    "submitted": {
        "version_accepted": "accepted",
        "turn_refused": "refused",
        "rejected": "closed",
        "voided": "closed",
    },
    "refused": {"turn_deferred": "deferred", "abandoned": "closed", "voided": "closed"},
    "deferred": {"abandoned": "closed", "voided": "closed"},
    "accepted": {"turn_audited": "audited", **_OVERTURNS, "voided": "closed"},
    "audited": {"paid": "closed", **_OVERTURNS, "voided": "closed"},
    "undone": {"voided": "closed"},
    "closed": {},
}
_EVENT_TYPES = (
    "turn_assigned",
    "role_changed",
    "turn_submitted",
    "version_accepted",
    "turn_refused",
    "turn_deferred",
    "turn_audited",
    "turn_closed",
)
_PENDING_STATES = ("training", "submitting", "submitted")


def check_transitions(ledger: LedgerView, history: History) -> Iterator[str]:
    """Also limits the members, and the submissions that await the gate."""
    states: dict[int, str] = {}
    pending_ids: set[int] = set()
    for event in ledger.merge_events(*_EVENT_TYPES):
        if (turn_id := event["turn_id"]) is None:
            continue
        state, trigger = (
            states.get(turn_id, "unassigned"),
            event.fields.get("outcome", event["type"]),
        )
        if trigger not in _TRANSITIONS[state]:
            yield f"turn {turn_id} is {state}, so {trigger} cannot follow at index {event.index}"
        states[turn_id] = _TRANSITIONS[state].get(trigger, state)
        pending_ids = {item for item in (*pending_ids, turn_id) if states[item] in _PENDING_STATES}
        submitted_ids = sorted(item for item in pending_ids if states[item] == "submitted")
        if len(submitted_ids) > 1:
            yield f"turns {submitted_ids} await the gate at the same time"
        if trigger == "turn_assigned":
            depth = ledger.get_terms(turn_id)["pipeline_depth"]
            if len(pending_ids) > (1 if depth == 1 else 8 * depth):
                yield f"turns {sorted(pending_ids)} are pending with pipeline_depth={depth}"


def check_signed_parents(ledger: LedgerView, history: History) -> Iterator[str]:
    signed_parents = {
        (index, signer, request["turn_id"]): (request["parent_version"], request["parent_hash"])
        for index, signer, request in ledger.iterate_applied_requests()
        if request["type"] == "submit_turn"
    }
    account_ids = {
        item["turn_id"]: item["account_id"] for item in ledger.get_events("turn_assigned")
    }
    head = (0, ledger.genesis["weights_hash"])
    for event in ledger.merge_events("version_accepted", "role_changed", "turn_submitted"):
        turn_id = event["turn_id"]
        if event["type"] == "version_accepted":
            head = (event["version"], event["weights_hash"])
        elif event["type"] == "turn_submitted":
            parent = signed_parents.get((event.index, account_ids.get(turn_id, ""), turn_id))
            if parent != head:
                yield f"turn {turn_id} signed the parent {parent}, and the head was {head}"
        elif (version := event["parent_version"]) != head[0]:
            yield f"turn {turn_id} got parent_version={version}, and the head was {head}"
