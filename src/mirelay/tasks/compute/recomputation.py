"""Recomputes large tensors that take one cheap pass, instead of storing them for backpropagation.

These are the bfloat16 copies of the weights, and the outputs of GELU and layer normalization.
"""

import functools
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

_MIN_RECOMPUTED_SIZE = 1 << 20
_MAX_STORED_BYTES = 850_000_000  # A forward pass that saves less keeps all its tensors.

_Loader = Callable[[], Tensor]


@contextmanager
def recompute_cheap_tensors() -> Iterator[None]:
    """Enclose the forward pass."""
    packer = _Packer()
    try:
        with torch.autograd.graph.saved_tensors_hooks(packer.pack_tensor, lambda item: item.load()):
            yield
    finally:
        packer.recomputable.clear()  # Its nodes refer to the hooks, which would form a cycle.


@dataclass
class _SavedTensor:
    load: _Loader


class _Packer:
    def __init__(self) -> None:
        self._saved_bytes = 0
        self.recomputable: list[tuple[_SavedTensor, _Loader]] = []

    def pack_tensor(self, tensor: Tensor) -> _SavedTensor:
        with torch._C.DisableTorchFunction():  # This is not a read that prevents early updates.
            # Without `detach`, a saved output would form a reference cycle with its node.
            version, size = tensor._version, tensor.numel()
            saved = _SavedTensor(
                functools.partial(_get_unmodified_tensor, tensor.detach(), version)
            )
            self._saved_bytes += size * tensor.element_size()
            is_candidate = size >= _MIN_RECOMPUTED_SIZE and version == 0
            if is_candidate and (load := _create_loader(tensor.grad_fn)):
                device, dtype, shape = tensor.device, tensor.dtype, tensor.shape
                self.recomputable.append((saved, lambda: load().to(device, dtype).reshape(shape)))
        while self.recomputable and self._saved_bytes > _MAX_STORED_BYTES:
            item, recompute = self.recomputable.pop()
            item.load = recompute
        return saved


def _create_loader(node: Any) -> _Loader | None:
    """Return a function that recomputes the output of `node`, except for its type and shape."""
    for skipped_name in ("ViewBackward0", "ToCopyBackward0"):
        if node is not None and node.name() == skipped_name:
            node = node.next_functions[0][0]
    match None if node is None else node.name():
        case "torch::autograd::AccumulateGrad":
            return functools.partial(_get_unmodified_tensor, node.variable, node.variable._version)
        case "TBackward0" if (source := node.next_functions[0][0]).name() == "ToCopyBackward0":
            if load := _create_loader(source):
                return lambda: load().t()
        case "GeluBackward0":
            return lambda: functional.gelu(node._saved_self, approximate=node._saved_approximate)
        case "NativeLayerNormBackward0":
            return lambda: _recompute_layer_norm(node)
    return None


def _recompute_layer_norm(node: Any) -> Tensor:
    mean, inverse_deviation = node._saved_result1, node._saved_result2
    output: Tensor = (node._saved_input - mean).mul_(inverse_deviation)
    if (weight := node._saved_weight) is not None:
        output.mul_(weight)
    return output if (bias := node._saved_bias) is None else output.add_(bias)


def _get_unmodified_tensor(tensor: Tensor, saved_version: int) -> Tensor:
    """Autograd omits this check for tensors that pass through hooks."""
    if tensor._version != saved_version:
        raise RuntimeError(
            f"a tensor of shape {tuple(tensor.shape)} that the backward pass needs was modified "
            "by an in-place operation"
        )
    return tensor
