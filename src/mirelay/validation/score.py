"""Measures what an accepted turn adds to the best linear combination of the preceding versions.

Averaging, momentum and noise change the outputs in directions that this stack already contains,
or that do not lower the loss. journal/validation-rule.md compares the alternatives.
"""

import math
from collections.abc import Sequence

import numpy as np

from mirelay.validation.blocks import Matrix
from mirelay.validation.calibration import Calibration
from mirelay.validation.comparison import compute_standard_error, remove_scale_effect
from mirelay.validation.output_cache import STACK_LENGTH, OutputCache
from mirelay.validation.outputs import Outputs
from mirelay.weights.model_weights import FloatArray

__all__ = ["STACK_LENGTH", "measure_benefit", "score_turn"]

# Both are shares of the median curvature between consecutive versions.
_RIDGE = 0.02
_CURVATURE_FLOOR = 0.25  # Without it, a delta would score the same at any scale.

# A score is a power of the square root of 2, which bounds what it reveals about the secret dataset.
_LEVELS_PER_DOUBLING = 2
_MIN_SCORE = 2.0**-16
_MAX_SCORE = 16.0


def score_turn(
    cache: OutputCache, calibration: Calibration, lineage_hashes: Sequence[str]
) -> float:
    """`lineage_hashes` is oldest first and ends with the turn's version. All must be cached."""
    hashes = cache.extend_lineage(calibration, lineage_hashes)
    benefit = measure_benefit(cache, hashes, calibration.score_example_count)
    score = min(benefit / calibration.reference_score, _MAX_SCORE)
    if not score >= _MIN_SCORE:
        # The stack cannot resolve a small turn on a classifier, but the parent alone usually can.
        benefit = measure_benefit(cache, hashes[-2:], calibration.score_example_count)
        return _MIN_SCORE if benefit > 0 else 0.0
    return math.exp2(round(_LEVELS_PER_DOUBLING * math.log2(score)) / _LEVELS_PER_DOUBLING)


def measure_benefit(cache: OutputCache, hashes: Sequence[str], example_count: int) -> float:
    """Return the decrease in the stack's loss from adding the last version, to second order.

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
    slopes = remove_scale_effect(
        *np.hstack([batch.compute_slopes(stack, direction) for batch in batches])
    )
    slope = max(0.0, float(slopes.mean()) - compute_standard_error(slopes))
    curvature = max(0.0, float(direction @ hessian @ direction))
    return slope**2 / (2 * (curvature + _CURVATURE_FLOOR * typical_curvature))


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
