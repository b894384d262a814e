"""Finds a delta that would return reverted, undone or overturned ones to the lineage.

journal/bugs/F1711-undone-delta-returns.md has the measurements behind the constants.
"""

import math
from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np

from mirelay.tasks.metric.metric import Metric
from mirelay.validation.delta_history import FILTERED_POWER, WHITENED_POWER, DeltaHistory
from mirelay.weights.model_weights import Array, FloatArray

_MIN_LIMIT, _MAX_LIMIT = 0.5, 0.9  # Of a cosine. An encoded replay exceeds both.
_MAX_SINGLE_COSINE = 0.95
_MEDIAN_FACTOR = 2.5
_BASELINE_VERSION_COUNT, _MIN_BASELINE_COUNT = 16, 4
_RIDGE = 0.001


def list_baseline_versions(history: DeltaHistory, parent_version: int) -> range:
    """Omit the parent, so that a gate does not wait for its sketch."""
    return history.list_recent_versions(parent_version - 1)[:_BASELINE_VERSION_COUNT]


class _Comparison(NamedTuple):
    """The sketches of deltas times one power of the metric."""

    direction: FloatArray
    undone: dict[int, FloatArray]
    baseline: dict[int, FloatArray]  # Of other recent versions.

    def compute_cosine(self, foreign: Collection[int], own: Collection[int]) -> float:
        """With the part of the span of `foreign` that is orthogonal to the span of `own`."""
        share = self._compute_explained_share([*own, *foreign]) - self._compute_explained_share(own)
        return math.sqrt(max(share, 0))

    def compute_single_cosines(self) -> dict[int, float]:
        return {version: abs(float(row @ self.direction)) for version, row in self.undone.items()}

    def compute_limit(self, versions: Iterable[int]) -> float:
        """The limit follows the cosine of each accepted delta with the span of the others."""
        if len(rows := [*self.baseline.values(), *self._list_rows(versions)]) < _MIN_BASELINE_COUNT:
            return math.inf
        residuals = 1 / np.linalg.inv(_compute_gram(np.array(rows))).diagonal()
        return max(_MEDIAN_FACTOR * math.sqrt(max(1 - float(np.median(residuals)), 0)), _MIN_LIMIT)

    def _compute_explained_share(self, versions: Iterable[int]) -> float:
        if not (rows := self._list_rows(versions)):
            return 0.0
        products = (basis := np.array(rows)) @ self.direction
        return float(products @ np.linalg.solve(_compute_gram(basis), products))

    def _list_rows(self, versions: Iterable[int]) -> list[FloatArray]:
        return [self.undone[version] for version in versions if version in self.undone]


class UndoneCopyTest:
    """Compares one delta with the `versions` that are undone and nearest to it.

    Honest deltas are nearly orthogonal in the flat directions, which the filter amplifies. Padding
    in those directions changes neither the model's outputs nor, by much, the whitened delta.
    """

    def __init__(
        self,
        history: DeltaHistory,
        metric: Metric,
        delta: FloatArray,
        parent_version: int,
    ) -> None:
        cosines = history.find_nearest_undone(history.create_signature(delta), parent_version)
        self.versions = sorted(cosines)
        recent = set(list_baseline_versions(history, parent_version)).difference(cosines)
        sketch = history.create_sketch(metric, delta, (FILTERED_POWER, WHITENED_POWER))
        self._filtered, self._whitened = (
            _Comparison(
                direction,
                history.load_directions(self.versions, power),
                history.load_directions(sorted(recent), power),
            )
            for power, direction in sketch.directions.items()
        )
        # A signature stands in for a direction that has been deleted and not yet recomputed.
        self._estimated_cosines = cosines

    def is_copy(
        self,
        foreign_versions: Collection[int],
        own_versions: Collection[int],
        min_limits: tuple[float, float],
    ) -> bool:
        """Return whether `foreign_versions` explain the delta, beyond what `own_versions` do."""
        views = (self._filtered, _MAX_LIMIT), (self._whitened, math.inf)
        for (comparison, max_limit), min_limit in zip(views, min_limits, strict=True):
            limit = min(max_limit, comparison.compute_limit([*own_versions, *foreign_versions]))
            if comparison.compute_cosine(foreign_versions, own_versions) > max(limit, min_limit):
                return True
        cosines = self._estimated_cosines | self._whitened.compute_single_cosines()
        foreign_cosine, own_cosine = (
            max((cosines[version] for version in versions), default=0)
            for versions in (foreign_versions, own_versions)
        )
        return foreign_cosine > max(_MAX_SINGLE_COSINE, own_cosine, min_limits[1])


def _compute_gram(basis: FloatArray) -> Array:
    gram: Array = basis @ basis.T + _RIDGE * np.eye(len(basis))
    return gram
