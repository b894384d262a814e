"""Finds repetitions of undone deltas, which keep their pay (journal/bug-F62-undone-deltas.md).

Such a delta still improves the model, and so does any sum of them. The tests therefore use their
whole span, after removing that of the ancestors, which all children of one version share.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from mirelay.validation.calibration import Calibration
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.weights.model_weights import FloatArray

ANCESTOR_COUNT = 64
MAX_UNDONE_COUNT = 1024

_RIDGE = 0.001  # Added to the Gram matrix of unit deltas, which may be linearly dependent.
# Limits on `residual_share / honest_share`. It is about 1 for honest turns, and 0.1 for sums.
_REFUSED_RESIDUAL_RATIO, _UNPAID_RESIDUAL_RATIO = 0.2, 0.75
# Undone deltas that repeat each other lower `honest_share`, which must not get their copies paid.
_MIN_HONEST_SHARE = 0.5
_MIN_FIRST_RESIDUAL_SHARE = 0.3  # For the pay of a child of version 0.


class _Overlap(NamedTuple):
    max_cosine: float
    residual_share: float  # Of the delta's squared norm, outside the span of the undone deltas.
    honest_share: float  # The median `residual_share` of an undone delta against the others.


def find_undone_copy(
    calibration: Calibration,
    delta: FloatArray,
    undone_deltas: Sequence[FloatArray],
    permitted_deltas: Sequence[FloatArray],
) -> Finding | None:
    """Return a finding only if `delta` adds almost nothing to `undone_deltas`."""
    if not undone_deltas:
        return None
    overlap = _measure_overlap(delta, undone_deltas, permitted_deltas)
    cosine = math.sqrt(max(1 - overlap.residual_share, 0))  # With its projection on the span.
    limit = math.sqrt(1 - _REFUSED_RESIDUAL_RATIO * overlap.honest_share)
    limit = max(limit, calibration.max_cosine)
    return Finding(ReasonCode.COPIED_DELTA, cosine, limit) if cosine > limit else None


def repeats_undone_deltas(
    delta: FloatArray,
    undone_deltas: Sequence[FloatArray],
    ancestor_deltas: Sequence[FloatArray],
    cosine_limit: float,
) -> bool:
    """Return whether `delta` must score 0. `cosine_limit` is the gate's for surviving deltas."""
    overlap = _measure_overlap(delta, undone_deltas, ancestor_deltas)
    if not ancestor_deltas:  # Nothing removes the gradient that all children of version 0 share.
        return overlap.residual_share < _MIN_FIRST_RESIDUAL_SHARE
    min_share = _UNPAID_RESIDUAL_RATIO * max(overlap.honest_share, _MIN_HONEST_SHARE)
    return overlap.residual_share < min_share or overlap.max_cosine > cosine_limit


def _measure_overlap(
    delta: FloatArray, undone_deltas: Sequence[FloatArray], removed_deltas: Sequence[FloatArray]
) -> _Overlap:
    """Compare the parts of `delta` and `undone_deltas` that are orthogonal to `removed_deltas`."""
    rows = np.array([*removed_deltas, *undone_deltas, delta])
    rows /= np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), np.finfo(np.float32).tiny)
    gram, count = rows @ rows.T + _RIDGE * np.eye(len(rows)), len(removed_deltas)
    products = gram[:count, count:]
    gram = gram[count:, count:] - products.T @ np.linalg.solve(gram[:count, :count], products)
    correlations = gram / np.sqrt(np.outer(gram.diagonal(), gram.diagonal()))
    cosines, inverse = correlations[-1, :-1], np.linalg.inv(correlations[:-1, :-1])
    return _Overlap(
        max_cosine=float(np.abs(cosines).max()),
        residual_share=float(1 - cosines @ inverse @ cosines),
        honest_share=float(np.median(1 / inverse.diagonal())),
    )
