"""Finds the quantization step that fills a byte budget. Decoders do not depend on this module."""

import math
from collections.abc import Sequence

import numpy as np

from mirelay.weights.chunk_codec import (
    EMPTY_LAYERED_CHUNK,
    MAX_SPARSE_MAGNITUDE,
    MIN_SCALE,
    Chunk,
    map_chunks,
)
from mirelay.weights.model_weights import Array, FloatArray
from mirelay.weights.quantizer import MAX_RESIDUAL, Residual

# The search accepts a size that is this far below the budget. Real updates have structure that
# the estimate ignores, so they come out smaller, and the search aims above the middle.
MAX_UNUSED_SHARE = 0.07
MAX_UNUSED_BITS_PER_PARAMETER = 0.01
MIN_STEP_RATIO = 1.00002
# Between a chunk's step and the common one, so that a negligible update receives no bytes.
MAX_STEP_FACTOR = 4.0
# After this many passes the sample is evidently unrepresentative, and the search bisects.
ESTIMATED_PASS_COUNT = 4
# A chunk's encoded bits per value, by its entropy, as measured in journal/segment-codec.md.
ENCODED_BITS = {0: 0, 0.02: 0.029, 0.08: 0.089, 0.25: 0.25, 1: 1.02, 2: 2.05, 32: 34}

# The lowest magnitude of each class of codes. The codes of one class count as equally likely.
_CLASS_STARTS = np.r_[0:16, np.geomspace(16, MAX_SPARSE_MAGNITUDE + 1, 13)]
_CLASS_EDGES = np.r_[0, _CLASS_STARTS[1:-1] - 0.5, np.inf]
_CLASS_BITS = np.log2(np.diff(_CLASS_STARTS)) + (_CLASS_STARTS[:-1] > 0)


def quantize_chunks(
    chunks: Sequence[Chunk], current: FloatArray, published: FloatArray, remaining_byte_count: int
) -> list[bytes]:
    """Encode `current - published` in at most `remaining_byte_count` above the chunks' minimum."""
    residuals = [Residual(chunk, current[chunk.span], published[chunk.span]) for chunk in chunks]
    layered = [residual for residual in residuals if not residual.chunk.is_dense]
    payloads = iter(_search_step(layered, remaining_byte_count) if layered else [])
    return [item.encode_dense() if item.chunk.is_dense else next(payloads) for item in residuals]


def _search_step(residuals: Sequence[Residual], byte_budget: int) -> list[bytes]:
    """Encode `residuals` with the common step that fills `byte_budget`.

    Only measured sizes are accepted, so the estimate affects the pass count and never the budget.
    """
    element_count = sum(residual.chunk.element_count for residual in residuals)
    minimum_byte_count = sum(residual.chunk.minimum_byte_count for residual in residuals)

    def encode_payloads(step: float) -> list[bytes]:
        steps, chunks = (step * factors).tolist(), [residual.chunk for residual in residuals]
        return map_chunks(lambda index: residuals[index].encode_layered(steps[index]), chunks)

    tolerance = MAX_UNUSED_SHARE * byte_budget + MAX_UNUSED_BITS_PER_PARAMETER * element_count / 8
    if byte_budget <= tolerance:
        return [EMPTY_LAYERED_CHUNK] * len(residuals)  # Without a pass over the model.
    factors = _compute_step_factors(residuals)
    estimator = _SizeEstimator(residuals, factors)
    # Every code is 0 at the upper bound.
    low, high = (bound / float(factors.min()) for bound in (MIN_SCALE, 2 * MAX_RESIDUAL))
    best, correction, pass_count = None, 1.0, 0
    while high > low * MIN_STEP_RATIO:
        step = math.sqrt(low * high)
        if pass_count < ESTIMATED_PASS_COUNT:
            step = estimator.find_step((byte_budget - tolerance / 3) / correction, low, high)
        pass_count += 1
        payloads = encode_payloads(step)
        byte_count = sum(map(len, payloads)) - minimum_byte_count
        if byte_count > byte_budget:
            low = step
        elif byte_count >= byte_budget - tolerance:
            return payloads
        else:
            high, best = step, payloads
        correction = (byte_count + 1) / (estimator.estimate_byte_count(step) + 1)
    return best or encode_payloads(high)


def _compute_step_factors(residuals: Sequence[Residual]) -> Array:
    """Return each chunk's root mean square, relative to that of all chunks.

    Equal steps would minimize the squared error, but a tensor with small weights has a small
    update that matters no less (journal/bits-and-depth.md).
    """
    squares = [np.square(item.sampled_magnitudes, dtype=np.float64) for item in residuals]
    if not 0 < (mean := np.concatenate(squares).mean()) < math.inf:
        return np.ones(len(residuals))
    factors: Array = np.sqrt([item.mean() / mean for item in squares])
    return factors.clip(1 / MAX_STEP_FACTOR, MAX_STEP_FACTOR)


class _SizeEstimator:
    """Predicts the encoded size from the entropy of a strided sample of each chunk."""

    def __init__(self, residuals: Sequence[Residual], step_factors: Array) -> None:
        self._edges = _CLASS_EDGES * step_factors[:, None]
        self._element_counts = np.array([item.chunk.element_count for item in residuals])
        # One sorted array serves all chunks, since non-negative floats sort like their bits.
        self._prefixes = np.arange(len(residuals), dtype=np.int64)[:, None] << 32
        self._keys = np.concatenate(
            [
                prefix | residual.sampled_magnitudes.view(np.int32)
                for prefix, residual in zip(self._prefixes, residuals, strict=True)
            ]
        )

    def estimate_byte_count(self, step: float) -> float:
        edges = (self._edges * step).astype(np.float32)
        counts = np.diff(np.searchsorted(self._keys, self._prefixes | edges.view(np.int32)))
        shares = counts / counts.sum(axis=1, keepdims=True).clip(min=1)
        entropies = (shares * (_CLASS_BITS - np.log2(shares + (counts == 0)))).sum(axis=1)
        bits = np.interp(entropies, list(ENCODED_BITS), list(ENCODED_BITS.values()))
        return float((bits * self._element_counts).sum()) / 8

    def find_step(self, byte_count: float, low: float, high: float) -> float:
        """Return the step between `low` and `high` whose estimate is nearest to `byte_count`."""
        while high > low * MIN_STEP_RATIO:
            middle = math.sqrt(low * high)
            if self.estimate_byte_count(middle) > byte_count:
                low = middle
            else:
                high = middle
        return high
