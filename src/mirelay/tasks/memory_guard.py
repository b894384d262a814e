"""Stops a model that outgrows the memory, before the operating system kills a process."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

import psutil
from torch import Tensor, nn
from torch.nn.modules import module as hooks

from mirelay.tasks.available_memory import measure_available_memory_bytes
from mirelay.tasks.task import TaskError

_MAX_MEMORY_SHARE = 0.9


class _MemoryBudget:
    def __init__(self) -> None:
        self._process = psutil.Process()
        self._max_bytes = int(_MAX_MEMORY_SHARE * measure_available_memory_bytes())
        self._reserved_bytes = self._process.memory_info().rss

    def reserve_memory(self, size_bytes: int) -> None:
        self._reserved_bytes += size_bytes
        if max(self._process.memory_info().rss, self._reserved_bytes) > self._max_bytes:
            raise TaskError(
                f"Memory: the network's model needs more than the {self._max_bytes // 10**6} MB "
                "that are available. Close other programs, or use a machine with more memory."
            )


_active_limit = ContextVar[tuple[_MemoryBudget, int] | None]("active_limit", default=None)


@contextmanager
def limit_model_memory(copy_count: int = 1) -> Iterator[None]:
    """Raise `TaskError` unless `copy_count` copies of each model built in the block would fit.

    A layer registers a parameter before it initializes it, so the refused one occupies no memory.
    The process's memory is also checked after each module's forward pass.
    """
    token = _active_limit.set((_MemoryBudget(), copy_count))
    try:
        with hooks.register_module_forward_hook(lambda *_: _reserve_copies(0)):
            yield
    finally:
        _active_limit.reset(token)


def _reserve_copies(size_bytes: int) -> None:
    if limit := _active_limit.get():
        budget, copy_count = limit
        budget.reserve_memory(copy_count * size_bytes)


def _reserve_tensor(module: nn.Module, name: str, tensor: Tensor | None) -> None:
    is_new = name not in module._parameters and name not in module._buffers
    if is_new and tensor is not None and not nn.parameter.is_lazy(tensor) and not tensor.is_meta:
        _reserve_copies(tensor.numel() * tensor.element_size())


# These stay registered, because removing one fails any thread that is building a model.
hooks.register_module_parameter_registration_hook(_reserve_tensor)
hooks.register_module_buffer_registration_hook(_reserve_tensor)
hooks.register_module_module_registration_hook(lambda *_: _reserve_copies(0))
