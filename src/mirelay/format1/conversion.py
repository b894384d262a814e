"""Presents a format 1 entry with the fields of format 2. No hash covers the result."""

import json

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
        for item in entry["commands"] + entry["events"]:
            if item["type"] in _TYPES_WITH_REASONS:
                item["reasons"] = [
                    {"code": "quotation", "values": {"text": item.pop("explanation")}}
                ]
            elif item["type"] == "command_refused":
                del item["message"]
    except (LookupError, TypeError) as error:
        raise ValueError(f"An entry of format 1 is malformed: {error!r}") from error
    return json.dumps({**entry, "rules_version": 1}).encode()
