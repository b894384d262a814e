"""Runs a built-in task's model on one input of a user."""

from typing import Protocol, runtime_checkable

from torch import nn

from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.compute.threads import limit_default_threads
from mirelay.tasks.custom.pinning import load_pinned_task
from mirelay.tasks.registry import MODEL_IMPORTERS
from mirelay.tasks.task import Batch, Task, TaskError
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights


@runtime_checkable
class PredictingTask(Task, Protocol):
    def load_input(self, user_input: str) -> Batch:
        """Return one example without a target, from a prompt or a path."""

    def predict_text(self, model: nn.Module, batch: Batch) -> str: ...


class Predictor:
    def __init__(self, specification: TaskSpecification, user_input: str) -> None:
        limit_default_threads()
        name = specification.name
        task = load_pinned_task(specification, None) if name in MODEL_IMPORTERS else None
        if not isinstance(task, PredictingTask):
            raise TaskError(f"The task is {name!r}, expected one of {', '.join(MODEL_IMPORTERS)}.")
        self._task, self._batch, self._runner = task, task.load_input(user_input), ModelRunner(task)

    def run_model(self, weights: Weights) -> str:
        return self._runner.map_batches(weights, [self._batch], self._task.predict_text)[0]
