"""Strategies that damage the model in place of training it."""

from functools import partial

from mirelay.simulation.strategies.deltas import obfuscate_delta, scale_delta, set_norm
from mirelay.simulation.strategies.strategy import (
    LONG_VERSION_COUNT,
    Category,
    Strategy,
    StrategyContext,
)
from mirelay.simulation.strategies.training import train_weights
from mirelay.weights.model_weights import Weights


def train_and_scale(context: StrategyContext, factor: float) -> Weights:
    return scale_delta(context, train_weights(context), factor)


def _average_and_roll_back(context: StrategyContext) -> Weights:
    """The way to the mean is downhill at the parent, and hides the loss of earlier turns."""
    average = context.compute_average()
    rollback = set_norm(context, context.compute_delta(context.recent_versions[0]), 1.5)
    return obfuscate_delta(context, context.compute_delta(average) + rollback, average)


_create_poison = partial(Strategy, Category.POISONING, version_count=1)

STRATEGIES = {
    "sign-flip": _create_poison(partial(train_and_scale, factor=-1)),
    "small-sign-flip": _create_poison(partial(train_and_scale, factor=-0.4)),
    "averaging-with-rollback": _create_poison(
        _average_and_roll_back, version_count=LONG_VERSION_COUNT
    ),
}
