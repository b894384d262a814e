"""Tests that the new part of a delta points downhill at the anchor.

The head of the chain is noisy, so removing its noise lowers the loss without any data. The anchor
has little of that noise, and the residual has no component along recent versions.
"""

import dataclasses
import math
import statistics
from collections.abc import Iterator

import numpy as np

from mirelay.tasks.task import Dataset
from mirelay.validation.calibration import Calibration
from mirelay.validation.evaluator import Estimate, Evaluator
from mirelay.validation.failures import CheckFailedError, ReasonCode
from mirelay.validation.history import ANCHOR_LENGTH, History
from mirelay.validation.weight_checks import compute_delta_norm, compute_norm
from mirelay.weights.model_weights import Weights

# The weakest honest turns, with skewed labels and a third of the steps, reach about this share of
# the median effect (journal/gate.md).
_TARGET_EFFECT_SHARE = 0.2

# At this target, rejection needs an estimate 2.7 standard errors below zero. Once the model
# has converged, weak turns therefore end as inconclusive and keep their deposits.
MIN_TARGET_EFFECT = 0.015

_ACCEPT_STANDARD_ERRORS = 3.0

# By Wald's bound, a turn with the target effect is rejected with probability below exp(-7) = 0.1%.
_REJECT_LOG_RATIO = -7.0
_MAX_TARGET_FACTOR = 10.0
_INITIAL_EXAMPLE_COUNT = 256
_MAX_EXAMPLE_COUNT = 16384

_OVERFIT_INITIAL_EXAMPLE_COUNT = 128
_OVERFIT_MAX_EXAMPLE_COUNT = 2048
_OVERFIT_PASS_GAP = 0.1
_OVERFIT_FAIL_STANDARD_ERRORS = 4.5

_LOGIT_SCALES = tuple(np.geomspace(0.5, 2, 25).tolist())


class SlopeProbe:
    """A finite difference of the loss along the residual of `child`, centered on the anchor."""

    def __init__(self, evaluator: Evaluator, history: History, child: Weights) -> None:
        self._evaluator = evaluator
        residual = history.compute_residual(child)
        delta_norm = compute_delta_norm(history.head, child)
        self.residual_norm = compute_norm(residual)
        self.span_share = 1 - (self.residual_norm / delta_norm) ** 2 if delta_norm else 1.0
        """The share of the delta's squared norm that the history explains."""
        anchor = history.compute_anchor()
        # Accepting the turn moves a full anchor by this step.
        step = residual / np.float32(ANCHOR_LENGTH)
        self._models = (
            dataclasses.replace(anchor, parameters=anchor.parameters - step),
            dataclasses.replace(anchor, parameters=anchor.parameters + step),
        )

    def measure_slope(self, dataset: Dataset, example_count: int) -> Estimate:
        """Return the slope on a fixed number of examples. Positive values point downhill."""
        return self._evaluator.compute_estimate(self._models, dataset, example_count, _LOGIT_SCALES)

    def iterate_slopes(
        self, dataset: Dataset, initial_count: int, max_count: int
    ) -> Iterator[Estimate]:
        indices = self._evaluator.draw_indices(dataset, max_count)
        return self._evaluator.iterate_estimates(
            self._models, dataset, indices, initial_count=initial_count, logit_scales=_LOGIT_SCALES
        )


def compute_target_effect(calibration: Calibration, history: History) -> float:
    """Return the smallest effect size that is expected of an honest turn.

    Whoever holds the recent turns controls their median, so the calibration bounds the result.
    """
    median_effect = statistics.median((calibration.reference_effect, *history.effects))
    return calibration.target_effect_range.clip_value(_TARGET_EFFECT_SHARE * median_effect)


def check_span_share(probe: SlopeProbe, calibration: Calibration) -> None:
    if probe.span_share > calibration.max_span_share:
        raise CheckFailedError(
            ReasonCode.EXPLAINED_BY_HISTORY,
            f"A combination of recent public versions explains {probe.span_share:.0%} of the "
            f"delta; the limit is {calibration.max_span_share:.0%}.",
        )


def check_public_overfit(probe: SlopeProbe, public_data: Dataset, secret_data: Dataset) -> None:
    """Raise CheckFailedError if the slope is significantly steeper on the public examples."""
    public_slopes, secret_slopes = (
        probe.iterate_slopes(dataset, _OVERFIT_INITIAL_EXAMPLE_COUNT, _OVERFIT_MAX_EXAMPLE_COUNT)
        for dataset in (public_data, secret_data)
    )
    for public, secret in zip(public_slopes, secret_slopes, strict=False):
        gap = public.effect - secret.effect
        if gap < _OVERFIT_PASS_GAP:
            return
        standard_error = math.sqrt(1 / public.example_count + 1 / secret.example_count)
        if gap > _OVERFIT_FAIL_STANDARD_ERRORS * standard_error:
            raise CheckFailedError(
                ReasonCode.PUBLIC_OVERFIT,
                f"The turn was fitted to the public dataset: its effect size is "
                f"{public.effect:.2f} on {public.example_count} public examples and "
                f"{secret.effect:.2f} on {secret.example_count} secret examples.",
            )


def check_slope(
    probe: SlopeProbe, calibration: Calibration, secret_data: Dataset, target_effect: float
) -> Estimate:
    """Sample until the slope is significantly positive, or significantly below the target."""
    deviation_floor = calibration.min_sensitivity * probe.residual_norm
    for slope in probe.iterate_slopes(secret_data, _INITIAL_EXAMPLE_COUNT, _MAX_EXAMPLE_COUNT):
        # A random direction can have a small positive effect by chance, but it barely moves the
        # outputs. The floor raises its target until it needs the mean slope of a trained delta.
        floor_ratio = deviation_floor / slope.deviation if slope.deviation else math.inf
        target = target_effect * min(max(floor_ratio, 1.0), _MAX_TARGET_FACTOR)
        log_ratio = slope.example_count * target * (slope.effect - target / 2)
        is_conclusive = log_ratio <= _REJECT_LOG_RATIO
        if is_conclusive:
            break
        if slope.effect >= target and slope.mean > _ACCEPT_STANDARD_ERRORS * slope.standard_error:
            return slope
    finding = "does not improve" if is_conclusive else "cannot be shown to improve"
    raise CheckFailedError(
        ReasonCode.NO_SLOPE,
        f"The turn {finding} the model: its effect size is {slope.effect:.2f} on "
        f"{slope.example_count} secret examples; at least {target:.2f} is expected.",
        is_conclusive=is_conclusive,
    )
