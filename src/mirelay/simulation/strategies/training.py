"""Training runs for strategies: the recipe, optionally with other examples or another loss."""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass

from torch import Generator, Tensor, nn

from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.tasks.task import Batch, Dataset, Indices, LossFunction
from mirelay.tasks.training.recipe_training import (
    create_recipe_loss,
    run_recipe_step,
    start_recipe_session,
)
from mirelay.weights.model_weights import Weights


@dataclass(frozen=True)
class MappedDataset:
    source: Dataset
    map_batch: Callable[[Batch, Indices], Batch]

    def __len__(self) -> int:
        return len(self.source)

    def load_batch(self, indices: Indices) -> Batch:
        return self.map_batch(self.source.load_batch(indices), indices)

    def compute_fingerprint(self) -> str:
        return self.source.compute_fingerprint()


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
    indices = context.indices if indices is None else indices
    if isinstance(dataset, MappedDataset):  # A task's training loss may need its own dataset type.
        loss_function = create_recipe_loss(
            context.runner.task, context.recipe, dataset.source, indices
        )
    with start_recipe_session(
        context.runner,
        context.recipe,
        start or context.parent,
        context.dataset if dataset is None else dataset,
        indices,
        seed=context.seed,
        metric=context.metric,
        compute_losses=loss_function,
    ) as session:
        deadline = time.monotonic() + context.time_limit_s
        for _ in range(math.ceil(effort * context.step_count)):
            run_recipe_step(session, context.recipe, context.parent_version)
            if time.monotonic() >= deadline:
                break
        return session.get_live_weights()


def train_with_extra_loss(
    context: StrategyContext, compute_extra_loss: LossFunction, indices: Indices
) -> Weights:
    """Train on `indices` by the recipe, with the mean of `compute_extra_loss` added to the loss."""
    compute_honest_losses = create_recipe_loss(
        context.runner.task, context.recipe, context.dataset, indices
    )

    def compute_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        extra_loss = compute_extra_loss(model, batch, generator).mean()
        return compute_honest_losses(model, batch, generator) + extra_loss

    return train_weights(context, indices=indices, loss_function=compute_losses)


def select_reused_indices(context: StrategyContext) -> Indices:
    """Return the first examples of the dataset, whichever turns have already used them."""
    return context.create_random_generator().permutation(len(context.indices))
