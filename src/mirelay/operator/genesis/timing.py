"""Measures the duration of a contributor's step on this machine."""

import math
import time
from typing import NamedTuple

import numpy as np

from mirelay.contributor.work import REQUIRED_STEP_MARGIN, count_required_steps
from mirelay.tasks.task import Dataset
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights

TIMED_EXAMPLE_COUNT = 128
_MAX_TIMED_STEP_COUNT = 16
_TIMED_TURN_SHARE = 0.1
_MAX_STEP_COUNT = 10_000
_TIMING_COUNT = 3  # Where a timing can refuse a network. Load only lengthens it.


class TurnSteps(NamedTuple):
    step_seconds: float
    required_step_count: int  # For the task's `min_example_count`.
    minimum_turn_ms: int  # What a contributor reserves for those, or 0 for a single step.

    def count_steps(self, turn_seconds: float) -> int:
        return math.ceil(min(turn_seconds / self.step_seconds, _MAX_STEP_COUNT))


def measure_turn_steps(
    runner: ModelRunner,
    recipe: RecipeSettings,
    weights: Weights,
    dataset: Dataset,
    turn_seconds: float,
) -> TurnSteps:
    required_count = count_required_steps(runner.task, recipe.batch_size)
    step_seconds = min(
        measure_step_seconds(runner, recipe, weights, dataset, turn_seconds)
        for _ in range(_TIMING_COUNT if required_count > 1 else 1)
    )
    required_ms = math.ceil(1000 * REQUIRED_STEP_MARGIN * required_count * step_seconds)
    return TurnSteps(step_seconds, required_count, required_ms if required_count > 1 else 0)


def measure_step_seconds(
    runner: ModelRunner,
    recipe: RecipeSettings,
    weights: Weights,
    dataset: Dataset,
    turn_seconds: float,
) -> float:
    indices = np.arange(min(len(dataset), max(TIMED_EXAMPLE_COUNT, recipe.batch_size)))
    runner.compute_losses(weights, dataset, indices)  # A contributor has cached the frozen layers.
    durations: list[float] = []
    with start_recipe_session(runner, recipe, weights, dataset, indices, seed=0) as session:
        run_recipe_step(session, recipe, 0)  # The first step is slower.
        while (
            sum(durations) < _TIMED_TURN_SHARE * turn_seconds
            and len(durations) < _MAX_TIMED_STEP_COUNT
        ):
            start_time = time.perf_counter()
            run_recipe_step(session, recipe, 0)
            durations.append(time.perf_counter() - start_time)
    return sum(durations) / len(durations)
