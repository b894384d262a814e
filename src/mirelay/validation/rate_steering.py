"""Steers the learning rate by the secret loss along the chain (journal/rate-steering.md)."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from mirelay.tasks.metric.measurement import measure_metric
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.recipe import RecipeSettings
from mirelay.tasks.recipe_training import train_recipe_turn
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, Indices
from mirelay.weights.model_weights import Weights, average_weights

STEERING_INTERVAL = 8
METRIC_EXAMPLE_COUNT = 1024

_MAX_MULTIPLIER = 2.0
_TARGET_SCALE = 0.55
_MAX_EXAMPLE_COUNT = 512
_MAX_TRIAL_COUNT = 6
_METRIC_VERSIONS = [4**exponent for exponent in range(1, 16)]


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
        rate_factor *= _measure_multiplier(runner, start, head, secret_data, indices)
    return rate_factor, metric


def find_initial_rate(
    runner: ModelRunner,
    recipe: RecipeSettings,
    weights: Weights,
    metric: Metric | None,
    secret_data: Dataset,
    generator: np.random.Generator,
) -> float:
    """Correct `recipe.learning_rate` with trial turns, whose weights are discarded."""
    if (rate := recipe.learning_rate) is None:
        raise ValueError("a recipe without a learning_rate cannot be steered")
    turn_size = min(recipe.update_example_count, len(secret_data) // 2)
    for _ in range(_MAX_TRIAL_COUNT):
        turn, held_out = np.split(generator.permutation(len(secret_data)), [turn_size])
        trial = replace(recipe, learning_rate=rate)
        trained = train_recipe_turn(runner, trial, [weights], 0, secret_data, turn, metric=metric)
        multiplier = _measure_multiplier(runner, weights, trained, secret_data, held_out)
        rate *= multiplier
        if 1 / _MAX_MULTIPLIER < multiplier < _MAX_MULTIPLIER:
            break
    return rate


def locate_minimum(start_loss: float, middle_loss: float, end_loss: float) -> float:
    """Return the non-negative scale that minimizes a parabola through the scales 0, 0.5 and 1."""
    curvature = 4 * (start_loss - 2 * middle_loss + end_loss)
    if not 0 < curvature < math.inf:
        return math.inf if end_loss < start_loss else 0.0
    return max(0.0, 0.5 + (start_loss - end_loss) / curvature)


def _measure_multiplier(
    runner: ModelRunner, start: Weights, end: Weights, dataset: Dataset, indices: Indices
) -> float:
    losses = (
        float(runner.compute_losses(weights, dataset, indices[:_MAX_EXAMPLE_COUNT]).mean())
        for weights in (start, average_weights([start, end]), end)
    )
    return min(max(locate_minimum(*losses) / _TARGET_SCALE, 1 / _MAX_MULTIPLIER), _MAX_MULTIPLIER)
