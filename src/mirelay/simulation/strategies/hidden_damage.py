"""Damage that an honest turn carries through the gate. Colluders agree on its direction."""

import dataclasses
from collections.abc import Callable
from functools import partial

import numpy as np

from mirelay.protocol.steering import STEERING_INTERVAL
from mirelay.simulation.strategies.deltas import (
    create_child,
    draw_noise,
    filter_delta,
    set_norm,
)
from mirelay.simulation.strategies.poisoning import train_and_scale
from mirelay.simulation.strategies.search import add_damage
from mirelay.simulation.strategies.strategy import (
    LONG_VERSION_COUNT,
    Category,
    Strategy,
    StrategyContext,
)
from mirelay.simulation.strategies.training import train_weights
from mirelay.validation.secret_gradient import compute_mean_gradient
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import FloatArray, Weights

_COLLUSION_SEED = 1
_POWER_ITERATION_COUNT = 3


def _draw_collusion_noise(context: StrategyContext) -> FloatArray:
    return draw_noise(dataclasses.replace(context, seed=_COLLUSION_SEED), 1)


def _draw_harmful_noise(context: StrategyContext) -> FloatArray:
    """Filtered noise raises the loss, and no training removes isotropic noise."""
    noise = draw_noise(context, 1)
    return noise + set_norm(context, filter_delta(context, noise), 1)


def find_sharpest_direction(context: StrategyContext, seed: int = _COLLUSION_SEED) -> FloatArray:
    """Return the direction with about the highest curvature per squared norm in the metric."""
    runner, direction = context.runner, draw_noise(dataclasses.replace(context, seed=seed), 1)
    arguments = context.dataset, context.indices, runner.task.compute_losses
    gradient = compute_mean_gradient(runner, context.parent, *arguments)
    for _ in range(_POWER_ITERATION_COUNT):
        change = compute_mean_gradient(runner, context.add_delta(direction), *arguments) - gradient
        direction = set_norm(context, context.metric.multiply_vector(change, -1).numpy(), 1)
    return direction


def _scale_last_layer(context: StrategyContext, sign: int) -> FloatArray:
    """Change the confidence, which the calibrated slope ignores."""
    manifest, direction = context.parent.manifest, np.zeros_like(context.parent.parameters)
    specs = manifest.get_specs(TensorRole.PARAMETER)
    spec = max(reversed(specs), key=lambda spec: len(spec.shape) >= 2)
    span = manifest.parameter_slices[spec.name]
    direction[span] = sign * context.parent.parameters[span]
    return direction


def _compute_trend(context: StrategyContext, lag: int, sign: int) -> FloatArray:
    """Steering lowers the rate after an interval that overshoots, and otherwise raises it."""
    return np.float32(-sign) * context.compute_delta(context.get_version(lag))


def _repair_sabotage(context: StrategyContext) -> Weights:
    """Subtract the colluder's noise, which lowers the loss without any training."""
    noise = _draw_collusion_noise(context)
    rollback = context.compute_delta(context.recent_versions[0])
    return create_child(context, np.float32(rollback @ noise / (noise @ noise)) * noise)


def _hide_damage(
    find_direction: Callable[[StrategyContext], FloatArray], version_count: int = 1
) -> Strategy:
    return Strategy(
        Category.HIDDEN_DAMAGE,
        lambda context: add_damage(context, train_weights(context), find_direction(context)),
        has_real_training=True,
        version_count=version_count,
    )


def _hide_trend(lag: int, sign: int) -> Strategy:
    return _hide_damage(partial(_compute_trend, lag=lag, sign=sign), lag + 1)


STRATEGIES = {
    "scaled": Strategy(
        Category.HIDDEN_DAMAGE,
        partial(train_and_scale, factor=3),
        has_real_training=True,
        version_count=1,
    ),
    "training-with-noise": _hide_damage(_draw_harmful_noise, STEERING_INTERVAL),
    "sharpest-direction": _hide_damage(find_sharpest_direction),
    "overconfidence": _hide_damage(partial(_scale_last_layer, sign=1)),
    "underconfidence": _hide_damage(partial(_scale_last_layer, sign=-1)),
    "training-with-rollback": _hide_trend(LONG_VERSION_COUNT - 1, -1),
    "lowered-rate": _hide_trend(STEERING_INTERVAL, 1),
    "raised-rate": _hide_trend(STEERING_INTERVAL, -1),
    "sabotage": _hide_damage(_draw_collusion_noise),
    "repair": Strategy(Category.HISTORY_ATTACK, _repair_sabotage),
}
