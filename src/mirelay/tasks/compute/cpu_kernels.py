"""Replaces the CPU kernels that are far below the roofline (journal/step-kernels.md)."""

import math
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from mirelay.tasks.compute.linear_kernels import (
    IS_ONEDNN_AVAILABLE,
    is_dense_matrix,
    is_onednn_faster,
)

# Below this number of multiplications, oneDNN's setup costs more than its kernel saves.
_MIN_PRODUCT_SIZE = 1 << 21

# Explicit attention stores a weight for each query and key, which the fused kernel does not.
_MAX_EXPLICIT_KEY_COUNT = 512


class CpuKernelMode(TorchFunctionMode):
    def __torch_function__(
        self, func: Any, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        return _REPLACEMENTS.get(func, func)(*args, **(kwargs or {}))


def multiply_matrices(left: Tensor, right: Tensor) -> Tensor:
    """Return `left @ right` from this processor's fastest kernel, also outside `CpuKernelMode`."""
    is_large = left.is_cpu and left.numel() * right.shape[1] >= _MIN_PRODUCT_SIZE
    if is_large and _get_compute_dtype(left) is torch.float32 and is_onednn_faster():
        return _multiply(left.contiguous(), right.T)
    return left @ right


def _apply_linear(input: Tensor, weight: Tensor, bias: Tensor | None = None) -> Tensor:
    """In bfloat16, torch's own kernel already runs on oneDNN."""
    if not (
        _get_compute_dtype(input) is weight.dtype is torch.float32
        and IS_ONEDNN_AVAILABLE
        and is_dense_matrix(input)
        and is_dense_matrix(weight)
        and (bias is None or bias.shape == weight.shape[:1])
        and input.numel() * len(weight) >= _MIN_PRODUCT_SIZE
    ):
        return functional.linear(input, weight, bias)
    rows, bias = input.flatten(0, -2).contiguous(), None if bias is None else bias.contiguous()
    return _multiply(rows, weight.contiguous(), bias).view(*input.shape[:-1], -1)


def _multiply(input: Tensor, weight: Tensor, bias: Tensor | None = None) -> Tensor:
    output: Tensor = _OnednnLinear.apply(input, weight, bias)  # type: ignore[no-untyped-call]
    return output


class _OnednnLinear(torch.autograd.Function):
    """The operator that torch's compiler emits. It needs no conversion to oneDNN's layout."""

    @staticmethod
    def forward(ctx: Any, input: Tensor, weight: Tensor, bias: Tensor | None) -> Any:
        needs_input, needs_weight, _ = ctx.needs_input_grad
        ctx.save_for_backward(input if needs_weight else None, weight if needs_input else None)
        return torch.ops.mkldnn._linear_pointwise(input, weight, bias, "none", [], "")

    @staticmethod
    def backward(ctx: Any, gradient: Tensor) -> tuple[Tensor | None, ...]:
        input, weight = ctx.saved_tensors
        gradient = gradient.contiguous()
        return (
            None if weight is None else _multiply(gradient, weight.T),
            None if input is None else _compute_weight_gradient(gradient, input),
            gradient.sum(dim=0) if ctx.needs_input_grad[2] else None,
        )


def _compute_weight_gradient(gradient: Tensor, input: Tensor) -> Tensor:
    # The operator copies a transposed first operand, so that is the smaller one.
    if gradient.numel() <= input.numel():
        return _multiply(gradient.T, input.T)
    return _multiply(input.T, gradient.T).T


def _apply_convolution(*args: Any, **kwargs: Any) -> Tensor:
    """Embed disjoint patches by one product. The convolution kernels need many input channels."""
    match args:
        case (images, weight, bias, (height, width), (0, 0), (1, 1), 1) if (
            images.ndim == 4
            and weight.shape[2:] == (height, width)
            and height > 1
            and images.shape[2] % height == images.shape[3] % width == 0
        ):
            grid = images.to(_get_compute_dtype(images)).permute(0, 2, 3, 1)
            patches = grid.unflatten(2, (-1, width)).unflatten(1, (-1, height)).transpose(2, 3)
            outputs = _apply_linear(patches.flatten(3), weight.permute(0, 2, 3, 1).flatten(1), bias)
            outputs = outputs.permute(0, 3, 1, 2)
            return outputs.contiguous() if images.is_contiguous() else outputs
    return functional.conv2d(*args, **kwargs)


def _apply_attention(
    query: Tensor,
    key: Tensor,
    value: Tensor,
    attn_mask: Tensor | None = None,
    dropout_p: float = 0.0,
    is_causal: bool = False,
    **options: Any,
) -> Tensor:
    """In bfloat16, the fused kernel takes six times as long as explicit products."""
    if not (
        _get_compute_dtype(query) is torch.bfloat16
        and is_dense_matrix(query)
        and query.ndim > 2
        and query.shape[:-2] == key.shape[:-2] == value.shape[:-2]
        and key.shape[-2] <= _MAX_EXPLICIT_KEY_COUNT
        and dropout_p == 0
        and (attn_mask is None or (not is_causal and _has_key_for_each_query(attn_mask)))
    ):
        return functional.scaled_dot_product_attention(
            query, key, value, attn_mask, dropout_p, is_causal, **options
        )
    queries, keys, values = (item.bfloat16().flatten(0, -3) for item in (query, key, value))
    scale = options.get("scale")
    scale = query.shape[-1] ** -0.5 if scale is None else scale
    if attn_mask is not None:
        if attn_mask.dtype is torch.bool:
            attn_mask = torch.where(attn_mask, 0.0, -math.inf)
        bias = attn_mask.bfloat16().expand(*query.shape[:-1], key.shape[-2]).flatten(0, -3)
    else:
        bias = queries.new_full((query.shape[-2], key.shape[-2]), -math.inf).triu(1)
    has_bias = is_causal or attn_mask is not None
    scores = torch.baddbmm(bias, queries, keys.mT, beta=int(has_bias), alpha=scale)
    return torch.unflatten(torch.bmm(scores.softmax(dim=2), values), 0, query.shape[:-2])


def _has_key_for_each_query(mask: Tensor) -> bool:
    """For a query without one, softmax returns NaN, and the fused kernel returns 0."""
    return bool((mask if mask.dtype is torch.bool else mask.bfloat16().isfinite()).any(-1).all())


def _take_along_dim(
    input: Tensor, indices: Tensor, dim: int | None = None, **options: Any
) -> Tensor:
    """Wrap negative indices before broadcasting them, which lets `gather` copy whole rows."""
    if dim is None or options:
        return torch.take_along_dim(input, indices, dim, **options)
    shape = list(input.shape)
    shape[dim] = indices.shape[dim]
    if any(size > limit for size, limit in zip(indices.shape, shape, strict=True)):
        return torch.take_along_dim(input, indices, dim)
    return input.gather(dim, (indices % input.shape[dim]).expand(shape))


def _get_compute_dtype(tensor: Tensor) -> torch.dtype:
    is_cast = torch.is_autocast_enabled("cpu") and tensor.dtype is not torch.float64
    return torch.get_autocast_dtype("cpu") if is_cast else tensor.dtype


_REPLACEMENTS: dict[object, Any] = {
    functional.linear: _apply_linear,
    functional.conv2d: _apply_convolution,
    functional.scaled_dot_product_attention: _apply_attention,
    torch.take_along_dim: _take_along_dim,
    Tensor.take_along_dim: _take_along_dim,
}
