"""Compares a delta with the differences of earlier versions, on secret coordinates."""

import math
import statistics
from collections import deque
from collections.abc import Iterable
from itertools import pairwise

import numpy as np

from mirelay.validation.calibration import Calibration
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.weight_checks import compute_delta_norm
from mirelay.weights.model_weights import FloatArray, Weights

VERSION_COUNT = 256
_COORDINATE_COUNT = 32768  # The standard error of a cosine is about 0.006.
# An honest turn partly reverts its nearest ancestors, so the test for rollbacks skips them.
_ROLLBACK_ORIGIN_LAG, _MIN_ROLLBACK_LAG = 12, 24
_ROLLBACK_LIMIT_SHARE = 0.6

# The limit is a linear function of the recent submissions' median (journal/reused-data.md).
_MIN_HISTORY_LENGTH, _MAX_HISTORY_LENGTH = 6, 32
_LIMIT_OFFSET, _LIMIT_FACTOR = 0.03, 2.5
# After an accepted harmful turn, all honest deltas repair the same damage and resemble each other.
# So consecutive refusals for a similarity to the newest versions raise the limit at once.
_MAX_CONSECUTIVE_REFUSAL_COUNT, _NEWEST_VERSION_COUNT = 3, 5
# Below this share of a typical norm, the limit applies to the projection instead of the cosine.
# Two collections of the same single class give small and similar deltas.
_SMALL_NORM_SHARE = 0.4


class CopyDetector:
    def __init__(self, parameter_count: int, random_generator: np.random.Generator) -> None:
        count = min(parameter_count, _COORDINATE_COUNT)
        self._coordinates = np.sort(random_generator.choice(parameter_count, count, replace=False))
        self._samples: dict[str, FloatArray] = {}
        self._recent_cosines: deque[float] = deque(maxlen=_MAX_HISTORY_LENGTH)
        self._consecutive_refusal_count = 0

    def record_version(self, weights_hash: str, weights: Weights) -> None:
        if weights_hash not in self._samples:
            self._consecutive_refusal_count = 0
            self._append_cosine(weights, 1)
            self._samples[weights_hash] = weights.parameters[self._coordinates]
        if len(self._samples) > VERSION_COUNT:
            del self._samples[next(iter(self._samples))]

    def record_cosine(self, child: Weights) -> None:
        """Record a refused copy. The limit rises if most turns or consecutive ones exceed it."""
        newest_cosine = self.compute_max_cosine(child, version_count=_NEWEST_VERSION_COUNT)
        self._consecutive_refusal_count += newest_cosine == self.compute_max_cosine(child)
        is_burst = self._consecutive_refusal_count >= _MAX_CONSECUTIVE_REFUSAL_COUNT
        self._append_cosine(child, _MAX_HISTORY_LENGTH // 2 if is_burst else 1)

    def _append_cosine(self, child: Weights, count: int) -> None:
        if len(self._samples) >= 2:
            self._recent_cosines.extend([self.compute_max_cosine(child)] * count)

    def discard_versions_after(self, weights_hash: str) -> None:
        """Forget undone versions, whose authors may train on the same examples again."""
        while self._samples and next(reversed(self._samples)) != weights_hash:
            self._samples.popitem()

    def compute_max_cosine(
        self, child: Weights, parent: Weights | None = None, version_count: int = VERSION_COUNT
    ) -> float:
        """Return the largest absolute cosine with an earlier delta or a version minus `parent`.

        The default for `parent` is the last recorded version.
        """
        samples = list(self._samples.values())[-version_count:]
        origin = samples[-1] if parent is None else parent.parameters[self._coordinates]
        pairs = [*pairwise(samples), *((origin, item) for item in samples)]
        cosines = _compute_cosines(pairs, child.parameters[self._coordinates] - origin)
        return max(map(abs, cosines), default=0.0)

    def find_copy(
        self, calibration: Calibration, parent: Weights, child: Weights, limit_share: float = 1.0
    ) -> Finding | None:
        """Return a finding if the delta repeats or undoes turns, or trains on their examples."""
        limit = calibration.max_cosine
        if len(self._recent_cosines) >= _MIN_HISTORY_LENGTH:
            norm = compute_delta_norm(parent, child)
            factor = max(1.0, _SMALL_NORM_SHARE * calibration.typical_norm / (norm or 1))
            median = statistics.median(self._recent_cosines)
            limit = min(limit, factor * (_LIMIT_OFFSET + _LIMIT_FACTOR * median))
        for cosine, share in (
            (self.compute_max_cosine(child, parent), 1.0),
            (self._compute_rollback_cosine(parent, child), _ROLLBACK_LIMIT_SHARE),
        ):
            if cosine > limit_share * share * limit:
                return Finding(ReasonCode.COPIED_DELTA, cosine, share * limit)
        return None

    def _compute_rollback_cosine(self, parent: Weights, child: Weights) -> float:
        """Return the largest signed cosine with the way back from one version to an older one."""
        samples = list(self._samples.values())
        pairs = ((samples[-_ROLLBACK_ORIGIN_LAG], item) for item in samples[:-_MIN_ROLLBACK_LAG])
        delta = child.parameters[self._coordinates] - parent.parameters[self._coordinates]
        return max(_compute_cosines(pairs, delta), default=0.0)


def _compute_cosines(
    pairs: Iterable[tuple[FloatArray, FloatArray]], delta: FloatArray
) -> list[float]:
    """Each pair is the start and the end of a direction."""
    squared_norm, directions = float(delta @ delta), (end - start for start, end in pairs)
    return [
        float(item @ delta) / math.sqrt(squared_norm * float(item @ item) or 1)
        for item in directions
    ]
