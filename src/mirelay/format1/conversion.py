"""Presents a format 1 entry with the fields of format 2. No hash covers the result.

A standby appears as a successor, and a superseded turn as a voided one.
"""

import json

from mirelay.format1.state import Json

_TYPES_WITH_REASONS = (
    "expire_turn",
    "void_turn",
    "pause_changed",
    "version_accepted",
    "challenge_closed",
    "turn_closed",
)


def convert_body(body: bytes) -> bytes:
    entry = json.loads(body)
    try:
        for name in ("commands", "events"):
            entry[name] = [result for item in entry[name] for result in _convert_item(item)]
    except (LookupError, TypeError) as error:
        raise ValueError(f"An entry of format 1 is malformed: {error!r}") from error
    return json.dumps({**entry, "rules_version": 1}).encode()


def _convert_item(item: Json) -> list[Json]:
    if item["type"] in _TYPES_WITH_REASONS:
        item["reasons"] = [{"code": "quotation", "values": {"text": item.pop("explanation")}}]
    match item:
        case {"type": "command_refused"}:
            del item["message"]
        case {"genesis": {"parameters": parameters}} | {"parameters": parameters}:
            parameters["pipeline_depth"] = 1
        case {"type": "turn_closed", "outcome": "superseded"}:
            item["outcome"] = "voided"
        case {"type": "turn_assigned", "is_standby": False}:
            return [item, _create_promotion(item)]
        case {"type": "role_changed", "role": "holder"}:
            return [_create_promotion(item)]
        case {"type": "role_changed" | "result_committed" | "resolve_commitment"}:
            return []
    return [item]


def _create_promotion(event: Json) -> Json:
    return {
        "type": "role_changed",
        "turn_id": event["turn_id"],
        "role": "holder",
        "parent_version": None,
        "due_ms": event["deadline_ms"],
        "deadline_ms": event["deadline_ms"],
    }
