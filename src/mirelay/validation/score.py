"""Measures what an accepted turn adds to the preceding versions.

The stack, their best linear combination, already contains averaging and momentum. It can also
cancel a turn's harm, which the export cannot, so the turn must improve their plain mean too.
journal/validation-rule.md and journal/reused-data.md compare the alternatives.
"""

import math
from collections.abc import Sequence

import numpy as np

from mirelay.validation.blocks import Matrix
from mirelay.validation.calibration import Calibration
from mirelay.validation.comparison import (
    compare_outputs,
    compute_standard_error,
    remove_scale_effect,
)
from mirelay.validation.gate import MEAN_VERSION_COUNT, compute_calibrated_curvature
from mirelay.validation.harm import compute_overshoot_allowance
from mirelay.validation.output_cache import STACK_LENGTH, OutputCache
from mirelay.validation.outputs import Outputs
from mirelay.weights.model_weights import FloatArray

__all__ = ["STACK_LENGTH", "measure_benefit", "score_turn"]

# Both are shares of the median curvature between consecutive versions.
_RIDGE = 0.02
_CURVATURE_FLOOR = 0.25  # Without it, a delta would score the same at any scale.
# Shares of the calibrated curvature, which no account can move (journal/bug-F63-scale-of-pay.md).
_MIN_MEDIAN_CURVATURE_SHARE = 0.5
_NEGLIGIBLE_CURVATURE_SHARE = 0.01

# A turn that overfits raises its parent's loss. Its score falls to zero between these two values.
_FREE_HARM_SHARE = 0.25  # Of the limit.
_HARM_LIMIT = 0.2  # In standard deviations of the examples' slopes.
_MIN_SCORE_STANDARD_ERRORS = 2

# A score is a power of the square root of 2, which bounds what it reveals about the secret dataset.
_LEVELS_PER_DOUBLING = 2
_MIN_SCORE = 2.0**-16
_NEGLIGIBLE_SCORE = 2.0**-18  # It earns the minimum reward at any `full_pay_score`.
_MAX_SCORE = 16.0


def score_turn(
    cache: OutputCache, calibration: Calibration, lineage_hashes: Sequence[str]
) -> float:
    """`lineage_hashes` is oldest first and ends with the turn's version. All must be cached."""
    hashes = cache.extend_lineage(calibration, lineage_hashes)
    comparison = compare_outputs(
        cache, hashes[-2], hashes[-1], range(calibration.score_example_count)
    )
    harm = float(comparison.harms.mean())
    limit = _HARM_LIMIT * float(comparison.slopes.std()) + compute_overshoot_allowance(comparison)
    if harm >= limit:
        return 0.0
    min_slope = _MIN_SCORE_STANDARD_ERRORS * compute_standard_error(comparison.slopes)
    improves_parent = comparison.slopes.mean() > min_slope
    curvature = compute_calibrated_curvature(calibration, calibration.typical_norm, comparison)
    if abs(comparison.curvature) < _NEGLIGIBLE_CURVATURE_SHARE * curvature:
        return _NEGLIGIBLE_SCORE if improves_parent else 0.0
    benefit = measure_benefit(
        cache, hashes, calibration.score_example_count, _MIN_MEDIAN_CURVATURE_SHARE * curvature
    )
    benefit *= min(1.0, (1 - harm / limit) / (1 - _FREE_HARM_SHARE)) if harm > 0 else 1.0
    score = min(benefit / calibration.reference_score, _MAX_SCORE)
    if not score >= _MIN_SCORE:
        # The stack cannot resolve a small turn on a classifier, but the parent alone usually can.
        return _MIN_SCORE if improves_parent else 0.0
    return math.exp2(round(_LEVELS_PER_DOUBLING * math.log2(score)) / _LEVELS_PER_DOUBLING)


def measure_benefit(
    cache: OutputCache, hashes: Sequence[str], example_count: int, min_median_curvature: float = 0.0
) -> float:
    """Return the smaller decrease in loss from adding the last version to the stack or the mean.

    The gradient of a combination of outputs is taken to be that combination of their gradients.
    """
    versions = [cache.get_outputs(item, range(example_count)) for item in hashes]
    batches = [_Batch(outputs) for outputs in zip(*versions, strict=True)]
    products = np.array([batch.compute_products() for batch in batches], float).mean(axis=0)
    hessian, gradient = products[:, :-1], products[:, -1]
    steps = np.diff(np.eye(len(hashes)), axis=0)
    step_curvatures = np.einsum("ki,ij,kj->k", steps, hessian, steps)
    typical_curvature = float(np.median(step_curvatures))
    if not (typical_curvature > 0 and np.isfinite(products).all()):
        return 0.0
    matrix = hessian[:-1, :-1] + _RIDGE * typical_curvature * np.eye(len(hashes) - 1)
    stack = np.append(-np.linalg.solve(matrix, gradient[:-1]), 0)
    # The turn's change of the outputs, minus the part that refitting the stack would cancel.
    direction = steps[-1] - np.append(np.linalg.solve(matrix.T, steps[-1] @ hessian[:, :-1]), 0)
    stack_slopes = np.hstack([batch.compute_slopes(stack, direction) for batch in batches])
    mean, count = np.zeros(len(hashes)), min(MEAN_VERSION_COUNT, len(hashes) - 1)
    mean[-1 - count : -1] = 1 / count
    # These include the change in confidence. They only veto, so the turn gets a standard error.
    mean_slopes = np.hstack([batch.compute_slopes(mean, steps[-1])[0] for batch in batches])

    def compute_gain(slope: float, change: Matrix) -> float:
        curvature = max(0.0, float(change @ hessian @ change))
        floor = _CURVATURE_FLOOR * max(typical_curvature, min_median_curvature)
        return float(max(0.0, slope) ** 2 / (2 * (curvature + floor)))

    return min(
        compute_gain(remove_scale_effect(*stack_slopes).mean(), direction),
        compute_gain(mean_slopes.mean() + compute_standard_error(mean_slopes), steps[-1]),
    )


class _Batch:
    """Axis 0 of each array has every version's offset from the ancestors' mean, then that mean."""

    def __init__(self, versions: Sequence[Outputs]) -> None:
        self._values = _center_versions([item.values for item in versions])
        self._gradients = _center_versions([item.gradients for item in versions])

    def compute_products(self) -> FloatArray:
        """Return the mean over the examples of each offset's product with each gradient."""
        count, example_count, _ = self._values.shape
        products = self._values.reshape(count, -1)[:-1] @ self._gradients.reshape(count, -1).T
        return products / np.float32(example_count)

    def compute_slopes(self, stack: Matrix, direction: Matrix) -> Matrix:
        """Return each example's slope at `stack`, along `direction` and along the mean output."""
        gradients = np.tensordot(np.append(stack, 1).astype(np.float32), self._gradients, 1)
        change = np.tensordot(direction.astype(np.float32), self._values[:-1], 1)
        return -np.array([(item * gradients).sum(1) for item in (change, self._values[-1])], float)


def _center_versions(arrays: Sequence[FloatArray]) -> FloatArray:
    result = np.stack([*arrays, arrays[0]])
    result[-1] = result[:-2].mean(axis=0)
    result[:-1] -= result[-1]
    return result
