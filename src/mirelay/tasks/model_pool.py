"""Reuses the torch models of a task, because initializing a large one takes seconds."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

from torch import nn

from mirelay.tasks.backend import Backend
from mirelay.tasks.format1_task import Format1Task
from mirelay.tasks.linear_kernels import use_onednn_kernels
from mirelay.tasks.model_state import create_manifest, release_parameters
from mirelay.tasks.task import Task


class ModelPool:
    """The models have no trainable values outside `bind_weights`."""

    def __init__(self, task: Task) -> None:
        self._task = task
        model = task.create_model()
        self.manifest = create_manifest(model, allows_shared_memory=isinstance(task, Format1Task))
        self._idle_models = defaultdict(list, cpu=[_prepare_model(model)])

    @contextmanager
    def acquire_model(self, backend: Backend) -> Iterator[nn.Module]:
        idle_models = self._idle_models[backend.device]
        try:
            model = idle_models.pop()
        except IndexError:
            model = _prepare_model(self._task.create_model().to(backend.device))
        if callable(set_optimized := getattr(model, "set_optimized", None)):
            set_optimized(backend.is_optimized)
        yield model  # After an error, the model's state is unknown, so it is not reused.
        idle_models.append(model)


def _prepare_model(model: nn.Module) -> nn.Module:
    use_onednn_kernels(model)
    release_parameters(model)
    return model
