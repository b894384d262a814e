"""The checks that read no secret. A client runs them before it submits."""

import dataclasses
import math
from typing import NamedTuple

import numpy as np
import torch
from torch.utils.dlpack import from_dlpack

from mirelay.tasks.metric.metric import Metric
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.public_limits import GateLimits
from mirelay.weights.allocation import allocate_parameters
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import Array, FloatArray, Weights

# A validator's. The client has none, so that another processor's rounding cannot cause a forfeit.
ROUNDING_TOLERANCE = 0.01

_MAX_SCALED_EXCESS = 4  # The gate's smallest scale brings such a delta within `max_norm`.
# The small delta of a single class has an erratic confidence.
_SMALL_NORM_RATIO, _SMALL_PRECONDITIONED_NORM_RATIO = 0.15, 0.5
_CODEC_MARGIN = 0.95  # Encoding the result again changes its norm by a few percent.


class Delta(NamedTuple):
    values: FloatArray
    norm: float
    """In the metric. It is not finite if a parameter is not."""


def measure_delta(metric: Metric, parent: Weights, child: Weights) -> Delta:
    values = torch.from_numpy(allocate_parameters(len(parent.parameters)))
    torch.sub(from_dlpack(child.parameters), from_dlpack(parent.parameters), out=values)
    return Delta(values.numpy(), metric.compute_norm(values))


def check_public_limits(
    limits: GateLimits, parent: Weights, child: Weights, norm: float, tolerance: float = 0.0
) -> Finding | None:
    """`norm` is that of the delta. A value may pass its limit by the share `tolerance` of it."""
    if not math.isfinite(norm) and not np.isfinite(child.parameters).all():
        return Finding(ReasonCode.NON_FINITE)
    for spec in child.manifest.get_specs(TensorRole.BUFFER):
        if not np.isfinite(buffer := child.buffers[spec.name]).all():
            return Finding(ReasonCode.NON_FINITE, tensor_name=spec.name)
        if spec.is_non_negative and (buffer < 0).any():
            return Finding(ReasonCode.INVALID_STRUCTURE, tensor_name=spec.name)
    if norm < (1 - tolerance) * limits.min_norm:
        return Finding(ReasonCode.NORM_TOO_SMALL, norm, limits.min_norm)
    if not norm <= (1 + tolerance) * (max_norm := _MAX_SCALED_EXCESS * limits.max_norm):
        return Finding(ReasonCode.NORM_TOO_LARGE, norm, max_norm)
    for name, change in compute_buffer_changes(parent, child).items():
        if change > (1 + tolerance) * (limit := limits.get_buffer_limit(name)):
            return Finding(ReasonCode.BUFFER_CHANGE, change, limit, name)
    return None


def compute_confidence(output_layer: str, parent: Weights, child: Weights) -> float:
    """Return the cosine of that tensor and its delta, in standard deviations of a random cosine."""
    span = parent.manifest.parameter_slices[output_layer]
    values = parent.parameters[span].astype(np.float64)
    change = child.parameters[span] - values
    deviation = math.sqrt((values @ values) * (change @ change) / values.size)
    return float(values @ change) / (deviation or 1)


def has_low_confidence(limits: GateLimits, parent: Weights, child: Weights, norm: float) -> bool:
    """Wrong labels shrink a classifier's output layer. So can honest data, so none forfeits."""
    min_ratio = _SMALL_NORM_RATIO if limits.has_long_turns else _SMALL_PRECONDITIONED_NORM_RATIO
    if limits.output_layer is None or norm < min_ratio * limits.reference_norm:
        return False
    return compute_confidence(limits.output_layer, parent, child) < limits.min_confidence


def compute_buffer_changes(parent: Weights, child: Weights) -> dict[str, float]:
    """Return the largest change in each buffer, which is logarithmic for large float values.

    Buffers are replaced, not added to, so the norm does not limit them. A huge running variance
    in one channel does little harm, but would disable that channel for many turns, and a counter
    at its maximum would overflow in the next turn.
    """
    return {
        name: float(
            np.abs(_compress_range(child.buffers[name]) - _compress_range(buffer)).max(initial=0)
        )
        for name, buffer in parent.buffers.items()
    }


def compute_clip_factor(limits: GateLimits, norm: float) -> float:
    """Return the factor by which a client multiplies its encoded delta, which has `norm`."""
    return (1 - ROUNDING_TOLERANCE) * limits.max_norm / norm if norm > limits.max_norm else 1.0


def shrink_child(limits: GateLimits, parent: Weights, child: Weights, delta: Delta) -> Weights:
    """Scale a delta above `max_norm` so that it can be encoded again, and clip the buffers."""
    factor = _CODEC_MARGIN * limits.max_norm / delta.norm if delta.norm > limits.max_norm else 1.0
    return clip_buffers(limits, parent, interpolate_weights(parent, child, factor))


def clip_buffers(limits: GateLimits, parent: Weights, child: Weights) -> Weights:
    """The result shares the parameters of `child`. Later turns apply the remainder."""
    buffers = {}
    for name, buffer in child.buffers.items():
        center, radius = _compress_range(parent.buffers[name]), limits.get_buffer_limit(name)
        bounds = center - _CODEC_MARGIN * radius, center + _CODEC_MARGIN * radius
        if buffer.dtype.kind == "f":
            clipped = np.clip(buffer, np.sinh(bounds[0]), np.sinh(bounds[1]))
        else:
            clipped = np.clip(buffer, np.ceil(bounds[0]), np.floor(bounds[1]))
        buffers[name] = np.array(clipped if radius else parent.buffers[name], buffer.dtype)
    return dataclasses.replace(child, buffers=buffers)


def interpolate_weights(parent: Weights, child: Weights, share: float) -> Weights:
    """Apply `share` of the change in parameters and float buffers. Others are those of `child`."""
    result = child.allocate_child()
    start, end = from_dlpack(parent.parameters), from_dlpack(child.parameters)
    torch.lerp(start, end, share, out=torch.from_numpy(result.parameters))
    for name, buffer in result.buffers.items():
        if buffer.dtype.kind == "f":
            buffer[...] = parent.buffers[name] + share * (buffer - parent.buffers[name])
    return result


def _compress_range(buffer: Array) -> Array:
    values = buffer.astype(np.float64)
    return np.arcsinh(values) if buffer.dtype.kind == "f" else values
