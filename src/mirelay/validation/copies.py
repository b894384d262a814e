"""Compares a delta with the differences of earlier versions, on secret coordinates."""

import copy
import math
import statistics
from collections import deque
from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import NamedTuple, Self

import numpy as np

from mirelay.validation.calibration import MAX_COSINE_LIMIT, Calibration
from mirelay.validation.findings import NEAR_LIMIT_FACTOR, Finding, ReasonCode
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
# Of the limit on absolute cosines. The turns of one narrow collection resemble each other.
_MIN_REUSE_LIMIT_SHARE = 0.6
# After an accepted harmful turn, all honest deltas repair the same damage and resemble each other.
# So consecutive refusals for a similarity to the newest versions raise the limit at once.
_MAX_CONSECUTIVE_REFUSAL_COUNT, _NEWEST_VERSION_COUNT = 3, 5
# Below this share of a typical norm, the limit applies to the projection instead of the cosine.
# Two collections of the same single class give small and similar deltas.
_SMALL_NORM_SHARE = 0.4


class Cosines(NamedTuple):
    """The similarity of one delta to the earlier versions."""

    maximum: float
    """The largest absolute cosine with an earlier delta, or with a version minus the parent."""
    positive: float | None
    """The largest signed cosine with an earlier delta, if it is known."""


def create_refusal_cosines(cosine: float, has_recent_source: bool) -> Cosines:
    """The ledger has only the cosine that exceeded its limit."""
    return Cosines(cosine, None if has_recent_source else cosine)


