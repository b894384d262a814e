"""Checks that read only weights.

Their thresholds are constant and they draw no examples, so a contributor who runs them before
submitting gets the result that the gate will get.
"""

import numpy as np

from mirelay.validation.calibration import Calibration
from mirelay.validation.failures import CheckFailedError, ReasonCode
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import FloatArray, Weights

# Units far below the mean squared norm of their tensor count as this share of it, so that a unit
# that is initialized to zero does not dominate the scale.
_SQUARED_NORM_FLOOR = 0.01


def check_weights(calibration: Calibration, parent: Weights, child: Weights) -> None:
    """Raise CheckFailedError for a bad structure, value, norm or layer scale."""
    _check_structure(parent, child)
    _check_norm(calibration, compute_delta_norm(parent, child))
    for name, changes in compute_scale_changes(parent, child).items():
        allowed_range = calibration.scale_change_ranges[name]
        for change in changes:
            if change not in allowed_range:
                raise CheckFailedError(
                    ReasonCode.LAYER_SCALE,
                    f"The logarithmic scale of tensor {name!r} changes by {change:.3g}; "
                    f"the allowed range is {allowed_range}.",
                )


def compute_norm(values: FloatArray) -> float:
    # Accumulating in float64 is accurate for long arrays and cannot overflow.
    return float(np.sqrt(np.einsum("i,i->", values, values, dtype=np.float64)))


def compute_delta_norm(parent: Weights, child: Weights) -> float:
    return compute_norm(child.parameters - parent.parameters)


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


def _compute_scales(tensor: FloatArray) -> FloatArray:
    """Return the log of the harmonic mean unit norm, which the smallest units dominate."""
    squares = np.square(tensor.reshape(*tensor.shape[:2], -1))
    scales = []
    for axes in ((1, 2), (0, 2)):
        squared_norms = squares.sum(axis=axes).astype(np.float64)
        floor = _SQUARED_NORM_FLOOR * squared_norms.mean() + np.finfo(np.float32).tiny
        scales.append(-0.5 * np.log(np.mean(1 / (squared_norms + floor))))
    return np.array(scales)


def _check_structure(parent: Weights, child: Weights) -> None:
    if child.manifest != parent.manifest:
        raise CheckFailedError(
            ReasonCode.INVALID_STRUCTURE, "The tensor manifest differs from the parent's."
        )
    tensors = child.get_tensors()
    for spec in child.manifest.tensors:
        tensor = tensors[spec.name]
        if spec.role is TensorRole.FROZEN:
            if not np.array_equal(tensor, parent.frozen[spec.name]):
                raise CheckFailedError(
                    ReasonCode.INVALID_STRUCTURE, f"The frozen tensor {spec.name!r} changed."
                )
        elif not np.isfinite(tensor).all():
            raise CheckFailedError(
                ReasonCode.NON_FINITE, f"Tensor {spec.name!r} contains NaN or infinity."
            )
        elif spec.is_non_negative and (tensor < 0).any():
            raise CheckFailedError(
                ReasonCode.INVALID_STRUCTURE, f"Tensor {spec.name!r} contains a negative value."
            )


def _check_norm(calibration: Calibration, norm: float) -> None:
    if norm not in calibration.norm_range:
        is_too_small = norm < calibration.norm_range.low
        raise CheckFailedError(
            ReasonCode.NORM_TOO_SMALL if is_too_small else ReasonCode.NORM_TOO_LARGE,
            f"The turn changes the weights too {'little' if is_too_small else 'much'}: "
            f"the norm of its delta is {norm:.3g}; the allowed range is {calibration.norm_range}.",
        )
