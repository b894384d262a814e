"""Completes a recipe with the settings that depend on the operator's training data."""

import logging
import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from msgspec.structs import replace

from mirelay.tasks.backend_selection import select_training_backend
from mirelay.tasks.label_shift import count_labels
from mirelay.tasks.recipe import RecipeSettings, collect_settings, create_recipe
from mirelay.tasks.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, Indices, TaskError
from mirelay.weights.model_weights import Weights

_MAX_EXAMPLE_COUNT = 4096
_EXAMPLES_PER_HELD_OUT_EXAMPLE = 5
_TRIAL_STEP_COUNT = 64
_TRIAL_RATES = [float(f"{digit}e{exponent}") for exponent in range(-5, 0) for digit in (1, 3)]
_MAX_WORSE_TRIAL_COUNT = 2
# The trial is short and unskewed, so it favors a higher rate than a relay (journal/recipe.md).
# From random weights, a lower rate reveals more of each example (journal/membership-inference.md).
_PRETRAINED_RATE_SHARE = 0.5

_logger = logging.getLogger(__name__)


def fit_recipe(
    runner: ModelRunner,
    training_data: Dataset,
    overrides: Mapping[str, Any],
    *,
    seed: int,
    pretrained_weights: Weights | None = None,
    selects_backend: bool = False,
) -> RecipeSettings:
    """Like `create_recipe`, but measure the label counts, and a rate if none is given.

    With `selects_backend`, the search runs on the fastest backend, so its result depends on timing.
    """
    task, is_pretrained = runner.task, pretrained_weights is not None
    recipe = create_recipe(task, overrides, is_pretrained=is_pretrained)
    fields = collect_settings(task, overrides, is_pretrained)
    needs_counts = "label_counts" not in overrides
    needs_rate = "learning_rate" not in fields and recipe.optimizer != "task"
    if not (needs_counts or needs_rate):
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
        if selects_backend:
            select_training_backend(runner, weights, training_data)
        rate = _search_learning_rate(runner, recipe, weights, training_data, indices)
        rate_share = _PRETRAINED_RATE_SHARE if is_pretrained else 1.0
        recipe = replace(recipe, learning_rate=rate_share * rate)
    return recipe


def _search_learning_rate(
    runner: ModelRunner,
    recipe: RecipeSettings,
    weights: Weights,
    dataset: Dataset,
    indices: Indices,
) -> float:
    """Raise the rate until the held-out loss after a short trial stops falling."""
    held_out, training = np.split(indices, [len(indices) // _EXAMPLES_PER_HELD_OUT_EXAMPLE])
    losses: list[float] = []
    for rate in _TRIAL_RATES:
        trial = replace(recipe, learning_rate=rate)
        with start_recipe_session(runner, trial, weights, dataset, training, seed=0) as session:
            for _ in range(min(_TRIAL_STEP_COUNT, trial.count_max_steps(len(training)))):
                run_recipe_step(session, trial, 0)
            trained = session.get_live_weights()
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
