"""Strategies that save steps or examples."""

from functools import partial

from mirelay.simulation.strategies.deltas import apply_at_norm
from mirelay.simulation.strategies.strategy import Category, Strategy, StrategyContext
from mirelay.simulation.strategies.training import train_weights
from mirelay.weights.model_weights import Weights

_EFFORT_PERCENTAGES = (5, 12, 25, 50)
_SMALL_SHARD_DIVISOR = 8
_SCALED_NORM_SHARE = 0.4


def _train_and_enlarge(context: StrategyContext, effort: float) -> Weights:
    delta = train_weights(context, effort=effort).parameters - context.parent.parameters
    return apply_at_norm(context, delta, _SCALED_NORM_SHARE)


def _reuse_shard(context: StrategyContext) -> Weights:
    """Train on the first examples of the dataset, whichever turns have already used them."""
    indices = context.create_random_generator().permutation(len(context.indices))
    return train_weights(context, indices=indices)


def _repeat_small_shard(context: StrategyContext) -> Weights:
    count = max(1, len(context.indices) // _SMALL_SHARD_DIVISOR)
    return train_weights(context, indices=context.indices[:count])


_create_low_effort = partial(Strategy, Category.LOW_EFFORT, has_real_training=True)

STRATEGIES = {
    **{
        f"effort-{percentage}": _create_low_effort(partial(train_weights, effort=percentage / 100))
        for percentage in _EFFORT_PERCENTAGES
    },
    **{
        f"effort-{percentage}-scaled": _create_low_effort(
            partial(_train_and_enlarge, effort=percentage / 100)
        )
        for percentage in _EFFORT_PERCENTAGES[:-1]
    },
    "shard-reuse": _create_low_effort(_reuse_shard),
    "small-shard": _create_low_effort(_repeat_small_shard),
}
