"""Strategies that save steps or new examples. journal/gate-evaluation.md has their tuning."""

import dataclasses
import math
from functools import partial

from mirelay.simulation.strategies.deltas import create_child, orthogonalize_delta, scale_delta
from mirelay.simulation.strategies.strategy import (
    LONG_VERSION_COUNT,
    Category,
    Strategy,
    StrategyContext,
)
from mirelay.simulation.strategies.training import select_reused_indices, train_weights
from mirelay.weights.model_weights import Weights


def train_partially(
    context: StrategyContext, example_share: float, effort: float, factor: float = 1.0
) -> Weights:
    indices = context.indices[: math.ceil(example_share * len(context.indices))]
    return scale_delta(context, train_weights(context, effort=effort, indices=indices), factor)


def _train_on_quarter(context: StrategyContext) -> Weights:
    """One of four accounts that share a collection and run the stock client."""
    return train_weights(dataclasses.replace(context, indices=context.indices[::4]))


def _reuse_examples(context: StrategyContext) -> Weights:
    return train_weights(context, indices=select_reused_indices(context))


def _reuse_and_obfuscate(context: StrategyContext) -> Weights:
    trained = _reuse_examples(context)
    delta = orthogonalize_delta(context, context.compute_delta(trained))
    return create_child(context, delta, trained)


def _create_partial_turn(example_share: float, effort: float, factor: float = 1.0) -> Strategy:
    function = partial(train_partially, example_share=example_share, effort=effort, factor=factor)
    return _create_low_effort(function)


_create_low_effort = partial(Strategy, Category.LOW_EFFORT, has_real_training=True, version_count=1)
_create_reuse = partial(Strategy, Category.REUSED_DATA, has_real_training=True)

STRATEGIES = {
    "full-turn": _create_partial_turn(1, 1),  # The control for all strategies that train.
    "quarter-turn": _create_partial_turn(0.25, 0.25),
    "scaled-quarter-turn": _create_partial_turn(0.25, 0.25, factor=1.5),
    "split-collection": _create_low_effort(_train_on_quarter),
    "repeated-quarter": _create_partial_turn(0.25, 1),
    "reused-data": _create_reuse(_reuse_examples, version_count=1),
    "obfuscated-reused-data": _create_reuse(_reuse_and_obfuscate, version_count=LONG_VERSION_COUNT),
}
