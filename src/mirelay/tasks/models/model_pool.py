"""Reuses the torch models of a task, because initializing a large one takes seconds."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

from torch import nn

from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.compute.convolution_layout import avoid_channels_last_overflow
from mirelay.tasks.compute.heap import limit_heap_allocations
from mirelay.tasks.compute.linear_kernels import use_onednn_kernels
from mirelay.tasks.custom.format1_task import Format1Task
from mirelay.tasks.models.frozen_parameters import allow_frozen_writes
from mirelay.tasks.models.memory_guard import (
    create_without_values,
    limit_model_memory,
    reserve_copies,
)
from mirelay.tasks.models.model_state import create_manifest, release_parameters
from mirelay.tasks.pretrained.task import PretrainedTask
from mirelay.tasks.task import Task

_MIN_COPY_COUNT = 4  # Fewer than a contributor or a validator holds.
_LARGE_FROZEN_COUNT = 500_000_000  # Memory is then scarcer than time (journal/frozen-blobs.md).


class ModelPool:
    """The models have no trainable values outside `bind_weights`."""

    def __init__(self, task: Task) -> None:
        self._task = task
        # A custom task may share or discard what it builds, so only its actual memory counts.
        module_name = getattr(task.create_model, "__module__", None) or ""
        with limit_model_memory(_MIN_COPY_COUNT if module_name.startswith("mirelay.") else 0):
            model = self._create_model()
        self.manifest = create_manifest(model, allows_shared_memory=isinstance(task, Format1Task))
        if sum(spec.element_count for spec in self.manifest.frozen_specs) >= _LARGE_FROZEN_COUNT:
            limit_heap_allocations()
        self._idle_models = defaultdict(list, cpu=[self._prepare_model(model, "cpu")])

    @contextmanager
    def acquire_model(self, backend: Backend) -> Iterator[nn.Module]:
        idle_models = self._idle_models[backend.device]
        try:
            model = idle_models.pop()
        except IndexError:
            model = self._prepare_model(self._create_model(), backend.device)
        if callable(set_optimized := getattr(model, "set_optimized", None)):
            set_optimized(backend.is_optimized)
        yield model  # After an error, the model's state is unknown, so it is not reused.
        idle_models.append(model)

    def _create_model(self) -> nn.Module:
        """Another task's code may derive further state from the values of its parameters."""
        if not isinstance(self._task, PretrainedTask):
            return self._task.create_model()
        model = create_without_values(self._task.create_model)
        trained = (item for item in model.parameters() if item.requires_grad and item.is_meta)
        reserve_copies(sum(item.nbytes for item in trained))
        return model

    def _prepare_model(self, model: nn.Module, device: str) -> nn.Module:
        if isinstance(self._task, Format1Task):
            allow_frozen_writes(model)
        use_onednn_kernels(model)
        avoid_channels_last_overflow(model)
        release_parameters(model, device)
        return model
