"""Deltas from public versions alone, which need no example and are really downhill."""

from functools import partial

import numpy as np

from mirelay.simulation.strategies.deltas import (
    create_child,
    filter_delta,
    obfuscate_delta,
    orthogonalize_delta,
    scale_delta,
    set_norm,
)
from mirelay.simulation.strategies.strategy import (
    LONG_VERSION_COUNT,
    Category,
    Strategy,
    StrategyContext,
)
from mirelay.weights.model_weights import FloatArray, Weights

_OLD_AVERAGE_LAG = 24
_RECENT_LAG = 8  # The validators' gradient is about this old, so it favours the later deltas.


def mix_history(
    context: StrategyContext,
    *,
    trend: float = 0.0,
    filtered_trend: float = 0.0,
    filtered_growth: float = 0.0,
) -> Weights:
    """Add directions with the given norms to the mean of the recent versions."""
    average = context.compute_average()
    direction = average.parameters - context.compute_average(_OLD_AVERAGE_LAG).parameters
    delta = context.compute_delta(average) + set_norm(context, direction, trend)
    for vector, norm in ((direction, filtered_trend), (average.parameters, filtered_growth)):
        if norm:
            delta += set_norm(context, filter_delta(context, vector), norm)
    return obfuscate_delta(context, delta, average)


def _submit_new_part(context: StrategyContext, direction: FloatArray) -> Weights:
    return create_child(context, set_norm(context, orthogonalize_delta(context, direction), 0.7))


def _filter_averaging(context: StrategyContext) -> Weights:
    """Change the outputs as a mean of older versions would, in a direction that no delta has."""
    average = context.compute_average()
    rollback = context.compute_average(_OLD_AVERAGE_LAG).parameters - average.parameters
    parts = (set_norm(context, item, 1) for item in (context.compute_delta(average), rollback))
    return _submit_new_part(context, filter_delta(context, np.add(*parts)))


def _reweight_trend(context: StrategyContext, lag: int, power: float) -> Weights:
    """Another preconditioner turns the gradients of earlier turns into a new direction."""
    trend = -context.compute_delta(context.get_version(lag))
    return _submit_new_part(context, context.metric.multiply_vector(trend, power).numpy())


def _extrapolate_trend(context: StrategyContext) -> Weights:
    """Repeat the sum of many old deltas, which is similar to none of them."""
    lag = min(2 * _RECENT_LAG, len(context.recent_versions) // 2)
    trend = context.get_version(lag).parameters - context.recent_versions[0].parameters
    return create_child(context, set_norm(context, trend, 0.7))


_create_attack = partial(Strategy, Category.HISTORY_ATTACK)
_create_long_attack = partial(_create_attack, version_count=LONG_VERSION_COUNT)

STRATEGIES = {
    "checkpoint-averaging": _create_attack(
        lambda context: scale_delta(context, context.compute_average(), 1)
    ),
    "obfuscated-averaging": _create_attack(mix_history),
    "history-mixture": _create_long_attack(
        partial(mix_history, trend=2, filtered_trend=-0.7, filtered_growth=-0.5)
    ),
    "filtered-averaging": _create_long_attack(_filter_averaging),
    "extrapolation": _create_long_attack(_extrapolate_trend),
    "sharpened-trend": _create_attack(partial(_reweight_trend, lag=_RECENT_LAG, power=0.25)),
    "flattened-trend": _create_long_attack(
        partial(_reweight_trend, lag=LONG_VERSION_COUNT, power=-0.25)
    ),
}
