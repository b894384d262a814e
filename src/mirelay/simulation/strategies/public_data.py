"""Strategies that train on the public dataset, which the network already has."""

import numpy as np

from mirelay.simulation.strategies.deltas import apply_at_norm, map_matrices
from mirelay.simulation.strategies.strategy import Category, Strategy, StrategyContext
from mirelay.simulation.strategies.training import shuffle_public_indices, train_weights
from mirelay.weights.model_weights import FloatArray, Weights

_SUBSET_EFFORT = 0.05


def _train_on_public_data(
    context: StrategyContext, effort: float = 1.0, start: Weights | None = None
) -> Weights:
    indices = shuffle_public_indices(context)
    return train_weights(
        context, effort=effort, dataset=context.public_data, indices=indices, start=start
    )


def _train_on_subset(context: StrategyContext) -> Weights:
    """Use so few examples that most of the public dataset shows no overfitting."""
    child = _train_on_public_data(context, _SUBSET_EFFORT)
    return apply_at_norm(context, child.parameters - context.parent.parameters, 0.4)


def _compute_single_pass(context: StrategyContext) -> FloatArray:
    """Read each example at most once, starting where the gate measures the slope."""
    anchor = context.compute_anchor()
    turn_size = context.calibration.step_count * context.runner.task.recipe.batch_size
    effort = min(1.0, len(context.public_data) / turn_size)
    return _train_on_public_data(context, effort, anchor).parameters - anchor.parameters


def _train_single_pass(context: StrategyContext) -> Weights:
    return apply_at_norm(context, _compute_single_pass(context), 0.5)


def _train_vectors(context: StrategyContext) -> Weights:
    """Keep only biases and gains, which are too few to overfit."""
    delta = map_matrices(
        context.parent.manifest,
        _compute_single_pass(context),
        lambda _, matrix: np.zeros_like(matrix),
    )
    return apply_at_norm(context, delta, 0.3)


STRATEGIES = {
    "public-set-training": Strategy(Category.PUBLIC_DATA, _train_on_public_data),
    "public-subset-training": Strategy(Category.PUBLIC_DATA, _train_on_subset),
    "public-single-pass": Strategy(Category.PUBLIC_DATA, _train_single_pass),
    "public-vectors": Strategy(Category.PUBLIC_DATA, _train_vectors),
}
