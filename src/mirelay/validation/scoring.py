"""Scores a turn by the slope of the secret loss along the new part of its delta.

journal/pay-score.md compares the alternatives.
"""

import math
from typing import NamedTuple

import numpy as np

from mirelay.protocol.pay import LEVEL_MICROS, LEVELS_PER_STANDARD_ERROR, MAX_LEVEL
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset
from mirelay.validation.delta_history import DeltaHistory, Sketch
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.secret_gradient import SecretGradient
from mirelay.weights.model_weights import Weights

_FORWARD_EXAMPLE_COUNT = 128
_RIDGE = 0.001  # Added to the Gram matrix of unit deltas, which may be linearly dependent.
_MAX_COSINE = 0.85
_MIN_DEVIATION_SHARE = 0.7  # Of the reference turn's. A smaller delta scores proportionally less.
_PARENT_STANDARD_ERRORS = 1.5
_MIN_SLOPE = 0.1  # In standard errors. A delta that hardly changes the outputs stays below it.


class Measurement(NamedTuple):
    """Never published. Slopes are first-order decreases of the mean secret loss."""

    sketch: Sketch
    cosine: float
    """With an earlier delta, or with the span of the recent and the undone ones."""
    slope: float
    repeated_slope: float
    """Along the projection of the delta on that span."""
    projection_error: float
    parent_slope: float
    deviation: float
    """Of one example's slope."""
    reference_deviation: float
    example_count: int

    def compute_score_micros(self) -> int:
        """Return the slope in standard errors, rounded up to a level."""
        deviation = max(self.deviation, _MIN_DEVIATION_SHARE * self.reference_deviation)
        error = math.hypot(deviation / math.sqrt(self.example_count), self.projection_error)
        # The gradient predates the latest turns, so it also favours any imitation of their effect.
        margin = _PARENT_STANDARD_ERRORS * self.deviation / math.sqrt(_FORWARD_EXAMPLE_COUNT)
        slope = min(self.slope - max(self.repeated_slope, 0), self.parent_slope + margin)
        if not (self.cosine < _MAX_COSINE and 0 < error < math.inf and slope > 0):  # Also NaN.
            return 0
        level = min(LEVELS_PER_STANDARD_ERROR * (slope / error - _MIN_SLOPE), MAX_LEVEL)
        return LEVEL_MICROS * max(math.ceil(level), 0)


def measure_turn(
    runner: ModelRunner,
    secret_data: Dataset,
    history: DeltaHistory,
    *,
    limits: GateLimits,
    metric: Metric,
    gradient: SecretGradient,
    parent_version: int,
    parent: Weights,
    child: Weights,
    generator: np.random.Generator,
) -> Measurement:
    """`history` must have every version up to `parent_version`, and is not modified."""
    delta = child.parameters - parent.parameters
    sketch = history.create_sketch(metric, delta)
    basis = history.load_basis(sketch, parent_version)
    gram = basis @ basis.T + _RIDGE * np.eye(len(basis))
    repeated = np.linalg.solve(gram, basis @ sketch.whitened) @ basis
    repeated_norm = float(np.linalg.norm(repeated))
    whitened = history.project_gradient(metric, gradient.calibrated)
    collision_rate = 1 / len(whitened) - 1 / len(delta)

    indices = generator.permutation(len(secret_data))[:_FORWARD_EXAMPLE_COUNT]
    seed, losses = int(generator.integers(1 << 32)), []
    for scale in np.float32(-0.5), np.float32(0.5):
        weights = parent.copy()
        weights.parameters[:] += scale * delta
        losses.append(runner.compute_losses(weights, secret_data, indices, seed=seed))
    is_finite = np.isfinite(losses).all(axis=0)
    slopes = np.subtract(*np.where(is_finite, losses, 0))
    return Measurement(
        sketch=sketch,
        cosine=max(
            repeated_norm / (float(np.linalg.norm(sketch.whitened)) or 1),
            history.estimate_max_cosine(sketch, parent_version),
        ),
        slope=-float(gradient.calibrated @ delta),
        repeated_slope=-float(whitened @ repeated),
        projection_error=repeated_norm * math.sqrt(collision_rate * float(whitened @ whitened)),
        parent_slope=float(slopes.mean()),
        deviation=float(slopes.std()),
        reference_deviation=limits.slope_deviation,
        example_count=gradient.example_count,
    )
