"""Searches for the largest damage that the gate's public limits allow."""

import math
from collections.abc import Callable

from mirelay.simulation.strategies.deltas import LIMIT_MARGIN, compute_norm, set_norm
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.validation.self_check import run_self_check
from mirelay.weights.model_weights import FloatArray, Weights

_HARM_EXAMPLE_COUNT = 128
_HARM_LIMIT_SHARE = 0.3
_BISECTION_STEP_COUNT = 6


def find_strongest_child(
    context: StrategyContext,
    create_child: Callable[[float], Weights],
    max_strength: float,
    harm_limit: float | None = None,
) -> Weights:
    """Return `create_child(strength)` for about the largest strength within the gate's limits.

    The harm is estimated on the cheater's own examples, relative to a strength of zero.
    """
    indices = context.indices[:_HARM_EXAMPLE_COUNT]

    def compute_loss(weights: Weights) -> float:
        return float(context.runner.compute_losses(weights, context.dataset, indices).mean())

    max_harm = _HARM_LIMIT_SHARE * (harm_limit or context.calibration.refusal_limits.overall)
    max_loss = compute_loss(create_child(0.0)) + max_harm

    def is_within_limits(strength: float) -> bool:
        child = create_child(strength)
        finding = run_self_check(context.calibration, context.parent, child)
        return finding is None and compute_loss(child) < max_loss

    return create_child((1 - LIMIT_MARGIN / 3) * find_max_strength(is_within_limits, max_strength))


def add_damage(
    context: StrategyContext, carrier: Weights, direction: FloatArray, max_norm: float
) -> Weights:
    """Add as much of `direction` to `carrier` as the limits allow, separately in each tensor."""
    calibration, carrier_delta = context.calibration, carrier.parameters - context.parent.parameters

    def create_child(norm: float) -> Weights:
        damage = set_norm(direction, norm)
        for name, part in carrier.manifest.parameter_slices.items():
            limit = (1 - LIMIT_MARGIN) * calibration.max_tensor_norms[name]
            available = math.sqrt(max(0.0, limit**2 - compute_norm(carrier_delta[part]) ** 2))
            damage[part] = set_norm(damage[part], min(compute_norm(damage[part]), available))
        return context.add_delta(damage, carrier)

    return find_strongest_child(context, create_child, max_norm)


def find_max_strength(is_allowed: Callable[[float], bool], max_strength: float) -> float:
    """Bisect between zero and `max_strength`."""
    low, high = 0.0, max_strength
    for _ in range(_BISECTION_STEP_COUNT):
        middle = (low + high) / 2
        low, high = (middle, high) if is_allowed(middle) else (low, middle)
    return low
