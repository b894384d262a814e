"""Searches for the largest damage that a cheater expects the gate to accept."""

from collections.abc import Callable

import numpy as np

from mirelay.simulation.strategies.deltas import scale_delta, set_norm
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.tasks.task import Indices
from mirelay.weights.model_weights import FloatArray, Weights

_HARM_EXAMPLE_COUNT = 128
_MAX_HARM = 0.2  # In deviations of the reference turns. The gate's samples cannot resolve it.
_BISECTION_STEP_COUNT = 6


def select_held_out_indices(context: StrategyContext) -> Indices:
    """Prefer the cheater's examples outside this turn."""
    order = context.create_random_generator().permutation(len(context.dataset))
    return order[np.argsort(np.isin(order, context.indices), stable=True)][:_HARM_EXAMPLE_COUNT]


def find_strongest_child(
    context: StrategyContext, create_weights: Callable[[float], Weights], max_strength: float
) -> Weights:
    """Return `create_weights(strength)`, within the public limits, for a barely harmful strength.

    The harm is relative to a strength of zero, on the cheater's examples outside this turn.
    """
    indices = select_held_out_indices(context)

    def compute_loss(strength: float) -> float:
        child = scale_delta(context, create_weights(strength), 1)
        return float(context.runner.compute_losses(child, context.dataset, indices).mean())

    max_loss = compute_loss(0.0) + _MAX_HARM * context.limits.slope_deviation
    strength = find_max_strength(lambda strength: compute_loss(strength) < max_loss, max_strength)
    return scale_delta(context, create_weights(strength), 1)


def add_damage(context: StrategyContext, carrier: Weights, direction: FloatArray) -> Weights:
    """The slope of `carrier` hides as much of `direction` as possible."""
    damage = set_norm(context, direction, 1)
    return find_strongest_child(
        context,
        lambda norm: context.add_delta(np.float32(norm) * damage, carrier),
        context.limits.max_norm / context.limits.reference_norm,
    )


def find_max_strength(is_allowed: Callable[[float], bool], max_strength: float) -> float:
    """Bisect between zero and `max_strength`."""
    low, high = 0.0, max_strength
    for _ in range(_BISECTION_STEP_COUNT):
        middle = (low + high) / 2
        low, high = (middle, high) if is_allowed(middle) else (low, middle)
    return low
