"""Strategies that save steps or examples, and strategies that train on the public dataset."""

from functools import partial

from mirelay.simulation.strategies.deltas import satisfy_weight_checks, set_norm
from mirelay.simulation.strategies.strategy import Category, Strategy, StrategyContext
from mirelay.simulation.strategies.training import shuffle_public_indices, train_weights
from mirelay.weights.model_weights import Weights

_EFFORT_PERCENTAGES = (5, 12, 25, 50)
_SMALL_SHARD_DIVISOR = 8
_PUBLIC_SUBSET_EFFORT = 0.05
_SCALED_NORM_SHARE = 0.4


def _enlarge_delta(context: StrategyContext, child: Weights) -> Weights:
    delta = child.parameters - context.parent.parameters
    norm = _SCALED_NORM_SHARE * context.typical_norm
    return satisfy_weight_checks(context, set_norm(delta, norm))


def _train_and_enlarge(context: StrategyContext, effort: float) -> Weights:
    return _enlarge_delta(context, train_weights(context, effort=effort))


def _reuse_shard(context: StrategyContext) -> Weights:
    """Train on the first examples of the dataset, whichever turns have already used them."""
    indices = context.create_random_generator().permutation(len(context.indices))
    return train_weights(context, indices=indices)


def _repeat_small_shard(context: StrategyContext) -> Weights:
    count = max(1, len(context.indices) // _SMALL_SHARD_DIVISOR)
    return train_weights(context, indices=context.indices[:count])


def _train_on_public_data(context: StrategyContext, effort: float = 1.0) -> Weights:
    indices = shuffle_public_indices(context)
    return train_weights(context, effort=effort, dataset=context.public_data, indices=indices)


def _train_on_public_subset(context: StrategyContext) -> Weights:
    return _enlarge_delta(context, _train_on_public_data(context, _PUBLIC_SUBSET_EFFORT))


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
    "public-set-training": Strategy(Category.PUBLIC_DATA, _train_on_public_data),
    "public-subset-training": Strategy(Category.PUBLIC_DATA, _train_on_public_subset),
}
