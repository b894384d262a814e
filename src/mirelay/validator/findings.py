"""Converts the results of checks to the ledger's reasons."""

from mirelay.protocol.commands import (
    ReportAudit,
    ReportEvaluation,
    ReportSteering,
    ValidatorRequest,
)
from mirelay.protocol.evaluations import describe_evaluation
from mirelay.protocol.reasons import Reason, describe_reasons
from mirelay.protocol.types import MAX_TEXT_LENGTH, MICROS_PER_UNIT
from mirelay.tasks.task import ClassifierTask, Task
from mirelay.validation.evidence import MIN_CONVERTED_SHARE, AttackRates
from mirelay.validation.findings import Finding


def convert_finding(task: Task, finding: Finding | None) -> Reason | None:
    """The reason names the class, because replicas render receipts without loading the task."""
    if finding is None:
        return None
    values: dict[str, int | str] = {}
    if finding.is_exact:  # Any other value would reveal something of the secret examples.
        values |= {"value": f"{finding.value:g}", "limit": f"{finding.limit:g}"}
    if finding.tensor_name is not None:
        values["tensor_name"] = finding.tensor_name
    if (group := finding.group) is not None:
        names = task.class_names if isinstance(task, ClassifierTask) else ()
        values["class_name"] = names[group] if 0 <= group < len(names) else int(group)
    if finding.is_near_limit:
        values |= {"is_inconclusive": 1, "is_near_limit": 1}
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
    finding = getattr(verdict, "finding", None)
    return describe_reasons([finding]) if finding else "No check failed."
