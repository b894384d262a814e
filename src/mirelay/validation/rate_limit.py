"""Bounds the rate of an optimizer without a metric. The gate bounds only single turns."""

import math

import numpy as np
from msgspec.structs import replace

from mirelay.tasks.task import Dataset
from mirelay.tasks.training.optimizers import get_task_learning_rate
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.secret_sample import compute_z_score
from mirelay.weights.model_weights import Weights

# journal/bugs/F1491-harmful-fixed-rate.md has the measurements.
_MAX_HARM_SHARE, _MIN_Z_SCORE = 0.25, 2.0
_TRIAL_COUNT, _TRIAL_STEP_COUNT, _HELD_OUT_EXAMPLE_COUNT = 2, 16, 256
_MIN_WARMUP_STEP_COUNT = 2  # The recipe's default.
_MAX_HALVING_COUNT = 10


def limit_learning_rate(
    runner: ModelRunner,
    recipe: RecipeSettings,
    head: Weights,
    version: int,
    secret_data: Dataset,
    *,
    step_count: int,
    is_specified: bool,
) -> RecipeSettings:
    """Halve a rate at which turns damage `head`, or refuse it if the operator has specified it.

    `step_count` is that of a turn.
    """
    if recipe.is_preconditioned:  # The client clips its turns, and validators halve the rate.
        return recipe
    generator = np.random.default_rng(version)
    held_out, pool = np.split(generator.permutation(len(secret_data)), [_HELD_OUT_EXAMPLE_COUNT])
    head_losses = runner.compute_losses(head, secret_data, held_out)
    is_finite = np.isfinite(head_losses)
    held_out, head_losses = held_out[is_finite], head_losses[is_finite]

    # A trial has fewer steps than a turn, and must reach the turn's rate all the same.
    scaled_count = math.ceil(recipe.warmup_step_count * _TRIAL_STEP_COUNT / step_count)
    warmup_count = min(recipe.warmup_step_count, max(scaled_count, _MIN_WARMUP_STEP_COUNT))

    def is_harmful(trial: RecipeSettings, seed: int) -> bool:
        indices = np.random.default_rng(seed).permutation(pool)
        indices = indices[: _TRIAL_STEP_COUNT * recipe.batch_size]
        child = train_recipe_turn(
            runner,
            replace(trial, warmup_step_count=warmup_count),
            [head],
            version,
            secret_data,
            indices,
            metric=None,
            seed=seed,
            step_count=min(_TRIAL_STEP_COUNT, recipe.count_max_steps(len(indices))),
        )
        harms = runner.compute_losses(child, secret_data, held_out) - head_losses
        return not np.isfinite(harms).all() or (
            harms.mean() > _MAX_HARM_SHARE * np.abs(head_losses).mean()
            and compute_z_score(harms) > _MIN_Z_SCORE
        )

    result = recipe
    for _ in range(_MAX_HALVING_COUNT):
        if not all(is_harmful(result, seed) for seed in range(_TRIAL_COUNT)):
            break
        rate = result.learning_rate or get_task_learning_rate(runner.task, head.manifest)
        result = replace(result, learning_rate=rate / 2)
    else:
        return recipe  # The rate is not the cause. Running statistics, for example, ignore it.
    if is_specified and result != recipe:
        raise CalibrationError(
            f"at learning_rate={recipe.learning_rate:g}, a turn raises the loss on secret_data by "
            f"more than {_MAX_HARM_SHARE:.0%}; lower it to {result.learning_rate:g} or less"
        )
    return result
