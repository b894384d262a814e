"""Evaluates and trains the model of a task."""

import math
from collections.abc import Callable, Iterable, Iterator
from contextlib import nullcontext
from typing import TypeVar

import numpy as np
import torch
from numpy.typing import NDArray

from mirelay.tasks.compute.backend import REFERENCE_BACKEND, Backend
from mirelay.tasks.compute.device_transfers import move_tensors
from mirelay.tasks.custom.format1_task import Format1Task
from mirelay.tasks.models.model_pool import ModelPool
from mirelay.tasks.models.model_state import (
    bind_weights,
    check_manifest,
    read_weights,
)
from mirelay.tasks.models.random_state import GlobalRandomState
from mirelay.tasks.models.write_guard import ParameterWriteGuard
from mirelay.tasks.pretrained.task import PretrainedTask
from mirelay.tasks.task import (
    Batch,
    Dataset,
    Evidence,
    Indices,
    LossFunction,
    Task,
    TaskError,
    TrainingLossTask,
)
from mirelay.tasks.training.session import OptimizerFactory, TrainingSession
from mirelay.weights.model_weights import Weights

Losses = NDArray[np.float64]
_Result = TypeVar("_Result")

# Smaller batches take longer per example (journal/checking-cost.md).
_EVALUATION_BATCH_SIZE = 256
# A large model's activations must fit the heap, or each layer faults in new pages
# (journal/validator-cpu.md).
_LARGE_PARAMETER_COUNT, _LARGE_MODEL_BATCH_SIZE = 50_000_000, 16


