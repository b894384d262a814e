"""Measures an accepted turn on fresh examples, to set its pay and to catch missed harm."""

import math
from dataclasses import dataclass

import numpy as np

from mirelay.validation.context import ValidationContext
from mirelay.validation.evaluator import Evaluator
from mirelay.validation.failures import CheckFailedError
from mirelay.validation.gate import EFFECT_DECIMALS
from mirelay.validation.harm import check_harm
from mirelay.validation.history import History
from mirelay.validation.slope import SlopeProbe
from mirelay.weights.model_weights import Weights

AUDIT_EXAMPLE_COUNT = 1024

_UPHILL_STANDARD_ERRORS = 4


@dataclass(frozen=True)
class AuditResult:
    effect: float
    """The rounded effect size. A low or negative value lowers pay, but overturns nothing."""
    is_harmful: bool
    """Significant evidence of harm exists, so the turn must be overturned."""
    message: str
    forward_count: int


def audit_turn(
    context: ValidationContext,
    history_at_parent: History,
    child: Weights,
    random_generator: np.random.Generator,
) -> AuditResult:
    """Audit `child`, which the gate accepted as the successor of `history_at_parent.head`."""
    evaluator = Evaluator(context.runner, random_generator)
    secret_data = context.secret_data
    effect = 0.0
    try:
        probe = SlopeProbe(evaluator, history_at_parent, child)
        slope = probe.measure_slope(secret_data, AUDIT_EXAMPLE_COUNT)
        effect = round(slope.effect, EFFECT_DECIMALS)
        check_harm(evaluator, context.calibration, secret_data, history_at_parent.head, child)
    except CheckFailedError as failure:
        return AuditResult(effect, failure.is_conclusive, str(failure), evaluator.forward_count)
    is_uphill = slope.effect * math.sqrt(slope.example_count) < -_UPHILL_STANDARD_ERRORS
    finding = "significant harm" if is_uphill else "no significant harm"
    message = (
        f"The audit found {finding}: the effect size is {effect:.2f} on "
        f"{slope.example_count} secret examples."
    )
    return AuditResult(effect, is_uphill, message, evaluator.forward_count)
