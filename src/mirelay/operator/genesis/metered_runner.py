"""Counts the examples that a model processes, so that no algorithm needs a progress callback."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

from torch import Generator, Tensor, nn

from mirelay.protocol.types import T
from mirelay.tasks.task import Batch, Dataset, Indices, Task
from mirelay.tasks.training.runner import ModelRunner
from mirelay.tasks.training.session import TrainingSession
from mirelay.weights.model_weights import Weights

TRAINING_COST = 3  # Of one example, in forward passes.


class MeteredRunner(ModelRunner):
    def __init__(self, task: Task, add_cost: Callable[[float], None]) -> None:
        super().__init__(task)
        self._add_cost = add_cost

    def map_batches(
        self, weights: Weights, batches: Iterable[Batch], function: Callable[[nn.Module, Batch], T]
    ) -> list[T]:
        def iterate_batches() -> Iterator[Batch]:
            for batch in batches:
                yield batch
                tensors = (item for item in batch.values() if isinstance(item, Tensor))
                self._add_cost(min((len(item) for item in tensors if item.ndim), default=0))

        return super().map_batches(weights, iterate_batches(), function)

    def start_session(
        self, parent: Weights, dataset: Dataset, indices: Indices, **options: Any
    ) -> TrainingSession:
        original = options.get("compute_losses") or self.create_training_loss(dataset, indices)

        def compute_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
            self._add_cost(TRAINING_COST * (losses := original(model, batch, generator)).numel())
            return losses

        options["compute_losses"] = compute_losses
        return super().start_session(parent, dataset, indices, **options)
