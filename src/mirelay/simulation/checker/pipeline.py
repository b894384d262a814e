"""Promise 2 for overlapped turns: one holder at a time, by seniority, on the head."""

from collections.abc import Iterator

from mirelay.simulation.checker.ledger_view import LedgerView
from mirelay.simulation.history import History

_EXIT_TYPES = ("version_accepted", "turn_refused", "turn_closed")
_EVENT_TYPES = ("turn_assigned", "role_changed", "turn_submitted", *_EXIT_TYPES)


def check_roles(ledger: LedgerView, history: History) -> Iterator[str]:
    pending_ids: list[int] = []
    holder_id, head_version = None, 0
    for event in ledger.merge_events(*_EVENT_TYPES):
        turn_id = event["turn_id"]
        if event["type"] == "turn_assigned":
            pending_ids.append(turn_id)
            depth = ledger.get_terms(turn_id)["pipeline_depth"]
            if len(pending_ids) > (1 if depth == 1 else depth + 1):
                yield f"turns {pending_ids} are pending with pipeline_depth={depth}"
        elif event["type"] == "role_changed":
            if event["role"] != "holder" or pending_ids[:1] != [turn_id] or holder_id == turn_id:
                yield f"turn {turn_id} got the role {event['role']} among the turns {pending_ids}"
            if event["parent_version"] != head_version:
                yield (
                    f"turn {turn_id} was promoted with parent_version={event['parent_version']}, "
                    f"and the head was version {head_version}"
                )
            holder_id = turn_id
        elif event["type"] == "turn_submitted":
            if turn_id != holder_id:
                yield f"turn {turn_id} submitted in the role successor"
        else:
            pending_ids = [item for item in pending_ids if item != turn_id]
            head_version = event.fields.get("version", head_version)
