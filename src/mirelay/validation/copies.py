"""Compares a delta with the differences of earlier versions, on secret coordinates."""

import numpy as np

from mirelay.validation.calibration import Calibration
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.weight_checks import compute_delta_norm
from mirelay.weights.model_weights import FloatArray, Weights

VERSION_COUNT = 256
_COORDINATE_COUNT = 8192  # The standard error of a cosine is about 0.01.
# The lags of `compute_rollback`, and its limit as a share of both `max_cosine` and, for the
# projection, `typical_norm`. An honest turn partly reverts its nearest ancestors.
_ROLLBACK_TESTS = ((0, 6, 0.6), (11, 24, 0.3))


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
        cosines = [_compute_cosines(rows, delta) for rows in (offsets, np.diff(offsets, axis=0))]
        return float(np.abs(np.hstack(cosines)).max(initial=0))

    def compute_rollback(
        self, parent: Weights, child: Weights, origin_lag: int, min_lag: int
    ) -> float:
        """Return the largest signed cosine with the way back from one version to an older one."""
        samples = list(self._samples.values())
        if len(samples) <= min_lag:
            return 0.0
        delta = child.parameters[self._coordinates] - parent.parameters[self._coordinates]
        offsets = np.stack(samples[:-min_lag]) - samples[-1 - origin_lag]
        return float(_compute_cosines(offsets, delta).max(initial=0))


def check_history(
    detector: CopyDetector, calibration: Calibration, parent: Weights, child: Weights
) -> Finding | None:
    """Return a finding if the delta repeats or undoes turns. `parent` was recorded last."""
    if (cosine := detector.compute_max_cosine(parent, child)) > calibration.max_cosine:
        return Finding(ReasonCode.COPIED_DELTA, cosine, calibration.max_cosine)
    norm_ratio = calibration.typical_norm / (compute_delta_norm(parent, child) or 1)
    for origin_lag, min_lag, share in _ROLLBACK_TESTS:
        cosine = detector.compute_rollback(parent, child, origin_lag, min_lag)
        if cosine > (limit := share * max(calibration.max_cosine, norm_ratio)):
            return Finding(ReasonCode.COPIED_DELTA, cosine, limit)
    return None


def _compute_cosines(rows: FloatArray, vector: FloatArray) -> FloatArray:
    norms = np.sqrt(np.einsum("ij,ij->i", rows, rows)) * np.linalg.norm(vector)
    cosines: FloatArray = (rows @ vector)[norms > 0] / norms[norms > 0]
    return cosines.clip(-1, 1)
