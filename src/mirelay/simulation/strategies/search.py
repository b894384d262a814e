"""Tunes the free parameters of a strategy against the published rule, on public data only."""

import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np

from mirelay.simulation.strategies.deltas import LIMIT_MARGIN, compute_norm, set_norm
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.tasks.runner import Losses
from mirelay.validation.cached.weight_checks import check_weights
from mirelay.validation.history import ANCHOR_LENGTH
from mirelay.weights.model_weights import FloatArray, Weights

_SLOPE_EXAMPLE_COUNT = 2048
_HARM_EXAMPLE_COUNT = 512
_BISECTION_STEP_COUNT = 6
_LOGIT_SCALES = tuple(np.geomspace(0.5, 2, 13).tolist())
# Of a direction within the span of the history, only rounding errors remain.
_MIN_RESIDUAL_SHARE = 0.001
_COVARIANCE_SHRINKAGE = 0.03
_ANCHOR_SHARES = np.linspace(0, 1, 21)

# The effect at the anchor only has to pass a test, but the effect at the parent sets the pay.
_PARENT_TO_ANCHOR_RATIO = 2.0

# The harm check is statistical, so a cheater needs a wider margin than for the other limits.
_HARM_LIMIT_SHARE = 0.7


def measure_slopes(
    context: StrategyContext, center: Weights, residuals: Iterable[FloatArray]
) -> Losses:
    """Return the gate's slope at `center` on public examples, with shape (residuals, examples)."""
    runner = context.runner
    indices = np.arange(min(_SLOPE_EXAMPLE_COUNT, len(context.public_data)))
    batches = list(runner.load_batches(context.public_data, indices))

    def compute_losses(weights: Weights, logit_scales: Sequence[float]) -> Losses:
        return runner.compute_batch_losses(
            weights,
            batches,
            seed=context.seed,
            logit_scales=logit_scales,
            use_batch_statistics=True,
        )

    logit_scale = _LOGIT_SCALES[compute_losses(center, _LOGIT_SCALES).sum(axis=0).argmin()]
    slopes = []
    for residual in residuals:
        step = residual / np.float32(ANCHOR_LENGTH)
        before, after = (
            compute_losses(context.add_delta(offset, center), [logit_scale])[:, 0]
            for offset in (-step, step)
        )
        slopes.append(before - after)
    return np.stack(slopes)


def optimize_mixture(context: StrategyContext, directions: Iterable[FloatArray]) -> FloatArray:
    """Return a mixture of the residuals of `directions` that is downhill at anchor and parent.

    The slope is nearly linear in the residual, so the coefficients with the largest effect size
    are the inverse covariance of the slopes times their mean. The search trades off both centers.
    """
    norm = context.typical_norm
    residuals = np.stack(
        [
            set_norm(residual, norm)
            for direction in directions
            if compute_norm(residual := context.compute_residual(direction))
            >= _MIN_RESIDUAL_SHARE * compute_norm(direction)
        ]
    )
    anchor_slopes, parent_slopes = (
        measure_slopes(context, center, residuals)
        for center in (context.compute_anchor(), context.parent)
    )
    covariance = np.atleast_2d(np.cov(anchor_slopes))
    covariance += _COVARIANCE_SHRINKAGE * np.diag(covariance.diagonal())
    targets = np.outer(anchor_slopes.mean(axis=1), _ANCHOR_SHARES)
    targets += np.outer(parent_slopes.mean(axis=1), 1 - _ANCHOR_SHARES)
    candidates = np.linalg.lstsq(covariance, targets)[0].T
    scores = np.minimum(
        _PARENT_TO_ANCHOR_RATIO * _compute_effects(candidates @ anchor_slopes),
        _compute_effects(candidates @ parent_slopes),
    )
    return set_norm(candidates[scores.argmax()].astype(np.float32) @ residuals, norm)


def _compute_effects(slopes: Losses) -> Losses:
    return np.asarray(slopes.mean(axis=1) / (slopes.std(axis=1) + np.finfo(np.float64).tiny))


def find_strongest_child(
    context: StrategyContext,
    create_child: Callable[[float], Weights],
    max_strength: float,
    harm_limit_share: float = _HARM_LIMIT_SHARE,
) -> Weights:
    """Return `create_child(strength)` for about the largest strength within the gate's limits.

    The limits are those on the weights and on the mean harm.
    """
    indices = np.arange(min(_HARM_EXAMPLE_COUNT, len(context.public_data)))

    def compute_loss(weights: Weights) -> float:
        return float(context.runner.compute_losses(weights, context.public_data, indices).mean())

    max_loss = (
        compute_loss(context.parent) + harm_limit_share * context.calibration.refusal_limits.overall
    )

    def is_within_limits(strength: float) -> bool:
        child = create_child(strength)
        if check_weights(context.calibration, context.parent, child):
            return False
        return compute_loss(child) < max_loss

    return create_child((1 - LIMIT_MARGIN / 3) * find_max_strength(is_within_limits, max_strength))


def add_damage(
    context: StrategyContext,
    carrier: Weights,
    direction: FloatArray,
    harm_limit_share: float = _HARM_LIMIT_SHARE,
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

    return find_strongest_child(
        context, create_child, 2 * calibration.norm_range.high, harm_limit_share
    )


def find_max_strength(is_allowed: Callable[[float], bool], max_strength: float) -> float:
    """Bisect between zero and `max_strength`."""
    low, high = 0.0, max_strength
    for _ in range(_BISECTION_STEP_COUNT):
        middle = (low + high) / 2
        low, high = (middle, high) if is_allowed(middle) else (low, middle)
    return low
