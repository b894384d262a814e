"""Compares a delta with the recent versions, on secret coordinates of the parameters."""

from collections.abc import Sequence

import numpy as np

from mirelay.weights.model_weights import Array, FloatArray, Weights

COPY_VERSION_COUNT = 33

_COORDINATE_COUNT = 1 << 15
_MIN_LIMIT, _MAX_LIMIT = 0.6, 0.95  # An encoded replay exceeds both.
_MEDIAN_FACTOR = 2.5
_MIN_COSINE_COUNT = 4
_MAX_NORM_RATIO = 4  # Of an earlier delta to the new one, if its cosine is to set the limit.
_ROUNDING_SHARE = 1e-12


class CopyDetector:
    def __init__(self, parameter_count: int, generator: np.random.Generator) -> None:
        count = min(parameter_count, _COORDINATE_COUNT)
        self._coordinates = np.sort(generator.choice(parameter_count, count, replace=False))

    def sample_weights(self, weights: Weights) -> FloatArray:
        sample: FloatArray = weights.parameters[self._coordinates]
        return sample

    def is_copy(self, ancestors: Sequence[FloatArray], child: Weights, min_limit: float) -> bool:
        """`ancestors` are samples, and end with the parent's.

        Honest deltas of a small model resemble each other, so the limit follows their cosines.
        Those of much larger deltas do not count: at a lower rate, turns follow the same gradient.
        """
        deltas = np.diff([*ancestors, self.sample_weights(child)], axis=0).astype(np.float64)
        products = deltas @ deltas.T
        cosines = [_compute_max_cosine(products[:end, :end]) for end in range(2, len(deltas) + 1)]
        if not cosines:
            return False
        is_comparable = products.diagonal()[1:-1] <= _MAX_NORM_RATIO**2 * products[-1, -1]
        baseline, limit = np.array(cosines[:-1])[is_comparable], _MAX_LIMIT
        if len(baseline) >= _MIN_COSINE_COUNT:
            limit = max(_MEDIAN_FACTOR * float(np.median(baseline)), _MIN_LIMIT)
        return cosines[-1] > max(min(limit, _MAX_LIMIT), min_limit)


def _compute_max_cosine(products: Array) -> float:
    """Compare the last delta with each earlier one, and with each sum of the newest ones."""
    crossed, earlier = products[-1, -2::-1], products[-2::-1, -2::-1]
    squared_norms = np.append(earlier.diagonal(), earlier.cumsum(0).cumsum(1).diagonal())
    # The sum of a turn and its inverse is nearly 0, and rounding can make its square negative.
    squared_norms = squared_norms.clip(min=_ROUNDING_SHARE * earlier.trace())
    scales = np.sqrt((products[-1, -1] * squared_norms).clip(min=1e-60))
    return float(np.abs(np.append(crossed, crossed.cumsum()) / scales).max())
