"""Compares a delta with the differences of earlier versions, on secret coordinates."""

import numpy as np

from mirelay.weights.model_weights import FloatArray, Weights

VERSION_COUNT = 256
_COORDINATE_COUNT = 8192  # The standard error of a cosine is about 0.01.


class CopyDetector:
    def __init__(self, parameter_count: int, random_generator: np.random.Generator) -> None:
        count = min(parameter_count, _COORDINATE_COUNT)
        self._coordinates = np.sort(random_generator.choice(parameter_count, count, replace=False))
        self._samples: dict[str, FloatArray] = {}

    def record_version(self, weights_hash: str, weights: Weights) -> None:
        if weights_hash not in self._samples:
            self._samples[weights_hash] = weights.parameters[self._coordinates]
        if len(self._samples) > VERSION_COUNT:
            del self._samples[next(iter(self._samples))]

    def discard_versions_after(self, weights_hash: str) -> None:
        """Forget undone versions, whose authors may train on the same examples again."""
        while self._samples and next(reversed(self._samples)) != weights_hash:
            self._samples.popitem()

    def compute_max_cosine(self, parent: Weights, child: Weights) -> float:
        """Return the largest absolute cosine with an earlier delta or a version minus `parent`."""
        origin = parent.parameters[self._coordinates]
        delta = child.parameters[self._coordinates] - origin
        offsets = np.stack([*self._samples.values(), origin]) - origin
        return max(_compute_max_cosine(rows, delta) for rows in (offsets, np.diff(offsets, axis=0)))


def _compute_max_cosine(rows: FloatArray, vector: FloatArray) -> float:
    norms = np.sqrt(np.einsum("ij,ij->i", rows, rows)) * np.linalg.norm(vector)
    return min(1.0, float((np.abs(rows @ vector)[norms > 0] / norms[norms > 0]).max(initial=0)))
