"""Why an event happened. The ledger stores codes and numbers, so this wording may change freely."""

from collections.abc import Iterable

import msgspec

from mirelay.protocol.types import Message

_TEMPLATES = {
    "quotation": "{text}",
    "operator_paused": "The operator paused the network.",
    "operator_resumed": "The operator resumed the network.",
    "operator_closed": "The operator closed the network.",
    "converged": "The model appears to have converged: {inconclusive_count} of the last "
    "{verdict_count} verdicts, on turns of {account_count} accounts, were inconclusive.",
    "verdict_overdue": "The network is closed, and no verdict arrived within {timeout_ms} ms.",
    "checks_passed": "The audit passed, and the challenge window closed without an upheld "
    "challenge.",
    "gate_inconclusive": "The gate was inconclusive, so the turn counts as withdrawn.",
    "challenge_upheld": "Challenge {challenge_id} was upheld.",
    "turn_overturned": "Turn {turn_id} was overturned.",
    "parent_reverted": "Parent version {version} was reverted.",
    "rules_upgraded": "The network was upgraded during the turn.",
    "withdrawn_stopped": "The contributor stopped before submitting.",
    "withdrawn_self_check": "The holder withdrew because the turn failed her self-check.",
    "withdrawn_out_of_time": "The holder withdrew because too little time was left to train.",
    "network_fault": "A network fault overlapped the turn.",
    "no_submission": "No submission arrived within {timeout_ms} ms.",
    "no_heartbeat": "No heartbeat arrived for {timeout_ms} ms.",
    "no_verdict": "No validator gave a verdict within {timeout_ms} ms.",
    "outage": "A leader change or an outage overlapped the turn.",
    "no_polls": "A period without any polls overlapped the turn.",
    "replica_lost": "The loss of a replica overlapped the turn.",
    "fee_minimum": "The minimum fee applies.",
    "fee_held": "The fee is the price of {held_ms} ms as the holder.",
}


class Reason(Message, frozen=True, omit_defaults=True):
    """One sentence of an explanation."""

    code: str
    values: dict[str, int | str] = msgspec.field(default_factory=dict)


Reasons = tuple[Reason, ...]


def quote_text(text: str) -> Reason:
    """`text` must come from a command, which makes it stored data and not generated text."""
    return Reason("quotation", {"text": text})


def describe_reasons(reasons: Iterable[Reason]) -> str:
    return " ".join(filter(None, map(_describe_reason, reasons)))


def _describe_reason(reason: Reason) -> str:
    try:
        return _TEMPLATES[reason.code].format_map(reason.values)
    except KeyError:  # The code belongs to retired rules.
        values = "".join(f", {name}={value}" for name, value in reason.values.items())
        return f"{reason.code}{values}."
