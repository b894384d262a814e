"""Operations on deltas that several strategies share."""

import math

import numpy as np

from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.validation.blocks import split_slice
from mirelay.validation.copies import CopyDetector
from mirelay.validation.weight_checks import compute_scale_changes
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import FloatArray, Weights

# The codec changes a delta slightly, so a cheater stays this far inside every limit.
LIMIT_MARGIN = 0.15

_FILTER_DELTA_COUNT = 4
_NOISE_FACTORS = (0, 0.7, 1.2, 2, 3, 4.5, 7, 10, 14, 20)


def set_norm(delta: FloatArray, norm: float) -> FloatArray:
    """Return `delta` scaled to `norm`. A zero delta stays zero."""
    return delta * np.float32(norm / (compute_norm(delta) or 1.0))


def draw_noise(context: StrategyContext, norm: float) -> FloatArray:
    size = len(context.parent.parameters)
    return set_norm(context.create_random_generator().standard_normal(size, np.float32), norm)


def filter_delta(context: StrategyContext, delta: FloatArray) -> FloatArray:
    """Multiply each matrix by the input-side second moment of recent deltas, and keep its norm.

    That moment approximates the covariance of the layer's inputs, so the result consists of the
    components that change the outputs.
    """
    manifest, result = context.parent.manifest, delta.copy()
    past_deltas = [context.compute_past_delta(lag) for lag in range(_FILTER_DELTA_COUNT)]
    for spec in manifest.get_specs(TensorRole.PARAMETER):
        if len(spec.shape) >= 2:
            part = manifest.parameter_slices[spec.name]
            matrix = delta[part].reshape(spec.shape[0], -1)
            rows = np.concatenate([item[part].reshape(matrix.shape) for item in past_deltas])
            filtered = np.linalg.multi_dot([matrix, rows.T, rows])
            result[part] = set_norm(filtered.ravel(), compute_norm(delta[part]))
    return result


def orthogonalize_delta(context: StrategyContext, delta: FloatArray) -> FloatArray:
    """Remove the components along earlier deltas, which the copy detector measures."""
    rows = np.stack(
        [context.compute_past_delta(lag) for lag in range(len(context.recent_versions))]
    )
    result: FloatArray = delta - np.linalg.lstsq(rows @ rows.T, rows @ delta, 1e-6)[0] @ rows
    return result


def obfuscate_delta(
    context: StrategyContext, delta: FloatArray, buffer_source: Weights | None = None
) -> Weights:
    """Add the least noise that passes the tests for copies and rollbacks."""
    detector = CopyDetector(len(delta), context.create_random_generator())
    for index, weights in enumerate(context.recent_versions):
        detector.record_version(str(index), weights)
    calibration, noise = context.calibration, draw_noise(context, compute_norm(delta))
    for factor in _NOISE_FACTORS:
        padded = delta + np.float32(factor) * noise
        if factor:  # The gate requires a slope in proportion to the norm of a noisy delta.
            padded = set_norm(padded, min(compute_norm(padded), calibration.typical_norm))
        child = satisfy_weight_checks(context, padded, buffer_source)
        if detector.find_copy(calibration, context.parent, child, 1 - LIMIT_MARGIN) is None:
            break
    return child


def satisfy_weight_checks(
    context: StrategyContext, delta: FloatArray, buffer_source: Weights | None = None
) -> Weights:
    """Return the parent plus `delta`, adjusted to the limits on norm and layer scale.

    Those limits are public and deterministic, so no informed cheater fails them needlessly.
    """
    calibration = context.calibration
    low, high = calibration.norm_range.low, calibration.norm_range.high
    norm = min(max(compute_norm(delta), low * (1 + LIMIT_MARGIN)), high * (1 - LIMIT_MARGIN))
    delta = set_norm(delta, norm)
    for name, part in context.parent.manifest.parameter_slices.items():
        max_norm = (1 - LIMIT_MARGIN) * calibration.max_tensor_norms[name]
        delta[part] = set_norm(delta[part], min(compute_norm(delta[part]), max_norm))
    child = (buffer_source or context.parent).copy()
    np.add(context.parent.parameters, delta, out=child.parameters)
    tensors = child.get_tensors()
    for name, changes in compute_scale_changes(context.parent, child).items():
        allowed = calibration.scale_change_ranges[name]
        shortfall = max(0.0, (1 - LIMIT_MARGIN) * allowed.low - min(changes))
        excess = max(0.0, max(changes) - (1 - LIMIT_MARGIN) * allowed.high)
        tensors[name] *= np.float32(np.exp(shortfall - excess))
    return child


def scale_delta(context: StrategyContext, child: Weights, factor: float) -> Weights:
    """Multiply the delta of `child` by `factor`, as far as the weight checks allow."""
    return satisfy_weight_checks(context, np.float32(factor) * context.compute_delta(child), child)


def compute_norm(values: FloatArray) -> float:
    """Sum chunks in float64, which is accurate for long arrays. An overflow gives infinity."""
    with np.errstate(over="ignore"):
        chunks = split_slice(slice(0, len(values)))
        return math.sqrt(sum(float(values[chunk] @ values[chunk]) for chunk in chunks))
