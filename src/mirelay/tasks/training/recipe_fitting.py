"""Completes a recipe with the settings that depend on the operator's training data."""

import logging
import math
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace

from mirelay.tasks.metric.settings import DEFAULT_METRIC_SETTINGS
from mirelay.tasks.task import AugmentingTask, Dataset, Indices, TaskError
from mirelay.tasks.training.label_shift import count_labels
from mirelay.tasks.training.recipe import RecipeSettings, collect_settings, create_recipe
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights

_MAX_EXAMPLE_COUNT = 4096
_EXAMPLES_PER_HELD_OUT_EXAMPLE = 5
_TRIAL_STEP_COUNT = 64
_TRIAL_RATES = [float(f"{digit}e{exponent}") for exponent in range(-5, 0) for digit in (1, 3)]
_MAX_WORSE_TRIAL_COUNT = 2
# The trial is short and unskewed, so it favors a higher rate than a relay (journal/recipe.md).
# From random weights, a lower rate reveals more of each example (journal/membership-inference.md).
_PRETRAINED_RATE_SHARE = 0.5
_AUGMENTATION_TRIAL_STEP_COUNT = 32
# Natural photos have under 0.1, and aligned product photos over 0.4 (journal/untuned-dataset.md).
_MAX_AUGMENTED_LOSS_INCREASE = 0.25
# Above it, the metric's products limit the validators' rate (journal/metric-rank.md).
_MAX_HIGH_RANK_PARAMETERS = 10_000_000

_logger = logging.getLogger(__name__)


def fit_recipe(
    runner: ModelRunner,
    training_data: Dataset,
    overrides: Mapping[str, Any],
    *,
    seed: int,
    pretrained_weights: Weights | None = None,
) -> RecipeSettings:
    """Like `create_recipe`, but measure the label counts, rate and augmentation if not given."""
    task, is_pretrained = runner.task, pretrained_weights is not None
    recipe = create_recipe(task, overrides, is_pretrained=is_pretrained)
    fields = collect_settings(task, overrides, is_pretrained)
    if "metric" not in overrides and runner.manifest.parameter_count > _MAX_HIGH_RANK_PARAMETERS:
        recipe = replace(recipe, metric=DEFAULT_METRIC_SETTINGS)
    needs_counts = "label_counts" not in overrides
    needs_rate = "learning_rate" not in fields and recipe.optimizer != "task"
    needs_augmentation = "uses_strong_augmentation" not in fields
    augmenting_task = task if needs_augmentation and isinstance(task, AugmentingTask) else None
    if not (needs_counts or needs_rate or augmenting_task):
        return recipe
    if (example_count := len(training_data)) < 2 * _EXAMPLES_PER_HELD_OUT_EXAMPLE:
        raise TaskError(
            f"training_data has {example_count} examples, "
            f"expected at least {2 * _EXAMPLES_PER_HELD_OUT_EXAMPLE}"
        )
    weights = pretrained_weights or runner.create_initial_weights(seed)
    generator = np.random.default_rng(seed)
    indices = generator.choice(example_count, min(example_count, _MAX_EXAMPLE_COUNT), replace=False)
    if needs_counts:
        recipe = replace(recipe, label_counts=count_labels(runner, weights, training_data, indices))
    if needs_rate:
        rate = _search_learning_rate(runner, recipe, weights, training_data, indices)
        rate_share = _PRETRAINED_RATE_SHARE if is_pretrained else 1.0
        recipe = replace(recipe, learning_rate=rate_share * rate)
    if augmenting_task:
        trial = replace(recipe, uses_strong_augmentation=False, distillation_weight=0.0)
        trained, held_out = _run_trial(
            runner,
            trial,
            weights,
            training_data,
            indices,
            step_count=_AUGMENTATION_TRIAL_STEP_COUNT,
        )
        is_tolerated = _tolerates_augmentation(
            runner, augmenting_task, trained, training_data, held_out
        )
        recipe = replace(recipe, uses_strong_augmentation=is_tolerated)
    return recipe


def _run_trial(
    runner: ModelRunner,
    recipe: RecipeSettings,
    weights: Weights,
    dataset: Dataset,
    indices: Indices,
    *,
    step_count: int,
) -> tuple[Weights, Indices]:
    """Train at most `step_count` steps. Return the weights and the held-out part of `indices`."""
    held_out, training = np.split(indices, [len(indices) // _EXAMPLES_PER_HELD_OUT_EXAMPLE])
    with start_recipe_session(runner, recipe, weights, dataset, training, seed=0) as session:
        for _ in range(min(step_count, recipe.count_max_steps(len(training)))):
            run_recipe_step(session, recipe, 0)
        return session.get_live_weights(), held_out


def _tolerates_augmentation(
    runner: ModelRunner, task: AugmentingTask, weights: Weights, dataset: Dataset, indices: Indices
) -> bool:
    """Return False if strong augmentation moves the examples out of the data's distribution."""
    generator = torch.Generator().manual_seed(0)
    batches = (
        task.augment_batch(batch, generator, is_strong=True)
        for batch in runner.load_batches(dataset, indices)
    )
    augmented_loss = float(runner.compute_batch_losses(weights, batches, seed=0).mean())
    loss = float(runner.compute_losses(weights, dataset, indices).mean())
    _logger.info("Strong augmentation changes the loss from %.4g to %.4g", loss, augmented_loss)
    increase = (augmented_loss - loss) / max(loss, 1.0)  # A ratio of losses near 0 is noise.
    return math.isnan(increase) or increase <= _MAX_AUGMENTED_LOSS_INCREASE


def _search_learning_rate(
    runner: ModelRunner,
    recipe: RecipeSettings,
    weights: Weights,
    dataset: Dataset,
    indices: Indices,
) -> float:
    """Raise the rate until the held-out loss after a short trial stops falling."""
    losses: list[float] = []
    for rate in _TRIAL_RATES:
        trial = replace(recipe, learning_rate=rate)
        trained, held_out = _run_trial(
            runner, trial, weights, dataset, indices, step_count=_TRIAL_STEP_COUNT
        )
        loss = float(runner.compute_losses(trained, dataset, held_out).mean())
        _logger.info("Searching for a learning rate: %g gives the loss %.4g", rate, loss)
        losses.append(loss if math.isfinite(loss) else math.inf)
        if len(losses) - losses.index(min(losses)) > _MAX_WORSE_TRIAL_COUNT:
            break
    if math.isinf(min(losses)):
        raise TaskError(
            f"the loss on training_data is NaN or infinite even at learning_rate={_TRIAL_RATES[0]}"
        )
    return _TRIAL_RATES[losses.index(min(losses))]
