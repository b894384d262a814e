"""Runs large linear layers on oneDNN, which torch uses by default only for convolutions.

The default matrix product is MKL's, which reaches a third of oneDNN's speed on AMD processors with
AVX-512 (journal/full-size-validation.md). Both compute in float32.
"""

import functools
import platform

import torch
from torch import Tensor, nn

from mirelay.tasks.models.widened_tensor import WidenedTensor

# Below this size, the layout conversions cost as much as the faster product saves.
MIN_WEIGHT_COUNT = 1 << 18

IS_ONEDNN_AVAILABLE: bool = (
    torch.backends.mkldnn.is_available()  # type: ignore[no-untyped-call]
    and platform.machine() in ("x86_64", "AMD64")
)
# With AVX2 alone, oneDNN makes a step up to a quarter slower (journal/step-speed.md).
# So it does on a Xeon with AMX (journal/prefix-cache.md).
CPU_CAPABILITIES = () if torch.cpu.get_capabilities().get("amx_tile") else ("AVX512",)

_MAX_DIMENSION_COUNT = 5  # The limit of `to_mkldnn`.


def is_onednn_faster() -> bool:
    return IS_ONEDNN_AVAILABLE and torch.backends.cpu.get_cpu_capability() in CPU_CAPABILITIES


def use_onednn_kernels(model: nn.Module) -> None:
    """Convert the input of each large `nn.Linear` to oneDNN's layout, which selects the kernel."""
    if not is_onednn_faster():
        return
    for module in model.modules():
        # Another `forward` may apply operations that oneDNN's layout does not support.
        if (
            type(module) is nn.Linear
            and "forward" not in vars(module)
            and module.weight.numel() >= MIN_WEIGHT_COUNT
        ):
            # Unlike a pair of hooks, this hides the layout from the model's own hooks.
            module.forward = functools.partial(_apply_linear, module)  # type: ignore[method-assign]


def _apply_linear(module: nn.Linear, input: Tensor) -> Tensor:  # Callers may pass `input=`.
    # oneDNN's layout supports neither autocast nor second derivatives. A task that needs the
    # latter uses torch's own switch.
    is_enabled = torch.backends.mkldnn.enabled and not torch.is_autocast_enabled("cpu")
    is_enabled = is_enabled and not isinstance(module.weight, WidenedTensor)
    if is_enabled and is_dense_matrix(input) and input.dtype is torch.float32:
        return nn.Linear.forward(module, input.to_mkldnn()).to_dense()
    return nn.Linear.forward(module, input)


def is_dense_matrix(tensor: Tensor) -> bool:
    """Return whether `tensor` is a non-empty matrix, or a batch of them, in ordinary CPU memory."""
    # nn.TransformerEncoder turns a padded batch into a nested tensor, whose layout is strided.
    is_dense = tensor.layout is torch.strided and not tensor.is_nested
    has_supported_shape = 1 < tensor.ndim <= _MAX_DIMENSION_COUNT and tensor.numel() > 0
    return is_dense and tensor.is_cpu and has_supported_shape
