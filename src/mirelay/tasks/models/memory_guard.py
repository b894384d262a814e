"""Stops a model that outgrows the memory, before the operating system kills a process."""

import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Any

import psutil
import torch
from torch import Tensor, nn
from torch.nn.modules import module as hooks

from mirelay.tasks.compute.available_memory import measure_available_memory_bytes
from mirelay.tasks.task import TaskError

_MAX_MEMORY_SHARE = 0.9


class _MemoryBudget:
    def __init__(self) -> None:
        self._process = psutil.Process()
        self._max_bytes = int(_MAX_MEMORY_SHARE * measure_available_memory_bytes())
        self._reserved_bytes = self._process.memory_info().rss

    def reserve_memory(self, size_bytes: int, copy_count: int) -> None:
        self._reserved_bytes += copy_count * size_bytes
        if (
            max(self._process.memory_info().rss + size_bytes, self._reserved_bytes)
            > self._max_bytes
        ):
            raise TaskError(
                f"Memory: the network's model needs more than the {self._max_bytes // 10**6} MB "
                "that are available. Close other programs, or use a machine with more memory."
            )


_active_limit = ContextVar[tuple[_MemoryBudget, int] | None]("active_limit", default=None)
_is_skipping_values = ContextVar("is_skipping_values", default=False)


@contextmanager
def limit_model_memory(copy_count: int = 0) -> Iterator[None]:
    """Raise `TaskError` if a new tensor would not fit, or `copy_count` copies of all new ones.

    A layer registers a parameter before it initializes it, so the refused one occupies no memory.
    The process's memory is also checked after each module's forward pass.
    """
    token = _active_limit.set((_MemoryBudget(), copy_count))
    try:
        with hooks.register_module_forward_hook(lambda *_: reserve_copies(0)):
            yield
    finally:
        _active_limit.reset(token)


def create_without_values(create_model: Callable[[], nn.Module]) -> nn.Module:
    """Register the parameters on the meta device, where they take neither memory nor time.

    A model that reads a parameter or its device in `__init__`, like timm's Swin, gets values.
    So does one with weak references to them, like `nn.LSTM`, because torch cannot swap those.
    """
    token = _is_skipping_values.set(True)
    with suppress(Exception):  # Any other cause raises it again below.
        try:
            model = create_model()
        finally:
            _is_skipping_values.reset(token)
        attributes = (item for module in model.modules() for item in vars(module).values())
        tensors = (item for item in (*model.buffers(), *attributes) if isinstance(item, Tensor))
        is_derived = any(item.is_meta and not isinstance(item, nn.Parameter) for item in tensors)
        if not (is_derived or any(map(weakref.getweakrefcount, model.parameters()))):
            return model
    return create_model()


def reserve_copies(size_bytes: int) -> None:
    if limit := _active_limit.get():
        budget, copy_count = limit
        budget.reserve_memory(size_bytes, copy_count)


def _register_parameter(module: nn.Module, name: str, parameter: nn.Parameter) -> Any:
    if _is_skipping_values.get() and not parameter.is_meta:
        return nn.Parameter(parameter.to("meta"), parameter.requires_grad)
    _reserve_tensor(module, name, parameter)
    return parameter


def _reserve_tensor(module: nn.Module, name: str, tensor: Tensor | None) -> None:
    if _active_limit.get() is None:
        return
    is_new = name not in module._parameters and name not in module._buffers
    is_plain = type(tensor) in (Tensor, nn.Parameter)
    if (
        is_new
        and is_plain
        and tensor is not None
        and tensor.is_cpu
        and tensor.layout is torch.strided
    ):
        reserve_copies(tensor.untyped_storage().nbytes())


# These stay registered, because removing one fails any thread that is building a model.
hooks.register_module_parameter_registration_hook(_register_parameter)
hooks.register_module_buffer_registration_hook(_reserve_tensor)
hooks.register_module_module_registration_hook(lambda *_: reserve_copies(0))
