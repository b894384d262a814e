"""Trains with a `RecipeSettings`."""

import functools

from mirelay.tasks.label_shift import correct_label_shift
from mirelay.tasks.optimizers import create_optimizer
from mirelay.tasks.recipe import RecipeSettings
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.session import TrainingSession
from mirelay.tasks.task import (
    AugmentingTask,
    Dataset,
    Indices,
    LossFunction,
    Task,
    TrainingLossTask,
)
from mirelay.weights.model_weights import Weights


def create_recipe_loss(
    task: Task, recipe: RecipeSettings, dataset: Dataset, indices: Indices
) -> LossFunction:
    """Return the per-example loss of an honest turn on the examples at `indices`."""
    compute_losses: LossFunction = task.compute_losses
    if isinstance(task, TrainingLossTask):
        compute_losses = task.create_training_loss(dataset, indices)
    elif recipe.label_counts:
        compute_losses = correct_label_shift(compute_losses, recipe.label_counts)
    if not isinstance(task, AugmentingTask):
        return compute_losses
    return lambda model, batch, generator: compute_losses(
        model, task.augment_batch(batch, generator), generator
    )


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
    task = runner.task
    return runner.start_session(
        parent,
        dataset,
        indices,
        seed=seed,
        batch_size=recipe.batch_size,
        compute_losses=compute_losses or create_recipe_loss(task, recipe, dataset, indices),
        create_optimizer=functools.partial(create_optimizer, task, recipe, runner.training_backend),
        is_optimizer_per_tensor=recipe.optimizer != "task" or task.recipe.is_optimizer_per_tensor,
    )


def run_recipe_step(session: TrainingSession, recipe: RecipeSettings, version: int) -> None:
    """`version` is the number of the version on which the session was started or last rebased."""
    session.run_step(recipe.compute_rate_factor(session.step_count, version))
