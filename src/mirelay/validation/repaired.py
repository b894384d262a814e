"""The slope rule without the checks that failed honest turns: the anchor and the public set."""

import numpy as np

from mirelay.validation.context import ValidationContext
from mirelay.validation.evaluator import Evaluator
from mirelay.validation.failures import CheckFailedError
from mirelay.validation.harm import check_harm
from mirelay.validation.history import History
from mirelay.validation.residual import compute_residual
from mirelay.validation.slope import SlopeProbe, check_parent_slope, check_span_share
from mirelay.weights.model_weights import Weights

_SCORE_EXAMPLE_COUNT = 1024


def judge_turn(
    context: ValidationContext,
    history: History,
    child: Weights,
    random_generator: np.random.Generator,
) -> tuple[float | None, int]:
    """Return the squared effect size, or None for a refusal, and the number of forward passes."""
    calibration, secret_data = context.calibration, context.secret_data
    evaluator = Evaluator(context.runner, random_generator)
    residual = compute_residual(history, child)
    probe = SlopeProbe(evaluator, history.head, residual.values)
    try:
        check_span_share(residual, calibration)
        check_harm(evaluator, calibration, secret_data, history.head, child)
        check_parent_slope(probe.iterate_slopes(secret_data), residual.norm, calibration)
    except CheckFailedError as failure:
        if failure.is_conclusive:
            return None, evaluator.forward_count
    effect = probe.measure_slope(secret_data, _SCORE_EXAMPLE_COUNT).effect
    return max(0.0, effect - _SCORE_EXAMPLE_COUNT**-0.5) ** 2, evaluator.forward_count
