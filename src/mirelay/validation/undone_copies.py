"""Finds a delta that would return reverted, undone or overturned ones to the lineage.

journal/bugs/F1711-undone-delta-returns.md has the measurements behind the constants.
"""

import math
from collections.abc import Collection, Iterable

import numpy as np

from mirelay.tasks.metric.metric import Metric
from mirelay.validation.delta_history import FILTERED_POWER, WHITENED_POWER, DeltaHistory
from mirelay.weights.model_weights import Array, FloatArray

_MIN_LIMIT, _MAX_LIMIT = 0.5, 0.9  # Of a cosine. An encoded replay exceeds both.
_MAX_WHITENED_COSINE = 0.95
_MEDIAN_FACTOR = 2.5
_BASELINE_VERSION_COUNT, _MIN_BASELINE_COUNT = 16, 4
_RIDGE = 0.001
# Refusals on one parent. From the first count on, only a near replay is refused. The second count
# ends the test, because all honest deltas of a convex task can be parallel.
_STALLED_REFUSAL_COUNT, _MAX_REFUSAL_COUNT = 11, 64


def list_baseline_versions(history: DeltaHistory, parent_version: int) -> range:
    """Omit the parent, so that a gate does not wait for its sketch."""
    return history.list_recent_versions(parent_version - 1)[:_BASELINE_VERSION_COUNT]


class UndoneCopyTest:
    """Compares one delta with the `versions` that are undone and nearest to it."""

    def __init__(
        self,
        history: DeltaHistory,
        metric: Metric,
        delta: FloatArray,
        parent_version: int,
        refusal_count: int,
    ) -> None:
        self._refusal_count = refusal_count
        sketch = history.create_sketch(metric, delta, (FILTERED_POWER, WHITENED_POWER))
        cosines = history.find_nearest_undone(history.create_signature(delta), parent_version)
        self.versions = sorted(cosines)
        # Honest deltas are nearly orthogonal in the flat directions, which the filter amplifies.
        self._filtered = sketch.directions[FILTERED_POWER]
        self._directions = history.load_directions(self.versions, FILTERED_POWER)
        recent = list_baseline_versions(history, parent_version)
        self._baseline = history.load_directions(recent, FILTERED_POWER) | self._directions
        # Padding in those directions changes neither the model's outputs nor the whitened delta.
        whitened = history.load_directions(self.versions, WHITENED_POWER)
        self._cosines = cosines | {
            version: abs(float(direction @ sketch.directions[WHITENED_POWER]))
            for version, direction in whitened.items()
        }

    def is_copy(self, foreign_versions: Collection[int], own_versions: Collection[int]) -> bool:
        """Return whether `foreign_versions` explain the delta, beyond what `own_versions` do."""
        if self._refusal_count >= _MAX_REFUSAL_COUNT:
            return False
        own_share = self._compute_explained_share(own_versions)
        share = self._compute_explained_share([*own_versions, *foreign_versions]) - own_share
        cosine = math.sqrt(max(share, 0))
        if cosine > self._compute_limit([*own_versions, *foreign_versions]):
            return True
        foreign_cosine, own_cosine = (
            max((self._cosines[version] for version in versions), default=0)
            for versions in (foreign_versions, own_versions)
        )
        return foreign_cosine > max(_MAX_WHITENED_COSINE, own_cosine)

    def _compute_explained_share(self, versions: Iterable[int]) -> float:
        rows = [self._directions[version] for version in versions if version in self._directions]
        if not rows:
            return 0.0
        products = (basis := np.array(rows)) @ self._filtered
        return float(products @ np.linalg.solve(_compute_gram(basis), products))

    def _compute_limit(self, turn_versions: Collection[int]) -> float:
        """The limit follows the cosine of each accepted delta with the span of the others."""
        excluded = set(self.versions).difference(turn_versions)
        rows = [row for version, row in self._baseline.items() if version not in excluded]
        if len(rows) < _MIN_BASELINE_COUNT or self._refusal_count >= _STALLED_REFUSAL_COUNT:
            return _MAX_LIMIT
        residuals = 1 / np.linalg.inv(_compute_gram(np.array(rows))).diagonal()
        median = math.sqrt(max(1 - float(np.median(residuals)), 0))
        return min(max(_MEDIAN_FACTOR * median, _MIN_LIMIT), _MAX_LIMIT)


def _compute_gram(basis: FloatArray) -> Array:
    gram: Array = basis @ basis.T + _RIDGE * np.eye(len(basis))
    return gram
