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
    "withdrawn_stopped": "The holder stopped before submitting.",
    "withdrawn_self_check": "The holder withdrew because the turn failed her self-check.",
    "withdrawn_out_of_time": "The holder withdrew because too little time was left to train.",
    "network_fault": "A network fault overlapped the turn.",
    "no_submission": "No submission arrived within {timeout_ms} ms.",
    "no_commitment": "No commitment arrived within {timeout_ms} ms.",
    "no_heartbeat": "No heartbeat arrived for {timeout_ms} ms.",
    "no_verdict": "No validator gave a verdict within {timeout_ms} ms.",
    "outage": "A leader change or an outage overlapped the turn.",
    "no_polls": "A period without any polls overlapped the turn.",
    "replica_lost": "The loss of a replica overlapped the turn.",
    "superseded": "Another turn became version {version}.",
    "spot_check_not_drawn": "No spot check was drawn.",
    "spot_check_failed": "The spot check failed.",
    "spot_check_passed": "The spot check found no fault.",
    "fee_expiry": "The fee is the price of one turn.",
    "fee_overtime": "The fee is the price of one turn plus {overtime_ms} ms of overtime.",
    "fee_reduced": "The reduced fee applies.",
    "fee_disrupted": "The fee is reduced because of a network fault.",
    "fee_after_failure": "The fee is the price of the chain time used, because the account's "
    "previous turn {turn_id} was {outcome}.",
    "fee_first_turn": "The fee is the price of the chain time used, because the account has no "
    "accepted turn.",
    "fee_quota_used": "The fee is the price of the chain time used, because the account has no "
    "accepted turn, and {discounted_count} of the network's last {turn_count} turns had the "
    "reduced fee.",
    "fee_standby": "The reduced fee applies to a standby.",
    "fee_missed_spot_check": "The fee is that of a missed spot check.",
    "fee_waived": "No fee applies, because the turn was superseded after {standby_ms} ms.",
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
