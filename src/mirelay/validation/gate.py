"""Decides whether a submitted turn becomes the next version."""

import enum
from dataclasses import dataclass

import numpy as np

from mirelay.validation.context import ValidationContext
from mirelay.validation.evaluator import Estimate, Evaluator
from mirelay.validation.failures import CheckFailedError, ReasonCode
from mirelay.validation.harm import check_harm
from mirelay.validation.history import History
from mirelay.validation.slope import (
    SlopeProbe,
    check_public_overfit,
    check_slope,
    check_span_share,
    compute_target_effect,
)
from mirelay.validation.weight_checks import check_weights
from mirelay.weights.model_weights import Weights

# Published effects are rounded, which limits what each one reveals about the secret dataset.
EFFECT_DECIMALS = 2


class Decision(enum.StrEnum):
    ACCEPT = "accept"
    REJECT = "reject"
    """The deposit is forfeited."""
    INCONCLUSIVE = "inconclusive"
    """The evidence supports neither decision. The turn is voided and its deposit refunded."""


@dataclass(frozen=True)
class GateResult:
    decision: Decision
    reason_code: ReasonCode
    message: str
    effect: float
    """The rounded effect size of an accepted turn, and zero for any other."""
    example_count: int
    forward_count: int


def check_submission(
    context: ValidationContext,
    history: History,
    child: Weights,
    random_generator: np.random.Generator,
) -> GateResult:
    """Judge `child` as the successor of `history.head`.

    `random_generator` selects the examples, so the contributor must not be able to predict it.
    """
    evaluator = Evaluator(context.runner, random_generator, context.map_examples)
    try:
        slope = _run_checks(context, evaluator, history, child)
    except CheckFailedError as failure:
        decision = Decision.REJECT if failure.is_conclusive else Decision.INCONCLUSIVE
        reason_code, message, effect = failure.reason_code, str(failure), 0.0
    else:
        decision, reason_code = Decision.ACCEPT, ReasonCode.ACCEPTED
        effect = round(slope.effect, EFFECT_DECIMALS)
        message = (
            f"The turn improves the model: its effect size is {effect:.2f} on "
            f"{slope.example_count} secret examples."
        )
    return GateResult(
        decision, reason_code, message, effect, evaluator.example_count, evaluator.forward_count
    )


def _run_checks(
    context: ValidationContext, evaluator: Evaluator, history: History, child: Weights
) -> Estimate:
    calibration = context.calibration
    check_weights(calibration, history.head, child)
    probe = SlopeProbe(evaluator, history, child)
    check_span_share(probe, calibration)
    # Harm near the limit must not earn a refund for a turn that a later check would reject.
    undecided_harm = None
    try:
        check_harm(evaluator, calibration, context.secret_data, history.head, child)
    except CheckFailedError as failure:
        if failure.is_conclusive:
            raise
        undecided_harm = failure
    check_public_overfit(probe, context.public_data, context.secret_data)
    target_effect = compute_target_effect(calibration, history)
    slope = check_slope(probe, calibration, context.secret_data, target_effect)
    if undecided_harm is not None:
        raise undecided_harm
    return slope