class CopyDetector:
    def __init__(self, parameter_count: int, random_generator: np.random.Generator) -> None:
        count = min(parameter_count, _COORDINATE_COUNT)
        self._coordinates = np.sort(random_generator.choice(parameter_count, count, replace=False))
        self._norm_factor = math.sqrt(parameter_count / count)
        self._samples: dict[str, FloatArray] = {}
        self._recent_cosines: deque[Cosines] = deque(maxlen=MAX_HISTORY_LENGTH)
        self._unweighted_cosines = self._recent_cosines.copy()  # Each refusal occurs only once.
        self._consecutive_refusal_count = 0
        # Of recent submissions, with a quota per account. Only a validator knows the accounts.
        self.balanced_cosines: Sequence[Cosines] = ()

    def sample_weights(self, weights: Weights) -> FloatArray:
        return weights.parameters[self._coordinates]

    def with_samples(self, samples: dict[str, FloatArray]) -> Self:
        """Return a detector with these coordinates, the versions of `samples` and no cosines."""
        result = copy.copy(self)
        result._samples, result._consecutive_refusal_count = samples, 0
        result._recent_cosines, result.balanced_cosines = deque(maxlen=MAX_HISTORY_LENGTH), ()
        result._unweighted_cosines = result._recent_cosines.copy()
        return result

    def record_version(self, weights_hash: str, weights: Weights) -> None:
        if weights_hash not in self._samples:
            self._samples[weights_hash] = self.sample_weights(weights)
            if len(self._samples) > 2:
                self.record_acceptance(self.compute_last_cosine())
        if len(self._samples) > VERSION_COUNT:
            del self._samples[next(iter(self._samples))]

    def record_acceptance(self, cosines: Cosines) -> None:
        self._consecutive_refusal_count = 0
        self._recent_cosines.append(cosines)
        self._unweighted_cosines.append(cosines)

    def record_refusal(self, cosine: float, has_recent_source: bool) -> None:
        """Record a refused copy. The limit rises if most turns or consecutive ones exceed it."""
        self._consecutive_refusal_count += has_recent_source
        is_burst = self._consecutive_refusal_count >= _MAX_CONSECUTIVE_REFUSAL_COUNT
        cosines = create_refusal_cosines(cosine, has_recent_source)
        self._recent_cosines.extend([cosines] * (MAX_HISTORY_LENGTH // 2 if is_burst else 1))
        self._unweighted_cosines.append(cosines)

    def compute_max_cosine(
        self, child: Weights, parent: Weights, version_count: int = VERSION_COUNT
    ) -> float:
        """Return the largest absolute cosine with an earlier delta or a version minus `parent`."""
        samples = list(self._samples.values())[-version_count:]
        return _measure_cosines(samples, *map(self.sample_weights, (parent, child))).maximum

    def compute_last_cosine(self, version_count: int = VERSION_COUNT) -> Cosines:
        """Return the cosines of the last version, at its own gate."""
        *samples, last = list(self._samples.values())[-version_count:]
        return _measure_cosines(samples, samples[-1], last)

    def compute_pay_limit(self, calibration: Calibration, sampled_delta: FloatArray) -> float:
        """Return the audit's limit, which ignores bursts and has a quota per account."""
        return _derive_limit(calibration, self.balanced_cosines, self._estimate_norm(sampled_delta))

    def exceeds_pay_limit(self, calibration: Calibration, child_sample: FloatArray) -> bool:
        """`child_sample` is that of a child of the last version."""
        samples = list(self._samples.values())
        delta = child_sample - samples[-1]
        cosine = max(
            _measure_cosines(samples, samples[-1], child_sample).maximum,
            self._compute_rollback_cosine(delta) / _ROLLBACK_LIMIT_SHARE,
        )
        if cosine > self.compute_pay_limit(calibration, delta):
            return True
        norm = self._estimate_norm(delta)
        limit = _derive_reuse_limit(calibration, [self.balanced_cosines], norm)
        return self._compute_reuse_cosine(delta) > limit

    def find_copy(
        self, calibration: Calibration, parent: Weights, child: Weights, limit_share: float = 1.0
    ) -> Finding | None:
        """Return a finding if the delta repeats or undoes turns, or trains on their examples."""
        # A few accounts can raise the gate's limits, but cannot lower them.
        norm = compute_delta_norm(parent, child)
        histories = self._recent_cosines, self.balanced_cosines or self._recent_cosines
        limit = max(_derive_limit(calibration, history, norm) for history in histories)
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
                    is_near_limit=cosine < min(NEAR_LIMIT_FACTOR * share * limit, MAX_COSINE_LIMIT),
                )
        histories = self._unweighted_cosines, self.balanced_cosines
        limit = _derive_reuse_limit(calibration, histories, norm)
        if (cosine := self._compute_reuse_cosine(delta)) > limit_share * limit:
            return Finding(ReasonCode.COPIED_DELTA, cosine, limit, is_inconclusive=True)
        return None

    def _compute_reuse_cosine(self, delta: FloatArray) -> float:
        """Return the largest signed cosine with a delta before the newest versions.

        Honest turns partly revert their ancestors, so its limit is lower than the absolute one.
        """
        samples = list(self._samples.values())[: 1 - _NEWEST_VERSION_COUNT]
        return max(_compute_cosines(pairwise(samples), delta), default=0.0)

    def _estimate_norm(self, sampled_delta: FloatArray) -> float:
        return self._norm_factor * float(np.linalg.norm(sampled_delta))

    def _compute_rollback_cosine(self, delta: FloatArray) -> float:
        """Return the largest signed cosine with the way back from one version to an older one."""
        samples = list(self._samples.values())
        pairs = ((samples[-_ROLLBACK_ORIGIN_LAG], item) for item in samples[:-_MIN_ROLLBACK_LAG])
        return max(_compute_cosines(pairs, delta), default=0.0)


def _derive_limit(calibration: Calibration, history: Sequence[Cosines], delta_norm: float) -> float:
    cosines = [item.maximum for item in history]
    return _scale_median(calibration, cosines, delta_norm)


def _derive_reuse_limit(
    calibration: Calibration, histories: Iterable[Sequence[Cosines]], delta_norm: float
) -> float:
    """Return the highest limit of `histories`, except those with too few known cosines."""
    limits = []
    for history in histories:
        known = [item for item in history if item.positive is not None]
        if len(known) >= _MIN_HISTORY_LENGTH:
            limits += [
                _scale_median(calibration, [item.positive or 0.0 for item in known], delta_norm),
                _MIN_REUSE_LIMIT_SHARE * _derive_limit(calibration, known, delta_norm),
            ]
    return max(limits, default=calibration.max_cosine)


def _scale_median(calibration: Calibration, cosines: Sequence[float], delta_norm: float) -> float:
    if len(cosines) < _MIN_HISTORY_LENGTH:
        return calibration.max_cosine
    factor = max(1.0, _SMALL_NORM_SHARE * calibration.typical_norm / (delta_norm or 1))
    median = statistics.median(cosines)
    return min(calibration.max_cosine, factor * (_LIMIT_OFFSET + _LIMIT_FACTOR * median))


def _measure_cosines(samples: list[FloatArray], origin: FloatArray, child: FloatArray) -> Cosines:
    pairs = [*pairwise(samples), *((origin, item) for item in samples)]
    cosines = _compute_cosines(pairs, child - origin)
    return Cosines(max(map(abs, cosines), default=0.0), max([0.0, *cosines[: len(samples) - 1]]))


def _compute_cosines(
    pairs: Iterable[tuple[FloatArray, FloatArray]], delta: FloatArray
) -> list[float]:
    """Each pair is the start and the end of a direction."""
    squared_norm, directions = float(delta @ delta), (end - start for start, end in pairs)
    return [
        float(item @ delta) / math.sqrt(squared_norm * float(item @ item) or 1)
        for item in directions
    ]
