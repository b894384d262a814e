"""Runs a task that was written for the CPU on an accelerator."""

from typing import Any, TypeVar

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map_only

from mirelay.tasks.training.early_updates import iterate_tensors

_Value = TypeVar("_Value")

_NUMPY_CONVERSIONS = ("numpy", "__array__")
_IN_PLACE_OPERATORS = ("__setitem__", "__iand__", "__ior__", "__ixor__")


def move_tensors(value: _Value, device: str) -> _Value:
    """Move each tensor in a nest of tuples, lists and dictionaries."""
    moved: _Value = tree_map_only(Tensor, lambda tensor: tensor.to(device), value)
    return moved


class DeviceTransferMode(TorchFunctionMode):
    """Moves a CPU tensor to the device when an operation combines it with a device tensor.

    An operation with a CPU generator runs on the CPU, so all devices draw the same numbers.
    """

    def __init__(self, device: str) -> None:
        super().__init__()
        self._device = device

    def __torch_function__(
        self, func: Any, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        kwargs = kwargs or {}
        name, values = getattr(func, "__name__", ""), [*args, *kwargs.values()]
        devices = {tensor.device.type for tensor in iterate_tensors(values)}
        is_in_place = name in _IN_PLACE_OPERATORS or (name[-1:] == "_" and name[-2:] != "__")
        destination = args[0] if is_in_place and args else kwargs.get("out")
        if any(isinstance(item, torch.Generator) and item.device.type == "cpu" for item in values):
            device = kwargs.get("device") or (self._device if self._device in devices else "cpu")
            kwargs = {key: item for key, item in kwargs.items() if key != "device"}
            result = func(*move_tensors(args, "cpu"), **move_tensors(kwargs, "cpu"))
            return result.to(device) if destination is None else destination.copy_(result)
        if name in _NUMPY_CONVERSIONS:
            args = move_tensors(args, "cpu")
        elif len(devices) > 1:
            # A write to a moved copy would be lost.
            target = next(iterate_tensors([destination]), None)
            device = self._device if target is None else target.device.type
            args, kwargs = move_tensors((args, kwargs), device)
        return func(*args, **kwargs)
