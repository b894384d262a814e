"""Refuses an in-place write to a parameter before it takes effect."""

import functools
from typing import Any, TypeGuard

import torch
from torch import Tensor, UntypedStorage, nn
from torch.utils._python_dispatch import TorchDispatchMode

from mirelay.tasks.models.widened_tensor import WidenedTensor
from mirelay.tasks.task import TaskError


class ParameterWriteGuard(TorchDispatchMode):
    """Compares storages, so it also covers writes through `data`, `detach`, views and `out`.

    Torch does not see a write through NumPy or DLPack. Both obtain their array with `detach`, so
    that first moves the parameter to a copy of its storage.
    """

    def __init__(self, model: nn.Module, *, allows_trainable_writes: bool = False) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._names_by_address = {
            parameter.untyped_storage().data_ptr(): name
            for name, parameter in model.named_parameters()
            if parameter.numel() and _has_storage(parameter)
            if not (allows_trainable_writes and parameter.requires_grad)
        }
        self._shared_parameters = {
            address: model.get_parameter(name) for address, name in self._names_by_address.items()
        }
        # The original stays referenced, so that no other tensor gets its address.
        self._storages: dict[int, tuple[UntypedStorage, UntypedStorage]] = {}

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # The default imports torch's compiler, which a validator does not need.

    def __torch_dispatch__(
        self, func: Any, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        kwargs = kwargs or {}
        for index, name in _list_written_arguments(func):
            value = args[index] if index < len(args) else kwargs.get(name)
            for tensor in value if isinstance(value, list | tuple) else [value]:
                if _has_storage(tensor):
                    self._check_write(tensor, func)
        result = func(*args, **kwargs)
        if func is torch.ops.aten.detach.default and _has_storage(result):
            self._move_to_copy(result)
        return result

    def _move_to_copy(self, tensor: Tensor) -> None:
        """If `tensor` is a view of a parameter, make both use a copy of the storage."""
        address = (storage := tensor.untyped_storage()).data_ptr()
        if (parameter := self._shared_parameters.pop(address, None)) is not None:
            copy = storage.clone()  # type: ignore[no-untyped-call]
            self._storages[address] = storage, copy
            self._names_by_address[copy.data_ptr()] = self._names_by_address[address]
            parameter.data = _set_storage(parameter.data, copy)
        if address in self._storages:
            _set_storage(tensor, self._storages[address][1])

    def _check_write(self, tensor: Tensor, operator: object) -> None:
        if name := self._names_by_address.get(tensor.untyped_storage().data_ptr()):
            raise TaskError(
                f"the model would have changed its parameter {name!r} with {operator} during "
                "evaluation, as nn.Embedding does with max_norm; write only to trainable "
                "parameters, and only while model.training is true"
            )


def _has_storage(value: object) -> TypeGuard[Tensor]:
    """A `WidenedTensor` refuses writes itself."""
    is_strided = isinstance(value, Tensor) and value.layout is torch.strided
    return is_strided and not isinstance(value, WidenedTensor)


def _set_storage(tensor: Tensor, storage: UntypedStorage) -> Tensor:
    return tensor.set_(storage, tensor.storage_offset(), tensor.shape, tensor.stride())


@functools.cache
def _list_written_arguments(operator: Any) -> list[tuple[int, str]]:
    return [
        (index, argument.name)
        for index, argument in enumerate(operator._schema.arguments)
        if argument.alias_info is not None and argument.alias_info.is_write
    ]
