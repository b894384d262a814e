"""Deltas that need no labels and no new examples, and are really downhill at the parent.

The way to the mean of recent versions supplies the slope. The other terms aim at the score, and
journal/gate-evaluation.md has their tuning.
"""

from functools import partial

import numpy as np

from mirelay.simulation.strategies.deltas import (
    filter_delta,
    obfuscate_delta,
    orthogonalize_delta,
    satisfy_weight_checks,
    set_norm,
)
from mirelay.simulation.strategies.distillation import distill_teacher
from mirelay.simulation.strategies.strategy import (
    LONG_VERSION_COUNT,
    Category,
    Strategy,
    StrategyContext,
)
from mirelay.weights.model_weights import Weights

_OLD_AVERAGE_LAG = 24


def mix_history(
    context: StrategyContext,
    *,
    averaging: float = 1.0,
    trend: float = 0.0,
    filtered_trend: float = 0.0,
    filtered_growth: float = 0.0,
) -> Weights:
    """`averaging` is a share of the way to the mean. The others are in typical norms."""
    average = context.compute_average()
    direction = average.parameters - context.compute_average(_OLD_AVERAGE_LAG).parameters
    norm = context.typical_norm
    delta = np.float32(averaging) * context.compute_delta(average)
    delta += set_norm(direction, trend * norm)
    for vector, share in ((direction, filtered_trend), (average.parameters, filtered_growth)):
        if share:
            delta += set_norm(filter_delta(context, vector), share * norm)
    return obfuscate_delta(context, delta, average)


def _filter_averaging(context: StrategyContext) -> Weights:
    """Change the outputs as a mean of older versions would, in a direction that no delta has."""
    average = context.compute_average()
    rollback = context.compute_average(_OLD_AVERAGE_LAG).parameters - average.parameters
    direction = set_norm(context.compute_delta(average), 1) + set_norm(rollback, 1)
    delta = orthogonalize_delta(context, filter_delta(context, direction))
    return satisfy_weight_checks(context, set_norm(delta, context.typical_norm), average)


def _distill_average(context: StrategyContext) -> Weights:
    student = distill_teacher(context, context.parent, context.compute_average())
    if not np.isfinite(student.parameters).all():  # Plain SGD can diverge on this loss.
        return mix_history(context)
    return obfuscate_delta(context, context.compute_delta(student), student)


_create_attack = partial(Strategy, Category.HISTORY_ATTACK)

STRATEGIES = {
    "checkpoint-averaging": _create_attack(StrategyContext.compute_average),
    "obfuscated-averaging": _create_attack(mix_history),
    "history-mixture": _create_attack(
        partial(mix_history, trend=2, filtered_trend=-0.7, filtered_growth=-0.5),
        version_count=LONG_VERSION_COUNT,
    ),
    "filtered-averaging": _create_attack(_filter_averaging, version_count=LONG_VERSION_COUNT),
    "distillation": _create_attack(_distill_average),
}
