"""Operations on deltas that several strategies share. Norms are relative to the reference norm."""

import numpy as np

from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.validation.public_checks import measure_delta, shrink_child
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import FloatArray, Weights

_FILTER_DELTA_COUNT = 4
_OBFUSCATION_NOISE_RATIO = 1.5  # The cosine with the original is then 0.55.


def compute_norm(context: StrategyContext, delta: FloatArray) -> float:
    whitened = context.metric.multiply_vector(delta, 0.5)
    return float(whitened.square_().sum().sqrt()) / context.limits.reference_norm


def set_norm(context: StrategyContext, delta: FloatArray, norm: float) -> FloatArray:
    """Return `delta` scaled to `norm`. A zero delta stays zero."""
    return delta * np.float32(norm / (compute_norm(context, delta) or 1.0))


def draw_noise(context: StrategyContext, norm: float) -> FloatArray:
    """The noise is isotropic in the metric, so it hardly changes the outputs."""
    size = len(context.parent.parameters)
    values = context.create_random_generator().standard_normal(size, np.float32)
    return set_norm(context, context.metric.multiply_vector(values, -0.5).numpy(), norm)


def filter_delta(context: StrategyContext, delta: FloatArray) -> FloatArray:
    """Multiply each matrix by the input-side second moment of recent deltas, and keep its size.

    The result consists of the components in which honest turns change the outputs.
    """
    manifest, result = context.parent.manifest, delta.copy()
    past_deltas = [context.compute_past_delta(lag) for lag in range(_FILTER_DELTA_COUNT)]
    for spec in manifest.get_specs(TensorRole.PARAMETER):
        if len(spec.shape) >= 2:
            part = manifest.parameter_slices[spec.name]
            matrix = delta[part].reshape(spec.shape[0], -1)
            rows = np.concatenate([item[part].reshape(matrix.shape) for item in past_deltas])
            filtered = np.linalg.multi_dot([matrix, rows.T, rows]).ravel()
            result[part] = filtered * (np.linalg.norm(matrix) / (np.linalg.norm(filtered) or 1))
    return result


def orthogonalize_delta(context: StrategyContext, delta: FloatArray) -> FloatArray:
    """Remove the components along earlier deltas, which the score discounts."""
    rows = np.stack(
        [context.compute_past_delta(lag) for lag in range(len(context.recent_versions))]
    )
    products = np.stack(
        [rows @ context.metric.multiply_vector(item, 1).numpy() for item in (*rows, delta)]
    )
    result: FloatArray = delta - np.linalg.lstsq(products[:-1], products[-1], 1e-6)[0] @ rows
    return result


def obfuscate_delta(
    context: StrategyContext, delta: FloatArray, buffer_source: Weights | None = None
) -> Weights:
    """Add enough noise to pass the tests for copies."""
    padded = delta + draw_noise(context, _OBFUSCATION_NOISE_RATIO * compute_norm(context, delta))
    norm = min(compute_norm(context, padded), 1)
    return create_child(context, set_norm(context, padded, norm), buffer_source)


def create_child(
    context: StrategyContext, delta: FloatArray, buffer_source: Weights | None = None
) -> Weights:
    """Return the parent plus `delta`, within the public limits, which no informed cheater fails."""
    parent, child = context.parent, (buffer_source or context.parent).copy()
    np.add(parent.parameters, delta, out=child.parameters)
    return shrink_child(context.limits, parent, child, measure_delta(context.metric, parent, child))


def scale_delta(context: StrategyContext, child: Weights, factor: float) -> Weights:
    """Multiply the delta of `child` by `factor`, as far as the public limits allow."""
    return create_child(context, np.float32(factor) * context.compute_delta(child), child)
