"""Finds turns that keep teaching a classifier to confuse one pair of classes.

A class can have too few secret examples to show that, so this reads only the output layer. The
row of a class stands in for its examples' features. journal/bounded-gate.md has the measurements.
"""

import numpy as np

from mirelay.validation.public_checks import Delta
from mirelay.validation.public_limits import GateLimits
from mirelay.weights.model_weights import Array, Weights

_MAX_CLASS_COUNT = 2048
_FULL_NORM_RATIO = 0.6
_FREE_SHIFT, _MAX_SHIFT = 2.5, 4.0  # In standard deviations of all pairs' shifts.
_DECAY = 0.99
_MIN_LEAD_RATIO, _MIN_LEAD = 2.0, 2.0  # Of the suspected pair's sum over the second highest.


class PairMonitor:
    """Suspects at most one pair, which bounds the honest refusals that cheaters can cause."""

    def __init__(self) -> None:
        self.sums: Array = np.zeros((1, 1))

    def find_relabelled_class(
        self, limits: GateLimits, parent: Weights, delta: Delta, factor: float
    ) -> int | None:
        """Record a submission, and return the class whose examples it moves to another label."""
        if (name := limits.output_layer) is None:
            return None
        layer = parent.get_tensors()[name]
        if not 1 < (class_count := len(layer)) <= _MAX_CLASS_COUNT:
            return None
        rows = (layer - layer.mean(axis=0)).reshape(class_count, -1)
        rows /= np.linalg.norm(rows, axis=1, keepdims=True).clip(min=1e-30)
        shifts = rows @ delta.values[parent.manifest.parameter_slices[name]].reshape(rows.shape).T
        np.fill_diagonal(shifts, 0)
        size = min(delta.norm / limits.reference_norm / _FULL_NORM_RATIO, 1)
        shifts *= size / (shifts.std() or 1)
        sums = np.broadcast_to(self.sums, shifts.shape)
        self.sums = _DECAY * sums + np.square((shifts - _FREE_SHIFT).clip(min=0))
        second, first = np.argpartition(sums, (-2, -1), axis=None)[-2:]
        is_suspected = sums.flat[first] > _MIN_LEAD_RATIO * sums.flat[second] + _MIN_LEAD
        if is_suspected and shifts.flat[first] > factor * _MAX_SHIFT:
            return int(first) // class_count
        return None
