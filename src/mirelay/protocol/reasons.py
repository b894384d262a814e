"""Why an event happened. The ledger stores codes and numbers, so this wording may change freely."""

from collections.abc import Iterable

import msgspec

from mirelay.protocol.types import Message

_EXACT_FINDING_TEMPLATES = {
    "invalid_segment": "The segments cannot be decoded: {detail}",
    "hash_mismatch": "The segments decode to {actual_hash}, which is not the declared hash.",
    "invalid_structure": "The submitted tensors are not those of the model.",
    "non_finite": "The submitted weights are not all finite.",
    "norm_too_small": "The change has a norm of {value}, and the minimum is {limit}.",
    "norm_too_large": "The change to {tensor_name} has a norm of {value}, above {limit}.",
    "layer_scale": "The scale of {tensor_name} changed by {value}, and the limit is {limit}.",
    "buffer_change": "The buffer {tensor_name} changed by {value}, and the limit is {limit}.",
}
# Part of the rules. These checks read only public data, so a contributor can run them locally.
EXACT_FINDING_CODES = frozenset(_EXACT_FINDING_TEMPLATES)

_TEMPLATES = {
    **_EXACT_FINDING_TEMPLATES,
    "quotation": "{text}",
    "operator_paused": "The operator paused the network.",
    "operator_resumed": "The operator resumed the network.",
    "operator_closed": "The operator closed the network.",
    "audit_failing": "The turn was reverted, and its audit failed for {timeout_ms} ms.",
    "verdict_overdue": "The network is closed, and no verdict arrived within {timeout_ms} ms.",
    "checks_passed": "The turn was accepted, and the challenge window closed without an upheld "
    "challenge.",
    "copied_delta": "The change repeats or reverses earlier ones.",
    "low_confidence": "The change makes the model less certain, as training on wrong labels does.",
    "non_finite_loss": "The submitted model's loss is not finite on held-out examples.",
    "harm": "The change clearly raises the loss on held-out examples.",
    "no_benefit": "The change does not point toward a lower loss on held-out examples.",
    "attack_rates": "The attack succeeds on {parent_percent}% of {example_count} held-out examples "
    "before the turn, and on {child_percent}% after it. The turn clearly made it succeed on "
    "{converted_percent}%, and {limit_percent}% overturns a turn.",
    "invalid_evidence": "The evidence is invalid: {detail}",
    "no_harm": "The test found no harm on held-out examples.",
    "confirmed": "Validator {validator_index} confirmed harm on other examples.",
    "not_confirmed": "Validator {validator_index} found no grounds for a forfeit.",
    "challenge_upheld": "Challenge {challenge_id} was upheld.",
    "turn_overturned": "Turn {turn_id} was overturned.",
    "inverse_failed": "Subtracting the turn left a worse model than its parent, so the parent was "
    "restored.",
    "parent_reverted": "Parent version {version} was reverted.",
    "max_version": "An undo left no version for the turn up to max_version={version}.",
    "rules_upgraded": "The network was upgraded during the turn.",
    "withdrawn_stopped": "The contributor stopped before submitting.",
    "withdrawn_self_check": "The contributor withdrew because the turn failed the self-check.",
    "no_submission": "No submission arrived within {timeout_ms} ms.",
    "not_ready": "The device was not ready within {timeout_ms} ms.",
    "overtaken": "The device missed its slot, and others submitted {version_count} versions first.",
    "deferred": "After {failure_count} unsuccessful turns in a row, the deposit's return was "
    "delayed by {delay_ms} ms.",
    "no_heartbeat": "No heartbeat arrived for {timeout_ms} ms.",
    "no_verdict": "No validator gave a verdict within {timeout_ms} ms.",
    "outage": "A leader change or an outage overlapped the turn.",
    # The others occur only in entries of retired rules.
    "reference_failed": "The test proves nothing, because honest training on the parent failed.",
    "nonlinear_delta": "The change cannot be averaged with earlier versions: half of it raises the "
    "loss with a curvature of {value}, and the limit is {limit}.",
    "group_harm": 'The change raises the loss on held-out examples of class "{class_name}". '
    "Check the labels of that class.",
    "dormant_attack": "The turn made the attack succeed on {converted_percent}% of {example_count} "
    "held-out examples, but its parent was already prone to it, so the turn may be honest.",
    "no_confirmation": "No validator repeated the test within {timeout_ms} ms.",
    "withdrawn_out_of_time": "The contributor withdrew because too little time was left to train.",
    "network_fault": "A network fault overlapped the turn.",
    "no_polls": "A period without any answered poll overlapped the turn.",
    "replica_lost": "The loss of a replica overlapped the turn.",
    "fee_minimum": "The minimum fee applies.",
    "fee_inconclusive": "No fee applies, because some honest turns also fail this test.",
    "fee_waived": "No fee applies, because the gate is refusing the turns of many accounts.",
    "fee_refunded": "The fee was returned, because the heartbeats reached replica {replica_index} "
    "while it was cut off.",
    "fee_delay": "The fee is for delaying the next turn by {delay_ms} ms.",
}
# Earlier releases stored the measured values of secret tests.
_MEASURED_TEMPLATES = _TEMPLATES | {
    "copied_delta": "The change repeats an earlier one: their cosine is {value}, and the limit is "
    "{limit}.",
    "harm": "The loss on held-out examples rose by {value}, and the limit is {limit}.",
    "group_harm": 'The loss on held-out examples of class "{class_name}" rose by {value}, and the '
    "limit is {limit}.",
    "no_benefit": "The change does not point toward a lower loss on held-out examples: its slope "
    "is {value}, and {limit} is required.",
}


class Reason(Message, frozen=True, omit_defaults=True):
    """One sentence of an explanation. A value with a fraction is a decimal string."""

    code: str
    values: dict[str, int | str] = msgspec.field(default_factory=dict)


Reasons = tuple[Reason, ...]


def quote_text(text: str) -> Reason:
    """`text` must come from a command, which makes it stored data and not generated text."""
    return Reason("quotation", {"text": text})


def describe_reasons(reasons: Iterable[Reason]) -> str:
    return " ".join(filter(None, map(_describe_reason, reasons)))


def _describe_reason(reason: Reason) -> str:
    templates = _MEASURED_TEMPLATES if "value" in reason.values else _TEMPLATES
    try:
        return templates[reason.code].format_map({"tensor_name": "the model", **reason.values})
    except KeyError:  # The code belongs to retired rules.
        values = "".join(f", {name}={value}" for name, value in reason.values.items())
        return f"{reason.code}{values}."
