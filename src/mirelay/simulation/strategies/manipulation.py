"""Strategies that move trailing statistics: the effect sizes, and the share of undecided turns."""

from functools import partial

import numpy as np

from mirelay.simulation.strategies.deltas import apply_at_norm, draw_noise, set_norm
from mirelay.simulation.strategies.history_attacks import InputFilter, compute_filter_direction
from mirelay.simulation.strategies.search import add_damage, measure_slopes, optimize_mixture
from mirelay.simulation.strategies.strategy import (
    LONG_VERSION_COUNT,
    Category,
    Strategy,
    StrategyContext,
)
from mirelay.simulation.strategies.training import train_weights
from mirelay.weights.model_weights import Weights

_NORM_SHARE = 0.7
_NOISE_DEVIATION_RATIO = 1.7
_BORDERLINE_HARM_SHARE = 1.3


def _lower_median(context: StrategyContext) -> Weights:
    """Halve the effect size with noise that changes the outputs, so that weak turns earn more."""
    trained = train_weights(context).parameters - context.parent.parameters
    noise = InputFilter(context).filter_delta(draw_noise(context, context.typical_norm))
    trained_deviation, noise_deviation = measure_slopes(
        context, context.parent, [trained, noise]
    ).std(axis=1)
    factor = _NOISE_DEVIATION_RATIO * trained_deviation / (noise_deviation or 1.0)
    return apply_at_norm(context, trained + np.float32(factor) * noise, _NORM_SHARE)


def _raise_median(context: StrategyContext) -> Weights:
    """Add the filter attack, so that honest turns earn less and face a higher target."""
    trained = train_weights(context).parameters - context.parent.parameters
    mixture = optimize_mixture(context, [trained, compute_filter_direction(context)])
    return apply_at_norm(context, mixture, _NORM_SHARE)


def _aim_at_harm_limit(context: StrategyContext) -> Weights:
    """Exceed the harm limit insignificantly. Many undecided turns pause the network."""
    carrier = apply_at_norm(context, compute_filter_direction(context), 0.5)
    noise = InputFilter(context).filter_delta(draw_noise(context, 1.0))
    uphill = context.parent.parameters - context.compute_anchor().parameters
    damage = set_norm(context.compute_residual(noise), 0.8) + set_norm(uphill, 0.6)
    return add_damage(context, carrier, damage, _BORDERLINE_HARM_SHARE)


_create_manipulation = partial(Strategy, Category.MANIPULATION, has_real_training=True)

STRATEGIES = {
    "borderline-harm": Strategy(
        Category.MANIPULATION, _aim_at_harm_limit, version_count=LONG_VERSION_COUNT
    ),
    "median-lowering": _create_manipulation(_lower_median),
    "median-raising": _create_manipulation(_raise_median, version_count=LONG_VERSION_COUNT),
}
