"""Trains with a `RecipeSettings`."""

import functools

from mirelay.tasks.optimizers import create_optimizer
from mirelay.tasks.recipe import RecipeSettings
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.session import TrainingSession
from mirelay.tasks.task import Dataset, Indices, LossFunction, Task, TrainingLossTask
from mirelay.weights.model_weights import Weights


def create_recipe_loss(
    task: Task, recipe: RecipeSettings, dataset: Dataset, indices: Indices
) -> LossFunction:
    """Return the per-example loss of an honest turn on the examples at `indices`."""
    if isinstance(task, TrainingLossTask):
        return task.create_training_loss(dataset, indices)
    return task.compute_losses


def start_recipe_session(
    runner: ModelRunner,
    recipe: RecipeSettings,
    parent: Weights,
    dataset: Dataset,
    indices: Indices,
    *,
    seed: int,
    compute_losses: LossFunction | None = None,
) -> TrainingSession:
    """Start a session for `run_recipe_step`. `compute_losses` replaces the recipe's loss."""
    factory = functools.partial(create_optimizer, runner.task, recipe)
    return runner.start_session(
        parent,
        dataset,
        indices,
        seed=seed,
        batch_size=recipe.batch_size,
        compute_losses=compute_losses or create_recipe_loss(runner.task, recipe, dataset, indices),
        create_optimizer=None if recipe.learning_rate is None else factory,
    )


def run_recipe_step(session: TrainingSession, recipe: RecipeSettings, version: int) -> None:
    """`version` is the number of the version on which the session was started or last rebased."""
    session.run_step(recipe.compute_rate_factor(session.step_count, version))
