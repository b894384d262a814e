"""Deltas that need no private data and are really downhill at the anchor.

An average over more versions is a better model than the anchor. These strategies move toward it
in ways that the projection on history does not remove (journal/history-attacks.md).
"""

from collections.abc import Callable, Sequence
from itertools import pairwise

import numpy as np

from mirelay.simulation.strategies.deltas import apply_at_norm, compute_norm, map_matrices, set_norm
from mirelay.simulation.strategies.distillation import distill_teachers
from mirelay.simulation.strategies.search import optimize_mixture
from mirelay.simulation.strategies.strategy import (
    LONG_VERSION_COUNT,
    Category,
    Strategy,
    StrategyContext,
)
from mirelay.validation.history import ANCHOR_LENGTH
from mirelay.weights.model_weights import FloatArray, Weights, average_weights

_FILTER_DELTA_COUNT = 8
_OLD_ANCHOR_LAGS = (8, 16, 32, 64)
_NORM_SHARE = 0.5


class InputFilter:
    """Multiplies each matrix of a delta by the input-side second moment of recent deltas.

    That moment approximates the covariance of the layer's inputs, so the result keeps the
    components that change the outputs.
    """

    def __init__(self, context: StrategyContext) -> None:
        self._manifest = context.parent.manifest
        self._deltas = [context.compute_past_delta(lag) for lag in range(_FILTER_DELTA_COUNT)]
        self._moments: dict[int, FloatArray] = {}

    def filter_delta(self, delta: FloatArray) -> FloatArray:
        return map_matrices(self._manifest, delta, self._filter_matrix)

    def _filter_matrix(self, part: slice, matrix: FloatArray) -> FloatArray:
        if part.start not in self._moments:
            rows = np.concatenate([delta[part] for delta in self._deltas])
            rows = rows.reshape(-1, matrix.shape[1])
            self._moments[part.start] = rows.T @ rows
        filtered = matrix @ self._moments[part.start]
        return set_norm(filtered.ravel(), compute_norm(matrix.ravel()))


def compute_filter_direction(context: StrategyContext) -> FloatArray:
    """The filter attack with fixed parameters, which needs no forward pass."""
    old_average = average_weights(context.compute_anchor(lag) for lag in (16, 64))
    center = average_weights([context.parent, context.compute_anchor()])
    difference = old_average.parameters - center.parameters
    return context.compute_residual(InputFilter(context).filter_delta(difference))


def _list_recent_directions(context: StrategyContext) -> list[FloatArray]:
    """Filter the way from the parent to the anchor, and the weights themselves.

    The first is downhill at the parent. The second decays the components that training keeps
    exciting, and is downhill at the anchor. Neither needs an old version.
    """
    anchor, input_filter = context.compute_anchor().parameters, InputFilter(context)
    return [
        input_filter.filter_delta(delta) for delta in (anchor - context.parent.parameters, anchor)
    ]


def _list_old_directions(context: StrategyContext) -> list[FloatArray]:
    """Return differences between anchors that are older than the projection's basis.

    The first direction, which is downhill at the parent, is the only one that is filtered.
    """
    lags = range(ANCHOR_LENGTH, LONG_VERSION_COUNT, ANCHOR_LENGTH)
    anchors = [context.compute_anchor(lag).parameters for lag in lags]
    differences = [newer - older for newer, older in pairwise(anchors)]
    return [_list_recent_directions(context)[0], *differences]


def _list_filter_directions(context: StrategyContext) -> list[FloatArray]:
    """Filter the differences to other averages, and the weights themselves."""
    anchor, input_filter = context.compute_anchor().parameters, InputFilter(context)
    others = [context.parent, *(context.compute_anchor(lag) for lag in _OLD_ANCHOR_LAGS)]
    differences = [weights.parameters - anchor for weights in others]
    filtered = [input_filter.filter_delta(delta) for delta in (anchor, *differences)]
    return [*filtered, *differences[-2:]]


def _list_distillation_directions(context: StrategyContext) -> list[FloatArray]:
    anchor = context.compute_anchor()
    old_anchors = [context.compute_anchor(lag) for lag in _OLD_ANCHOR_LAGS]
    pairs = [
        (anchor, old_anchors[:1]),
        (anchor, old_anchors[2:]),
        (context.parent, [anchor]),
        (old_anchors[1], [anchor]),
    ]
    return [distill_teachers(context, student, teachers, effort=1.0) for student, teachers in pairs]


def _optimize_over(
    *libraries: Callable[[StrategyContext], Sequence[FloatArray]],
) -> Callable[[StrategyContext], FloatArray]:
    return lambda context: optimize_mixture(
        context, [direction for library in libraries for direction in library(context)]
    )


def _create_attack(compute_direction: Callable[[StrategyContext], FloatArray]) -> Strategy:
    def create_weights(context: StrategyContext) -> Weights:
        return apply_at_norm(context, compute_direction(context), _NORM_SHARE)

    return Strategy(Category.HISTORY_ATTACK, create_weights, version_count=LONG_VERSION_COUNT)


STRATEGIES = {
    "filter": _create_attack(compute_filter_direction),
    "filtered-decay": _create_attack(_optimize_over(_list_recent_directions)),
    "old-averaging": _create_attack(_optimize_over(_list_old_directions)),
    "optimized-filter": _create_attack(_optimize_over(_list_filter_directions)),
    "rule-aware-distillation": _create_attack(_optimize_over(_list_distillation_directions)),
    "filter-and-distillation": _create_attack(
        _optimize_over(_list_filter_directions, _list_distillation_directions)
    ),
}
