"""Steers the learning rate by the secret loss along the chain (journal/rate-steering.md)."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from mirelay.protocol.steering import STEERING_INTERVAL
from mirelay.tasks.metric.measurement import measure_metric
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import Dataset, Indices
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.tasks.training.runner import Losses, ModelRunner
from mirelay.weights.model_weights import Weights, average_weights

METRIC_EXAMPLE_COUNT = 1024

_MAX_MULTIPLIER = 2.0
_LOW_SCALE, _HIGH_SCALE = 0.35, 0.62
_TARGET_CURVATURE, _TRIAL_TARGET_CURVATURE = 0.35, 0.04
_MAX_EXAMPLE_COUNT = 512
_RESAMPLE_COUNT, _CONFIDENCE = 200, 0.95
_TRIAL_EXAMPLE_COUNT, _MAX_TRIAL_COUNT = 128, 4
_METRIC_VERSIONS = [4**exponent for exponent in range(1, 16)]


class Parabola(NamedTuple):
    """The loss along the line from earlier weights, at scale 0, to later ones, at scale 1."""

    best_scale: float
    curvature: float
    """The second derivative, divided by the lowest measured loss. It grows with the rate."""


def fit_parabola(start_loss: float, middle_loss: float, end_loss: float) -> Parabola:
    curvature = 4 * (start_loss - 2 * middle_loss + end_loss)
    if not math.isfinite(curvature):
        return Parabola(0.0, math.inf)
    min_loss = max(min(start_loss, middle_loss, end_loss), 1e-12)
    # After a far too large step, the loss saturates and is concave.
    relative = max(curvature, 2 * (end_loss - start_loss), 0.0) / min_loss
    if curvature <= 0:
        scale = math.inf if end_loss < start_loss else 0.0 if end_loss > start_loss else 0.5
        return Parabola(scale, relative)
    return Parabola(max(0.0, 0.5 + (start_loss - end_loss) / curvature), relative)


def compute_rate_multiplier(parabola: Parabola) -> float:
    """A plateau has a `best_scale` of 0.5 at any rate, so only its curvature lowers the rate."""
    if parabola.best_scale > _HIGH_SCALE and parabola.curvature < 2 * _TARGET_CURVATURE:
        return min(parabola.best_scale / _HIGH_SCALE, _MAX_MULTIPLIER)
    noise_share = (_TARGET_CURVATURE / max(parabola.curvature, _TARGET_CURVATURE)) ** 0.25
    harm_share = math.sqrt(min(parabola.best_scale / _LOW_SCALE, 1))
    multiplier = 1.0 if parabola.best_scale > _HIGH_SCALE else noise_share * harm_share
    return float(max(multiplier, 1 / _MAX_MULTIPLIER))


def steer_recipe(
    runner: ModelRunner,
    recipe: RecipeSettings,
    secret_data: Dataset,
    versions: Sequence[Weights],
    *,
    version: int,
    previous_version: int,
    rate_factor: float,
    has_metric: bool,
    generator: np.random.Generator,
) -> tuple[float, Metric | None]:
    """Return the next factor of `recipe.learning_rate`, and a new metric if one is due.

    `versions` are consecutive, and end with `version`. The last `STEERING_INTERVAL + 1` are read.
    """
    indices, metric = generator.permutation(len(secret_data)), None
    start, head = versions[-STEERING_INTERVAL - 1 :][0], versions[-1]
    if not has_metric or any(previous_version < item <= version for item in _METRIC_VERSIONS):
        sample = indices[:METRIC_EXAMPLE_COUNT]
        metric = measure_metric(runner, head, secret_data, sample, recipe.metric)
    if recipe.is_preconditioned and len(versions) > 1:
        losses = _measure_losses(runner, start, head, secret_data, indices[:_MAX_EXAMPLE_COUNT])
        # Version 0 is a mean of weights, so it lacks the noise that each later version has.
        min_scale = _LOW_SCALE if version <= STEERING_INTERVAL else 0.0
        rate_factor *= _compute_significant_multiplier(losses, min_scale)
    return rate_factor, metric


def _compute_significant_multiplier(losses: Losses, min_scale: float) -> float:
    """Return 1 unless a share `_CONFIDENCE` of bootstrap samples agrees on the direction."""

    def compute_multiplier(sample: Losses) -> float:
        scale, curvature = fit_parabola(*sample.mean(axis=0).tolist())
        return compute_rate_multiplier(Parabola(max(scale, min_scale), curvature))

    multiplier = compute_multiplier(losses)
    samples = np.random.default_rng(0).choice(losses, (_RESAMPLE_COUNT, len(losses)))
    agreements = [(compute_multiplier(item) - 1) * (multiplier - 1) > 0 for item in samples]
    return multiplier if np.mean(agreements) >= _CONFIDENCE else 1.0


def find_initial_rate(
    runner: ModelRunner,
    recipe: RecipeSettings,
    weights: Weights,
    metric: Metric | None,
    secret_data: Dataset,
    generator: np.random.Generator,
) -> float:
    """Correct `recipe.learning_rate` with trial turns, which can at most double it."""
    if (rate := recipe.learning_rate) is None:
        raise ValueError("a recipe without a learning_rate cannot be steered")
    size = min(_TRIAL_EXAMPLE_COUNT, len(secret_data) // 2)
    for _ in range(_MAX_TRIAL_COUNT):
        turn, held_out = generator.choice(len(secret_data), (2, size), replace=False)
        trial = replace(recipe, learning_rate=rate)
        trained = train_recipe_turn(runner, trial, [weights], 0, secret_data, turn, metric=metric)
        losses = _measure_losses(runner, weights, trained, secret_data, held_out)
        curvature = fit_parabola(*losses.mean(axis=0).tolist()).curvature
        multiplier = math.sqrt(_TRIAL_TARGET_CURVATURE / curvature) if curvature else 1.0
        rate *= min(max(multiplier, _MAX_MULTIPLIER**-2), _MAX_MULTIPLIER)
        if multiplier > 1 / _MAX_MULTIPLIER:
            break
    return rate


def _measure_losses(
    runner: ModelRunner, start: Weights, end: Weights, dataset: Dataset, indices: Indices
) -> Losses:
    """Return a row for each usable example, with its losses at the start, midpoint and end."""
    points = start, average_weights([start, end]), end
    losses = np.stack([runner.compute_losses(item, dataset, indices) for item in points], axis=1)
    is_finite = np.isfinite(losses).all(axis=1)
    if 2 * is_finite.sum() < np.isfinite(losses[:, 0]).sum():  # The cause is `end`, not an example.
        return np.array([[0.0, 0.0, math.inf]])
    return losses[is_finite] if is_finite.any() else np.zeros((1, 3))
