"""Compares a delta with all earlier ones, on secret coordinates."""

from typing import NamedTuple

import numpy as np
from torch import Tensor

from mirelay.weights.model_weights import FloatArray

_COORDINATE_COUNT = 1 << 15
_DOWNHILL_VERSION_COUNT = 32  # An older delta is no longer downhill for the secret gradient.


class Similarity(NamedTuple):
    max_cosine: float
    repeated_slope: float
    """The slope that the delta has because it resembles recent ones, which were paid for it."""


class CopyHistory:
    """Public coordinates would be useless, because a cheater could change only those."""

    def __init__(self, dimension: int, random_generator: np.random.Generator) -> None:
        count = min(dimension, _COORDINATE_COUNT)
        self._coordinates = np.sort(random_generator.choice(dimension, count, replace=False))
        self._samples: list[FloatArray] = []
        self._slopes: list[float] = []

    def add_direction(self, direction: Tensor, slope: float) -> None:
        self._slopes.append(slope)
        self._samples.append(self._sample_direction(direction))

    def measure_similarity(self, direction: Tensor) -> Similarity:
        sample = self._sample_direction(direction)
        cosines = np.array([sample @ item for item in self._samples])
        repeated_slope = (cosines * self._slopes)[-_DOWNHILL_VERSION_COUNT:].sum()
        return Similarity(float(np.abs(cosines).max(initial=0)), float(repeated_slope))

    def _sample_direction(self, direction: Tensor) -> FloatArray:
        sample: FloatArray = direction.numpy()[self._coordinates]
        sample /= np.linalg.norm(sample) or 1
        return sample
