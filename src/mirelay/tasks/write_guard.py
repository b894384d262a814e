"""Refuses an in-place write to a parameter before it takes effect."""

import functools
from typing import Any

import torch
from torch import Tensor, UntypedStorage, nn
from torch.utils._python_dispatch import TorchDispatchMode

from mirelay.tasks.task import TaskError


class ParameterWriteGuard(TorchDispatchMode):
    """Compares storages, so it also covers writes through `data`, `detach`, views and `out`.

    Torch does not see a write through NumPy or DLPack. Both obtain their array with `detach`, so
    that returns a copy of a parameter, which is compared with the original on exit.
    """

    def __init__(self, model: nn.Module) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._names_by_address = {
            parameter.untyped_storage().data_ptr(): name
            for name, parameter in model.named_parameters()
            if parameter.numel()
        }
        self._storage_copies: dict[int, tuple[UntypedStorage, UntypedStorage]] = {}

    def __exit__(self, *exception_info: Any) -> None:
        super().__exit__(*exception_info)  # type: ignore[no-untyped-call]
        for address, storages in self._storage_copies.items():
            original, copy = (
                torch.empty(0, dtype=torch.uint8, device=item.device).set_(item)
                for item in storages
            )
            if exception_info[0] is None and not original.equal(copy):
                raise _create_error(self._names_by_address[address], "an array of its memory")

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
                if isinstance(tensor, Tensor) and tensor.layout is torch.strided:
                    self._check_write(tensor, func)
        result = func(*args, **kwargs)
        if func is torch.ops.aten.detach.default and result.layout is torch.strided:
            self._move_to_copy(result)
        return result

    def _check_write(self, tensor: Tensor, operator: object) -> None:
        if name := self._names_by_address.get(tensor.untyped_storage().data_ptr()):
            raise _create_error(name, operator)

    def _move_to_copy(self, tensor: Tensor) -> None:
        """If `tensor` is a view of a parameter, make it the same view of that parameter's copy."""
        storage = tensor.untyped_storage()
        if (address := storage.data_ptr()) in self._names_by_address:
            if address not in self._storage_copies:
                self._storage_copies[address] = storage, storage.clone()  # type: ignore[no-untyped-call]
            copy = self._storage_copies[address][1]
            tensor.set_(copy, tensor.storage_offset(), tensor.shape, tensor.stride())


def _create_error(name: str, cause: object) -> TaskError:
    return TaskError(
        f"the model would have changed its parameter {name!r} with {cause} during "
        "evaluation, as nn.Embedding does with max_norm; write to parameters only while "
        "model.training is true"
    )


@functools.cache
def _list_written_arguments(operator: Any) -> list[tuple[int, str]]:
    return [
        (index, argument.name)
        for index, argument in enumerate(operator._schema.arguments)
        if argument.alias_info is not None and argument.alias_info.is_write
    ]
