"""Trains with a `RecipeSettings`."""

import math
from collections.abc import Sequence

import numpy as np
from torch import nn
from torch.optim import Optimizer

from mirelay.tasks.metric.metric import Metric, create_euclidean_metric
from mirelay.tasks.task import (
    AugmentingTask,
    Dataset,
    Indices,
    LossFunction,
    Task,
    TrainingLossTask,
)
from mirelay.tasks.training.distillation import add_distillation
from mirelay.tasks.training.input_whitening import InputWhitening
from mirelay.tasks.training.label_shift import (
    add_weak_label_offsets,
    compute_rate_share,
    correct_label_shift,
    count_labels,
)
from mirelay.tasks.training.optimizers import create_optimizer
from mirelay.tasks.training.preconditioned import PreconditionedOptimizer
from mirelay.tasks.training.private_training import start_private_session
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.runner import ModelRunner
from mirelay.tasks.training.session import TrainingSession
from mirelay.weights.model_weights import Weights

_LABEL_SAMPLE_SIZE, _OFFSET_SAMPLE_SIZE = 64, 1024


def create_recipe_loss(
    task: Task, recipe: RecipeSettings, dataset: Dataset, indices: Indices
) -> LossFunction:
    """Return the per-example loss of an honest turn on the examples at `indices`."""
    compute_losses: LossFunction = task.compute_losses
    if recipe.uses_training_loss and isinstance(task, TrainingLossTask):
        compute_losses = task.create_training_loss(dataset, indices)
    elif recipe.label_counts and not recipe.is_preconditioned:
        compute_losses = correct_label_shift(compute_losses, recipe.label_counts)
    if recipe.distillation_weight:
        compute_losses = add_distillation(compute_losses, recipe.distillation_weight)
    if not isinstance(task, AugmentingTask):
        return compute_losses
    return lambda model, batch, generator: compute_losses(
        model, task.augment_batch(batch, generator, recipe.uses_strong_augmentation), generator
    )


def start_recipe_session(
    runner: ModelRunner,
    recipe: RecipeSettings,
    parent: Weights,
    dataset: Dataset,
    indices: Indices,
    *,
    seed: int,
    metric: Metric | None = None,
    compute_losses: LossFunction | None = None,
) -> TrainingSession:
    """Start a session for `run_recipe_step`. `compute_losses` replaces the recipe's loss.

    Only a preconditioned optimizer reads `metric`. None stands for the Euclidean one.
    """
    if recipe.epsilon is not None and compute_losses is None:
        metric = metric or create_euclidean_metric(parent.manifest)
        return start_private_session(runner, recipe, parent, dataset, indices, metric)
    task, whitening, rate_share = runner.task, InputWhitening(), 1.0
    compute_losses = compute_losses or create_recipe_loss(task, recipe, dataset, indices)
    if recipe.optimizer == "muon":
        compute_losses = whitening.measure_first_batch(compute_losses)
    if recipe.label_counts:
        sample_size = _OFFSET_SAMPLE_SIZE if recipe.is_preconditioned else _LABEL_SAMPLE_SIZE
        sample = np.random.default_rng(0).permutation(indices)[:sample_size]
        turn_counts = count_labels(runner, parent, dataset, sample)
        if not recipe.is_preconditioned:
            rate_share = compute_rate_share(turn_counts, recipe.label_counts)
        elif turn_counts and not (recipe.uses_training_loss and isinstance(task, TrainingLossTask)):
            counts = [count * len(indices) / len(sample) for count in turn_counts]
            compute_losses = add_weak_label_offsets(compute_losses, counts, recipe.label_counts)

    def create_turn_optimizer(model: nn.Module) -> Optimizer:
        if recipe.is_preconditioned and recipe.learning_rate:
            step_count = math.ceil(len(indices) / recipe.batch_size)
            update_count = max(round(len(indices) / recipe.update_example_count), 1)
            return PreconditionedOptimizer(
                model,
                metric or create_euclidean_metric(parent.manifest),
                rate=recipe.learning_rate,
                steps_per_update=step_count / update_count,
                is_orthogonalized=recipe.optimizer == "whitened-muon",
            )
        optimizer = create_optimizer(
            task, recipe, model, runner.training_backend, whitening.factors
        )
        for group in optimizer.param_groups:
            group["lr"] = rate_share * group["lr"]
        return optimizer

    return runner.start_session(
        parent,
        dataset,
        indices,
        seed=seed,
        batch_size=recipe.batch_size,
        is_reshuffled=True,
        compute_losses=compute_losses,
        create_optimizer=create_turn_optimizer,
        is_optimizer_per_tensor=recipe.optimizer != "task" or task.recipe.is_optimizer_per_tensor,
    )


def run_recipe_step(session: TrainingSession, recipe: RecipeSettings, version: int) -> None:
    """`version` is the number of the version on which the session was started or last rebased."""
    session.run_step(recipe.compute_rate_factor(session.step_count, version))


def train_recipe_turn(
    runner: ModelRunner,
    recipe: RecipeSettings,
    versions: Sequence[Weights],
    head_version: int,
    dataset: Dataset,
    indices: Indices,
    *,
    metric: Metric | None,
    seed: int = 0,
    step_count: int | None = None,
) -> Weights:
    """Spread a turn's steps over consecutive `versions`, with the last step on the last."""
    step_count = step_count or recipe.count_max_steps(len(indices))
    schedule = (np.arange(1, step_count + 1) * len(versions) - 1) // step_count
    current = schedule[0]
    with start_recipe_session(
        runner, recipe, versions[current], dataset, indices, seed=seed, metric=metric
    ) as session:
        for target in schedule:
            for index in range(current, target):
                session.rebase(versions[index], versions[index + 1], recipe.rebase_alpha)
            current = target
            run_recipe_step(session, recipe, head_version)
        return session.get_live_weights()
