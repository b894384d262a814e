"""Presents frozen weights that are stored in 16 bits as float32 (journal/frozen-blobs.md)."""

import math
import threading
from typing import Any, NoReturn, Self

import torch
from torch import Tensor
from torch.utils._pytree import tree_any_only, tree_map_only

from mirelay.tasks.task import TaskError

_ATEN = torch.ops.aten
_SELECTING_OPERATORS = (_ATEN.embedding, _ATEN.index, _ATEN.index_select, _ATEN.gather)
_OUTPUT_DIMENSIONS = {"aten::mm": 1, "mkldnn::_linear_pointwise": 0}  # Of the second operand.
_MAX_CONVERTED_SIZE = 1 << 22

_thread_state = threading.local()


def _refuse_write(*_: object) -> NoReturn:
    raise TaskError(
        "the model would have changed a parameter that has requires_grad=False; "
        "register it as a buffer"
    )


class WidenedTensor(Tensor):
    """Each operation converts only the values that it reads, and frees them afterwards.

    A view is again a `WidenedTensor`, so autograd saves no converted copy either.
    """

    stored: Tensor
    data: Any = property(Tensor.detach, _refuse_write)
    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]

    def __new__(cls, stored: Tensor) -> Self:
        tensor: Self = Tensor._make_wrapper_subclass(
            cls, stored.shape, stored.stride(), dtype=torch.float32, device=stored.device
        )
        tensor.stored = stored
        return tensor

    def numpy(self, *, force: bool = False) -> Any:
        return self.stored.float().numpy(force=force)

    def tolist(self) -> Any:
        return self.stored.tolist()

    @classmethod
    def __torch_dispatch__(  # type: ignore[override]
        cls, func: Any, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        kwargs = kwargs or {}
        if func._schema.is_mutable and tree_any_only(
            cls, lambda _: True, kwargs.get("out", args[0])
        ):
            _refuse_write()
        if isinstance(args[0], cls):
            stored = args[0].stored
            if func.is_view and func is not _ATEN.view.dtype:
                return tree_map_only(Tensor, cls, func(stored, *args[1:], **kwargs))
            if func.overloadpacket in _SELECTING_OPERATORS:
                return func(stored, *args[1:], **kwargs).float()
            if func is _ATEN._to_copy.default and kwargs == {"dtype": stored.dtype}:
                return stored.detach()  # As under autocast, which then converts nothing.
        dimension = _OUTPUT_DIMENSIONS.get(func.name())
        if dimension is not None and isinstance(args[1], cls):
            return _multiply_blocks(func, dimension, *args)
        args, kwargs = tree_map_only(cls, lambda tensor: tensor.stored.float(), (args, kwargs))
        return func(*args, **kwargs)


def _multiply_blocks(
    func: Any, dimension: int, input: Tensor, weight: WidenedTensor, *options: Any
) -> Tensor:
    """`options` is empty, or starts with the bias."""
    blocks = weight.stored.chunk(math.ceil(weight.numel() / _MAX_CONVERTED_SIZE) or 1, dimension)
    block_options = options and (None, *options[1:])
    output = torch.cat(
        [func(input, _convert_block(block), *block_options) for block in blocks], dim=-1
    )
    return output if not options or options[0] is None else output.add_(options[0])


def _convert_block(block: Tensor) -> Tensor:
    """The result is valid until this thread's next call, which reuses its pages."""
    if not block.is_cpu:
        return block.float()
    if block.stride(0) < block.stride(1):
        return _convert_block(block.T).T
    buffer: Tensor | None = getattr(_thread_state, "buffer", None)
    if buffer is None or len(buffer) < block.numel():
        with torch.inference_mode(False):
            buffer = _thread_state.buffer = block.new_empty(block.numel(), dtype=torch.float32)
    return buffer[: block.numel()].view(block.shape).copy_(block)