class ModelRunner:
    """Binds weights to a torch model for each call.

    One thread at a time may evaluate. Each session has its own model, and may train meanwhile.
    """

    def __init__(self, task: Task) -> None:
        self.task = task
        self.training_backend: Backend = REFERENCE_BACKEND
        self.evaluation_backend: Backend = REFERENCE_BACKEND
        """`mirelay.tasks.compute.backend_selection` replaces both with faster ones."""
        self._allows_writes = isinstance(task, Format1Task)
        self._models = ModelPool(task)
        self.manifest = self._models.manifest
        with self._models.acquire_model(REFERENCE_BACKEND) as model:
            # Other backends disable nn.TransformerEncoder's fast path, which zeroes the padding.
            self._needs_reference_evaluation = any(
                getattr(module, "use_nested_tensor", False) for module in model.modules()
            )
            # The libraries of pretrained models override `train` without writing, and are large.
            self._copies_weights = self._allows_writes or (
                not isinstance(task, PretrainedTask) and _overrides_mode_switch(model)
            )

    def create_initial_weights(self, seed: int) -> Weights:
        with GlobalRandomState(seed).activate():
            weights = read_weights(self.task.create_model(), self.manifest)
        weights.flush_subnormals()
        return weights

    def count_required_examples(self, step_count: int) -> int:
        """Return the number of unused examples that a turn of `step_count` steps needs."""
        recipe = self.task.recipe
        return math.ceil(step_count / recipe.epoch_count) * recipe.batch_size

    def compute_losses(
        self, weights: Weights, dataset: Dataset, indices: Indices, *, seed: int = 0
    ) -> Losses:
        """Return one loss per index. Equal `indices` and `seed` give equal random masks."""
        batches = self.load_batches(dataset, indices)
        return self.compute_batch_losses(weights, batches, seed=seed)

    def compute_mean_loss(self, weights: Weights, dataset: Dataset) -> float:
        """Return the mean loss over all examples of `dataset`."""
        return float(self.compute_losses(weights, dataset, np.arange(len(dataset))).mean())

    @property
    def max_evaluation_batch_size(self) -> int:
        batch_size = self.task.recipe.batch_size
        # Without gradients, four training batches fit in memory.
        if self.manifest.parameter_count >= _LARGE_PARAMETER_COUNT:
            return min(4 * batch_size, _LARGE_MODEL_BATCH_SIZE)
        return max(batch_size, min(4 * batch_size, _EVALUATION_BATCH_SIZE))

    def load_batches(self, dataset: Dataset, indices: Indices) -> Iterator[Batch]:
        """Yield batches of nearly equal size, so that each has usable batch statistics."""
        max_size = self.max_evaluation_batch_size
        for batch_indices in np.array_split(indices, math.ceil(len(indices) / max_size)):
            yield dataset.load_batch(batch_indices)

    def compute_batch_losses(
        self, weights: Weights, batches: Iterable[Batch], *, seed: int
    ) -> Losses:
        generator = torch.Generator().manual_seed(seed)
        losses = self.map_batches(
            weights, batches, lambda model, batch: self.task.compute_losses(model, batch, generator)
        )
        return torch.cat(losses).double().numpy()

    def compute_attack_scores(
        self, weights: Weights, batches: Iterable[Batch], evidence: Evidence
    ) -> NDArray[np.float64]:
        scores = self.map_batches(weights, batches, evidence.compute_scores)
        return torch.cat(scores).double().numpy()

    def map_batches(
        self,
        weights: Weights,
        batches: Iterable[Batch],
        function: Callable[[torch.nn.Module, Batch], _Result],
    ) -> list[_Result]:
        """Call `function` for each batch, with the model in evaluation mode.

        The tensors in its results are moved to the CPU.
        """
        check_manifest(weights, self.manifest)
        backend = REFERENCE_BACKEND if self._needs_reference_evaluation else self.evaluation_backend
        results = []
        if self._copies_weights:
            weights = weights.copy()
        with self._models.acquire_model(backend) as model, bind_weights(model, weights):
            guard = (
                nullcontext()
                if self._allows_writes
                else ParameterWriteGuard(model, allows_trainable_writes=self._copies_weights)
            )
            with guard:
                model.train()  # A model such as LeViT then clears its cache of other weights.
                model.eval()
            for batch in batches:
                with torch.no_grad(), guard, backend.use_kernels(), backend.use_precision():
                    result = function(model, move_tensors(batch, backend.device))
                results.append(move_tensors(result, "cpu"))
        return results

    def create_training_loss(self, dataset: Dataset, indices: Indices) -> LossFunction:
        if isinstance(self.task, TrainingLossTask):
            return self.task.create_training_loss(dataset, indices)
        return self.task.compute_losses

    def start_session(
        self,
        parent: Weights,
        dataset: Dataset,
        indices: Indices,
        *,
        seed: int,
        batch_size: int | None = None,
        compute_losses: LossFunction | None = None,
        create_optimizer: OptimizerFactory | None = None,
        is_optimizer_per_tensor: bool = True,
        is_reshuffled: bool = False,
        checks_gradients: bool = True,
    ) -> TrainingSession:
        """Start to train a copy of `parent`, reading `indices` in order and cyclically.

        The optional arguments replace those of the task. `is_optimizer_per_tensor` describes the
        result of `create_optimizer`, as in `TrainingRecipe`. With `is_reshuffled`, each epoch after
        the first has a new order. Without `checks_gradients`, a non-finite gradient skips nothing.
        """
        if len(indices) == 0:
            raise TaskError("indices is empty, expected at least one example to train on")
        check_manifest(parent, self.manifest)
        recipe = self.task.recipe
        if create_optimizer is None:
            is_optimizer_per_tensor = recipe.is_optimizer_per_tensor
        return TrainingSession(
            self._models.acquire_model(self.training_backend),
            parent,
            dataset,
            indices,
            backend=self.training_backend,
            seed=seed,
            batch_size=batch_size or recipe.batch_size,
            compute_losses=compute_losses or self.create_training_loss(dataset, indices),
            create_optimizer=create_optimizer or self._create_task_optimizer,
            is_optimizer_per_tensor=is_optimizer_per_tensor,
            is_reshuffled=is_reshuffled,
            checks_frozen_parameters=not self._allows_writes,
            # A pretrained model's loss is a cross-entropy, and the check stalls an accelerator.
            checks_gradients=checks_gradients and not isinstance(self.task, PretrainedTask),
        )

    def _create_task_optimizer(self, model: torch.nn.Module) -> torch.optim.Optimizer:
        parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
        return self.task.recipe.create_optimizer(parameters)


def _overrides_mode_switch(model: torch.nn.Module) -> bool:
    return any(
        getattr(type(module), name) is not getattr(torch.nn.Module, name)
        for module in model.modules()
        for name in ("train", "eval")
    )
