"""Derives limits from reference turns, and runs the secret tests (journal/bounded-gate.md)."""

import math
import statistics
from collections.abc import Callable
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.recipe_chain.library.copy_history import Similarity
from benchmarks.recipe_chain.library.metric import Metric
from benchmarks.recipe_chain.library.public_checks import PublicLimits, measure_delta
from benchmarks.recipe_chain.library.secret_gradient import (
    compute_mean_gradient,
    fit_calibrated_loss,
)
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, Indices
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.outputs import OutputRecorder
from mirelay.weights.model_weights import Weights

_REFERENCE_TURN_COUNT, _REFERENCE_EXAMPLE_COUNT, _REFERENCE_BATCH_COUNT = 4, 128, 2
_FORWARD_EXAMPLE_COUNT = 32
_MAX_GRADIENT_EXAMPLE_COUNT = 4096
_UNCALIBRATED_MARGIN = 2.0  # A skewed collection shifts the class biases, and so that slope.
_FULL_SCORE_NORM_RATIO = 0.25  # That of a collection with nearly one class.
_UNIT_SCORE_SLOPE = 32.0


class GateSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Ratios are relative to the reference turns."""

    min_norm_ratio: float = 0.001
    max_norm_ratio: float = 1.5
    max_confidence_deviation: float = 15.0
    max_cosine: float = 0.7
    min_slope: float = -1.0
    slope_per_squared_norm: float = 0.6
    """Raises `min_slope` for a large delta, because its harm grows with the squared norm."""
    max_curvature_ratio: float = 8.0


class SecretMeasurement(NamedTuple):
    """Never published, because each value reveals something of the secret examples."""

    norm_ratio: float
    slope: float
    calibrated_slope: float
    """Both slopes are first-order decreases of the secret loss, in standard errors."""
    curvature_ratio: float
    max_cosine: float
    repeated_slope: float


class SecretGate:
    """Valid for about 16 versions after `head`, at any learning rate."""

    def __init__(
        self,
        runner: ModelRunner,
        secret_data: Dataset,
        metric: Metric,
        settings: GateSettings,
        *,
        head: Weights,
        anchor: Weights,
        train_child: Callable[[Indices], Weights],
        random_generator: np.random.Generator,
    ) -> None:
        """`anchor` is the mean of recent versions. `train_child` runs an honest turn on `head`."""
        self._secret_data, self._settings = secret_data, settings
        self._random_generator = random_generator
        self._recorder = OutputRecorder(runner, random_generator)
        indices = random_generator.permutation(len(secret_data))[:_MAX_GRADIENT_EXAMPLE_COUNT]
        trained, held_out = np.split(indices, [_REFERENCE_TURN_COUNT * _REFERENCE_EXAMPLE_COUNT])
        if len(held_out) < len(trained):
            raise CalibrationError(
                f"secret_data has {len(indices)} examples, expected at least 1024"
            )
        self._batches = np.array_split(held_out, len(held_out) // _FORWARD_EXAMPLE_COUNT)
        rows = []
        for turn_indices in np.split(trained, _REFERENCE_TURN_COUNT):
            delta = measure_delta(metric, head, child := train_child(turn_indices))
            changes = self._compare_outputs(head, child, _REFERENCE_BATCH_COUNT)
            rows.append((delta.norm, delta.confidence, *changes))
        self._norm, self._confidence, variance, self._curvature = map(
            statistics.fmean, zip(*rows, strict=True)
        )
        if not 0 < self._norm * variance * self._curvature < math.inf:
            raise CalibrationError(
                f"the reference turns have norm={self._norm:g} and curvature={self._curvature:g}; "
                "expected positive finite values"
            )
        self._standard_error = math.sqrt(variance / len(indices)) / self._norm
        self._gradients = [
            compute_mean_gradient(runner, anchor, secret_data, indices, compute_losses)
            for compute_losses in (
                runner.task.compute_losses,
                fit_calibrated_loss(runner, anchor, secret_data, indices),
            )
        ]

    def get_public_limits(self, rate_ratio: float) -> PublicLimits:
        """`rate_ratio` is the turn's learning rate over that of the reference turns."""
        settings = self._settings
        return PublicLimits(
            min_norm=settings.min_norm_ratio * rate_ratio * self._norm,
            max_norm=settings.max_norm_ratio * rate_ratio * self._norm,
            min_confidence=min(self._confidence, 0) - settings.max_confidence_deviation,
            max_cosine=settings.max_cosine,
        )

    def measure_child(
        self,
        parent: Weights,
        child: Weights,
        norm: float,
        similarity: Similarity,
        rate_ratio: float,
    ) -> SecretMeasurement:
        """`child` has passed the public checks."""
        delta, error = parent.parameters - child.parameters, norm * self._standard_error
        slope, calibrated_slope = (float(item @ delta) / error for item in self._gradients)
        return SecretMeasurement(
            norm_ratio=norm / (rate_ratio * self._norm),
            slope=slope,
            calibrated_slope=calibrated_slope,
            curvature_ratio=self._compare_outputs(parent, child, 1)[1]
            / (rate_ratio**2 * self._curvature),
            max_cosine=similarity.max_cosine,
            repeated_slope=similarity.repeated_slope,
        )

    def _compare_outputs(
        self, parent: Weights, child: Weights, batch_count: int
    ) -> tuple[float, float]:
        """Return the mean squared slope of an example's loss along the delta, and its curvature."""
        keys = self._random_generator.choice(
            len(self._batches), batch_count, replace=False
        ).tolist()
        before, after = (
            self._recorder.record_outputs(
                weights, [(key, self._secret_data.load_batch(self._batches[key])) for key in keys]
            )
            for weights in (parent, child)
        )
        squared_slopes, curvatures = [], []
        for old, new in zip(before.values(), after.values(), strict=True):
            if (old.is_finite & ~new.is_finite).any():
                return math.inf, math.inf
            changes = new.values - old.values
            squared_slopes.append(np.square((changes * old.gradients).sum(axis=1)).mean())
            curvatures.append((changes * (new.gradients - old.gradients)).sum(axis=1).mean())
        return statistics.fmean(squared_slopes), statistics.fmean(curvatures)


def find_refusal(settings: GateSettings, measurement: SecretMeasurement) -> str | None:
    """Return a reason code. A refusal costs the contributor nothing."""
    if not measurement.max_cosine <= settings.max_cosine:  # NaN fails each test.
        return "copied_delta"
    if not measurement.curvature_ratio <= settings.max_curvature_ratio:
        return "harm"
    slopes = measurement.slope + _UNCALIBRATED_MARGIN, measurement.calibrated_slope
    min_slope = settings.min_slope + settings.slope_per_squared_norm * measurement.norm_ratio**2
    if not all(slope >= min_slope for slope in slopes):
        return "no_benefit"
    return None


def compute_score(measurement: SecretMeasurement) -> float:
    """Return the input of the ledger's `compute_reward`. Scaling a delta up does not raise it."""
    new_slope = measurement.calibrated_slope - max(measurement.repeated_slope, 0)
    size_factor = min(measurement.norm_ratio / _FULL_SCORE_NORM_RATIO, 1)
    return max(new_slope, 0) * size_factor / _UNIT_SCORE_SLOPE
