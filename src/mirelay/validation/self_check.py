"""Checks that a contributor runs before submitting, to withdraw a turn that could be rejected."""

from dataclasses import dataclass

import numpy as np

from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset
from mirelay.validation.calibration import Calibration
from mirelay.validation.evaluator import Evaluator
from mirelay.validation.failures import CheckFailedError, ReasonCode
from mirelay.validation.harm import check_harm
from mirelay.validation.history import History
from mirelay.validation.slope import SlopeProbe
from mirelay.validation.weight_checks import check_weights
from mirelay.weights.model_weights import Weights

_INITIAL_EXAMPLE_COUNT = 256
_MAX_EXAMPLE_COUNT = 2048
_PASS_STANDARD_ERRORS = 2


@dataclass(frozen=True)
class SelfCheckResult:
    should_submit: bool
    reason_code: ReasonCode
    message: str


def run_self_check(
    runner: ModelRunner,
    calibration: Calibration,
    public_data: Dataset,
    parent: Weights,
    child: Weights,
    random_generator: np.random.Generator,
) -> SelfCheckResult:
    """Check `child`, which must be the decoded weights that the validators will see."""
    evaluator = Evaluator(runner, random_generator)
    try:
        check_weights(calibration, parent, child)
        check_harm(evaluator, calibration, public_data, parent, child)
        _check_slope_at_parent(SlopeProbe(evaluator, History(parent), child), public_data)
    except CheckFailedError as failure:
        return SelfCheckResult(False, failure.reason_code, str(failure))
    return SelfCheckResult(True, ReasonCode.ACCEPTED, "The turn passes the local checks.")


def _check_slope_at_parent(probe: SlopeProbe, public_data: Dataset) -> None:
    """Catch a wrong dataset. Slopes are steeper at the parent than at the anchor."""
    for slope in probe.iterate_slopes(public_data, _INITIAL_EXAMPLE_COUNT, _MAX_EXAMPLE_COUNT):
        if slope.mean > _PASS_STANDARD_ERRORS * slope.standard_error:
            return
    raise CheckFailedError(
        ReasonCode.NO_SLOPE,
        f"The turn shows no improvement: its effect size is {slope.effect:.2f} on "
        f"{slope.example_count} public examples. Check that the dataset matches the task.",
    )
