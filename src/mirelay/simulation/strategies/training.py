"""Training runs for strategies: the recipe, and the recipe's optimizer on another loss."""

import math
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from torch import Generator, Tensor, nn

from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import (
    Batch,
    Dataset,
    Indices,
    LossFunction,
    Task,
    TrainingLossTask,
    TrainingRecipe,
)
from mirelay.weights.model_weights import Weights


def train_weights(
    context: StrategyContext,
    *,
    effort: float = 1.0,
    dataset: Dataset | None = None,
    indices: Indices | None = None,
    start: Weights | None = None,
    loss_function: LossFunction | None = None,
) -> Weights:
    """Train `effort` times the steps of a turn. Without arguments, this is an honest turn."""
    runner = context.runner
    if loss_function is not None:
        runner = ModelRunner(_CustomLossTask(runner.task, loss_function))
    step_count = math.ceil(effort * context.calibration.step_count)
    indices = context.indices if indices is None else indices
    return runner.train_turn(
        start or context.parent,
        context.dataset if dataset is None else dataset,
        indices[: runner.count_required_examples(step_count)],
        step_count=step_count,
        time_limit_s=context.time_limit_s,
        seed=context.seed,
    ).weights


def shuffle_public_indices(context: StrategyContext) -> Indices:
    return context.create_random_generator().permutation(len(context.public_data))


def train_with_extra_loss(
    context: StrategyContext, compute_extra_loss: LossFunction, indices: Indices
) -> Weights:
    """Train on `indices` by the recipe, with the mean of `compute_extra_loss` added to the loss."""
    task = context.runner.task
    compute_honest_losses = (
        task.create_training_loss(context.dataset, indices)
        if isinstance(task, TrainingLossTask)
        else task.compute_losses
    )

    def compute_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        extra_loss = compute_extra_loss(model, batch, generator).mean()
        return compute_honest_losses(model, batch, generator) + extra_loss

    return train_weights(context, indices=indices, loss_function=compute_losses)


def scale_delta(context: StrategyContext, child: Weights, factor: float) -> Weights:
    """Return `child` with its change in parameters multiplied by `factor`."""
    delta = child.parameters - context.parent.parameters
    return context.add_delta(np.float32(factor - 1) * delta, child)


@dataclass(frozen=True)
class _CustomLossTask:
    task: Task
    loss_function: LossFunction

    @property
    def recipe(self) -> TrainingRecipe:
        return self.task.recipe

    def create_model(self) -> nn.Module:
        return self.task.create_model()

    def load_dataset(self, path: Path) -> Dataset:
        return self.task.load_dataset(path)

    def compute_losses(self, model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        return self.loss_function(model, batch, generator)
