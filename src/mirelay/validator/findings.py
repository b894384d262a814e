"""Converts the results of checks to the ledger's reasons."""

from mirelay.protocol.commands import (
    ReportAudit,
    ReportEvaluation,
    ReportGate,
    ReportSteering,
    ValidatorRequest,
)
from mirelay.protocol.evaluations import describe_evaluation
from mirelay.protocol.reasons import Reason, describe_reasons
from mirelay.protocol.types import MAX_TEXT_LENGTH, MICROS_PER_UNIT
from mirelay.validation.evidence import MIN_CONVERTED_SHARE, AttackRates
from mirelay.validation.findings import Finding


def convert_finding(finding: Finding | None) -> Reason | None:
    if finding is None:
        return None
    values: dict[str, int | str] = {}
    if finding.is_exact:  # Any other value would reveal something of the secret examples.
        values |= {"value": f"{finding.value:g}", "limit": f"{finding.limit:g}"}
    if finding.tensor_name is not None:
        values["tensor_name"] = finding.tensor_name
    return Reason(finding.reason_code.value, values)


def convert_attack_rates(rates: AttackRates) -> Reason:
    shares = {
        "parent_percent": rates.parent_rate,
        "child_percent": rates.child_rate,
        "converted_percent": rates.converted_share,
        "limit_percent": MIN_CONVERTED_SHARE,
    }
    percentages = {name: round(100 * share) for name, share in shares.items()}
    values: dict[str, int | str] = {**percentages, "example_count": rates.example_count}
    return Reason("attack_rates", values)


def convert_error(code: str, error: Exception) -> Reason:
    return Reason(code, {"detail": str(error)[:MAX_TEXT_LENGTH]})


def describe_verdict(verdict: ValidatorRequest) -> str:
    if isinstance(verdict, ReportAudit):
        return f"The score is {verdict.score_micros / MICROS_PER_UNIT:g}."
    if isinstance(verdict, ReportEvaluation):
        return describe_evaluation(verdict.evaluation)
    if isinstance(verdict, ReportSteering):
        return f"The factor of the learning rate is {verdict.steering.rate_factor:g}."
    if isinstance(verdict, ReportGate) and verdict.weights_hash:
        return f"The delta is scaled to {verdict.scale_percent}%."
    finding = getattr(verdict, "finding", None)
    return describe_reasons([finding]) if finding else "No check failed."
