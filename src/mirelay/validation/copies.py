"""Compares a delta with the differences of earlier versions, on secret coordinates."""

import copy
import math
import statistics
from collections import deque
from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import Self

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
_MIN_HISTORY_LENGTH, MAX_HISTORY_LENGTH = 6, 32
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
        self._norm_factor = math.sqrt(parameter_count / count)
        self._samples: dict[str, FloatArray] = {}
        self._recent_cosines: deque[float] = deque(maxlen=MAX_HISTORY_LENGTH)
        self._consecutive_refusal_count = 0
        # Of recent submissions, with a quota per account. Only a validator knows the accounts.
        self.balanced_cosines: Sequence[float] = ()

    def sample_weights(self, weights: Weights) -> FloatArray:
        return weights.parameters[self._coordinates]

    def with_samples(self, samples: dict[str, FloatArray]) -> Self:
        """Return a detector with these coordinates, the versions of `samples` and no cosines."""
        result = copy.copy(self)
        result._samples, result._consecutive_refusal_count = samples, 0
        result._recent_cosines, result.balanced_cosines = deque(maxlen=MAX_HISTORY_LENGTH), ()
        return result

    def record_version(self, weights_hash: str, weights: Weights) -> None:
        if weights_hash not in self._samples:
            self._samples[weights_hash] = self.sample_weights(weights)
            if len(self._samples) > 2:
                self.record_acceptance(self.compute_last_cosine())
        if len(self._samples) > VERSION_COUNT:
            del self._samples[next(iter(self._samples))]

    def record_acceptance(self, cosine: float) -> None:
        self._consecutive_refusal_count = 0
        self._recent_cosines.append(cosine)

    def record_refusal(self, cosine: float, has_recent_source: bool) -> None:
        """Record a refused copy. The limit rises if most turns or consecutive ones exceed it."""
        self._consecutive_refusal_count += has_recent_source
        is_burst = self._consecutive_refusal_count >= _MAX_CONSECUTIVE_REFUSAL_COUNT
        self._recent_cosines.extend([cosine] * (MAX_HISTORY_LENGTH // 2 if is_burst else 1))

    def compute_max_cosine(
        self, child: Weights, parent: Weights, version_count: int = VERSION_COUNT
    ) -> float:
        """Return the largest absolute cosine with an earlier delta or a version minus `parent`."""
        samples = list(self._samples.values())[-version_count:]
        return _compute_max_cosine(samples, self.sample_weights(parent), self.sample_weights(child))

    def compute_last_cosine(self, version_count: int = VERSION_COUNT) -> float:
        """Return the result of `compute_max_cosine` for the last version, at its own gate."""
        *samples, last = list(self._samples.values())[-version_count:]
        return _compute_max_cosine(samples, samples[-1], last)

    def compute_limit(self, calibration: Calibration, parent: Weights, child: Weights) -> float:
        """Return the gate's limit. A few accounts can raise it, but cannot lower it."""
        norm = compute_delta_norm(parent, child)
        histories = self._recent_cosines, self.balanced_cosines or self._recent_cosines
        return max(_derive_limit(calibration, cosines, norm) for cosines in histories)

    def compute_pay_limit(self, calibration: Calibration, sampled_delta: FloatArray) -> float:
        """Return the audit's limit, which ignores bursts and has a quota per account."""
        norm = self._norm_factor * float(np.linalg.norm(sampled_delta))
        return _derive_limit(calibration, self.balanced_cosines, norm)

    def exceeds_pay_limit(self, calibration: Calibration, child_sample: FloatArray) -> bool:
        """`child_sample` is that of a child of the last version."""
        samples = list(self._samples.values())
        delta = child_sample - samples[-1]
        cosine = max(
            _compute_max_cosine(samples, samples[-1], child_sample),
            self._compute_rollback_cosine(delta) / _ROLLBACK_LIMIT_SHARE,
        )
        return cosine > self.compute_pay_limit(calibration, delta)

    def find_copy(
        self, calibration: Calibration, parent: Weights, child: Weights, limit_share: float = 1.0
    ) -> Finding | None:
        """Return a finding if the delta repeats or undoes turns, or trains on their examples."""
        limit = self.compute_limit(calibration, parent, child)
        max_cosine = self.compute_max_cosine(child, parent)
        delta = self.sample_weights(child) - self.sample_weights(parent)
        for cosine, share in (
            (max_cosine, 1.0),
            (self._compute_rollback_cosine(delta), _ROLLBACK_LIMIT_SHARE),
        ):
            if cosine > limit_share * share * limit:
                newest_cosine = self.compute_max_cosine(child, parent, _NEWEST_VERSION_COUNT)
                return Finding(
                    ReasonCode.COPIED_DELTA,
                    cosine,
                    share * limit,
                    has_recent_source=newest_cosine == max_cosine,
                )
        return None

    def _compute_rollback_cosine(self, delta: FloatArray) -> float:
        """Return the largest signed cosine with the way back from one version to an older one."""
        samples = list(self._samples.values())
        pairs = ((samples[-_ROLLBACK_ORIGIN_LAG], item) for item in samples[:-_MIN_ROLLBACK_LAG])
        return max(_compute_cosines(pairs, delta), default=0.0)


def _derive_limit(calibration: Calibration, cosines: Sequence[float], delta_norm: float) -> float:
    if len(cosines) < _MIN_HISTORY_LENGTH:
        return calibration.max_cosine
    factor = max(1.0, _SMALL_NORM_SHARE * calibration.typical_norm / (delta_norm or 1))
    median = statistics.median(cosines)
    return min(calibration.max_cosine, factor * (_LIMIT_OFFSET + _LIMIT_FACTOR * median))


def _compute_max_cosine(samples: list[FloatArray], origin: FloatArray, child: FloatArray) -> float:
    pairs = [*pairwise(samples), *((origin, item) for item in samples)]
    return max(map(abs, _compute_cosines(pairs, child - origin)), default=0.0)


def _compute_cosines(
    pairs: Iterable[tuple[FloatArray, FloatArray]], delta: FloatArray
) -> list[float]:
    """Each pair is the start and the end of a direction."""
    squared_norm, directions = float(delta @ delta), (end - start for start, end in pairs)
    return [
        float(item @ delta) / math.sqrt(squared_norm * float(item @ item) or 1)
        for item in directions
    ]
