"""Checks that read only weights.

Their limits are public and they draw no examples, so a contributor who runs them before
submitting gets the result that the gate will get.
"""

import math
from collections.abc import Iterator

import numpy as np

from mirelay.validation.blocks import Block, multiply_vectors, sum_blocks
from mirelay.validation.calibration import Calibration, Interval
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import FloatArray, Weights

# Units far below the mean squared norm of their tensor count as this share of it, so that a unit
# that is initialized to zero does not dominate the scale.
_SQUARED_NORM_FLOOR = 0.01


def check_weights(
    calibration: Calibration, parent: Weights, child: Weights, tolerance: float = 0.0
) -> Finding | None:
    """Return the first failure of structure, value, norm, layer scale or buffer.

    A value may pass a limit by the share `tolerance` of that limit.
    """
    if finding := _check_structure(parent, child):
        return finding
    for reason_code, name, value, interval in _iterate_limits(calibration, parent, child):
        limit = interval.clip_value(value)
        if not abs(value - limit) <= tolerance * abs(limit):
            return Finding(reason_code, value, limit, name)
    return None


def compute_delta_norm(parent: Weights, child: Weights) -> float:
    return math.hypot(*compute_tensor_norms(parent, child).values())


def compute_tensor_norms(parent: Weights, child: Weights) -> dict[str, float]:
    """Return the norm of the delta within each parameter tensor."""

    def compute_squared_norm(block: Block) -> float:
        with np.errstate(over="ignore"):
            delta = child.parameters[block.span] - parent.parameters[block.span]
            return multiply_vectors(delta, delta)

    norms = np.sqrt(sum_blocks(compute_squared_norm, parent.manifest))
    return dict(zip(parent.manifest.parameter_slices, norms.tolist(), strict=True))


def compute_scale_changes(parent: Weights, child: Weights) -> dict[str, tuple[float, float]]:
    """Return the change in the row scale and the column scale of each weight matrix.

    Shrinking one layer and growing the next preserves the outputs, but multiplies the effective
    learning rate of the next turn. A matrix that is zero in the parent has no scale.
    """
    parent_tensors, child_tensors = parent.get_tensors(), child.get_tensors()
    changes = {}
    for spec in parent.manifest.get_specs(TensorRole.PARAMETER):
        before, after = parent_tensors[spec.name], child_tensors[spec.name]
        if len(spec.shape) >= 2 and before.any():
            row_change, column_change = _compute_scales(after) - _compute_scales(before)
            changes[spec.name] = (float(row_change), float(column_change))
    return changes


def compute_buffer_changes(parent: Weights, child: Weights) -> dict[str, float]:
    """Return the largest change in each buffer, which is logarithmic for large float values.

    Buffers are replaced, not added to, so the norm does not limit them. A huge running variance
    in one channel does little harm, but would disable that channel for many turns, and a counter
    at its maximum would overflow in the next turn.
    """
    changes = {}
    for name, buffer in parent.buffers.items():
        before, after = buffer.astype(np.float64), child.buffers[name].astype(np.float64)
        if buffer.dtype.kind == "f":
            before, after = np.arcsinh(before), np.arcsinh(after)
        changes[name] = float(np.abs(after - before).max(initial=0))
    return changes


def _compute_scales(tensor: FloatArray) -> FloatArray:
    """Return the log of the harmonic mean unit norm, which the smallest units dominate."""
    matrix = tensor.reshape(len(tensor), -1)
    column_sums = np.einsum("ij,ij->j", matrix, matrix).reshape(tensor.shape[1], -1).sum(axis=1)
    scales = []
    for sums in (np.einsum("ij,ij->i", matrix, matrix), column_sums):
        squared_norms = sums.astype(np.float64)
        floor = _SQUARED_NORM_FLOOR * squared_norms.mean() + np.finfo(np.float32).tiny
        scales.append(-0.5 * np.log(np.mean(1 / (squared_norms + floor))))
    return np.array(scales)


def _check_structure(parent: Weights, child: Weights) -> Finding | None:
    if child.manifest != parent.manifest:
        return Finding(ReasonCode.INVALID_STRUCTURE)
    tensors = child.get_tensors()
    for spec in child.manifest.tensors:
        tensor = tensors[spec.name]
        if spec.role is TensorRole.FROZEN:
            if not np.array_equal(tensor, parent.frozen[spec.name]):
                return Finding(ReasonCode.INVALID_STRUCTURE, tensor_name=spec.name)
        elif not np.isfinite(tensor).all():
            return Finding(ReasonCode.NON_FINITE, tensor_name=spec.name)
        elif spec.is_non_negative and (tensor < 0).any():
            return Finding(ReasonCode.INVALID_STRUCTURE, tensor_name=spec.name)
    return None


def _iterate_limits(
    calibration: Calibration, parent: Weights, child: Weights
) -> Iterator[tuple[ReasonCode, str | None, float, Interval]]:
    """Yield the reason code, tensor name, value and allowed range of each check."""
    tensor_norms, norm_range = compute_tensor_norms(parent, child), calibration.norm_range
    norm = math.hypot(*tensor_norms.values())
    code = ReasonCode.NORM_TOO_SMALL if norm < norm_range.low else ReasonCode.NORM_TOO_LARGE
    yield code, None, norm, norm_range
    # Damage that is concentrated in one small tensor can exceed what later turns repair.
    for name, value in tensor_norms.items():
        yield (
            ReasonCode.NORM_TOO_LARGE,
            name,
            value,
            Interval(0, calibration.max_tensor_norms[name]),
        )
    for name, changes in compute_scale_changes(parent, child).items():
        for value in changes:
            yield ReasonCode.LAYER_SCALE, name, value, calibration.scale_change_ranges[name]
    for name, value in compute_buffer_changes(parent, child).items():
        yield (
            ReasonCode.BUFFER_CHANGE,
            name,
            value,
            Interval(0, calibration.max_buffer_changes[name]),
        )
