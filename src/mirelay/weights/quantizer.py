"""Lossy quantization of residuals to a byte budget. Decoders do not depend on this module."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from mirelay.weights.chunk_codec import (
    MAX_CHUNK_SIZE,
    MAX_DENSE_MAGNITUDE,
    MAX_SCALE,
    MAX_SPARSE_MAGNITUDE,
    MIN_SCALE,
    OUTLIER_MAGNITUDE,
    Chunk,
    encode_dense_chunk,
    encode_sparse_chunk,
    round_scale,
)
from mirelay.weights.model_weights import FloatArray
from mirelay.weights.parallel import map_in_threads

# Both are in steps. A slight bias toward zero saves more bits than it adds error.
DEAD_ZONE = 0.6
ROUNDING_OFFSET = 0.45
MAX_RESIDUAL = MAX_SCALE * MAX_SPARSE_MAGNITUDE

# The search aims at TARGET_FILL of the budget and stops between MIN_FILL and 1.
TARGET_FILL = 0.985
MIN_FILL = 0.97
MIN_STEP_RATIO = 1.00002
# The first guess of encoded size divided by entropy, by bits per parameter, as measured in
# journal/segment-codec.md. With it, the first pass over a large model usually fits.
CODING_OVERHEADS = {0.25: 1.015, 1.0: 1.02, 2.0: 1.045}
# After this many passes the sample is evidently unrepresentative, and the search bisects.
ESTIMATED_PASS_COUNT = 4
# A prime, so that the sample covers every column of a matrix of any usual width.
SAMPLE_STRIDE = 251

# The first Adam step gives all residuals one magnitude, so without a dither the encoded size
# would jump from 0 to 1 bit per parameter at a single step size.
_DITHER = np.random.default_rng(0).uniform(0.99, 1.01, MAX_CHUNK_SIZE).astype(np.float32)


class NonFiniteResidualError(ValueError):
    """A parameter is NaN or infinite, or changed by more than the format can represent."""


@dataclass(frozen=True)
class _Residual:
    """The unsent update of one chunk, recomputed on demand so that no model copy is held."""

    chunk: Chunk
    current: FloatArray
    published: FloatArray

    def compute_values(self, stride: int = 1) -> FloatArray:
        with np.errstate(over="ignore", invalid="ignore"):
            return self.current[::stride] - self.published[::stride]

    def compute_peak(self) -> float:
        values = self.compute_values()
        peak = float(np.abs(values, out=values).max())
        if not peak <= MAX_RESIDUAL:
            raise NonFiniteResidualError(
                f"tensor {self.chunk.tensor_name!r} is not finite or has diverged: "
                f"its largest change is {peak}, and the limit is {MAX_RESIDUAL:.3g}"
            )
        return peak


def quantize_chunks(
    chunks: Sequence[Chunk], current: FloatArray, published: FloatArray, spare_byte_count: int
) -> list[bytes]:
    """Encode `current - published` in at most `spare_byte_count` above the chunks' minimum."""
    residuals = [_Residual(chunk, current[chunk.span], published[chunk.span]) for chunk in chunks]
    peaks = map_in_threads(_Residual.compute_peak, residuals, len(current))
    pairs = list(zip(residuals, peaks, strict=True))
    sparse_pairs = [(residual, peak) for residual, peak in pairs if not residual.chunk.is_dense]
    sparse_payloads = iter(_search_step(sparse_pairs, spare_byte_count) if sparse_pairs else [])
    return [
        _quantize_dense(residual, peak) if residual.chunk.is_dense else next(sparse_payloads)
        for residual, peak in pairs
    ]


def _quantize_dense(residual: _Residual, peak: float) -> bytes:
    scale = round_scale(peak / MAX_DENSE_MAGNITUDE)
    codes = np.rint(residual.compute_values() / np.float32(scale))
    return encode_dense_chunk(
        scale, codes.clip(-MAX_DENSE_MAGNITUDE, MAX_DENSE_MAGNITUDE).astype(np.int8)
    )


def _quantize_sparse(residual: _Residual, step: float) -> bytes:
    values = residual.compute_values()
    indices = np.flatnonzero(_dither_magnitudes(values) >= np.float32(DEAD_ZONE * step))
    values = values.take(indices)
    in_steps = np.abs(values) / np.float32(step)
    magnitudes = np.floor(in_steps + np.float32(ROUNDING_OFFSET)).clip(1, MAX_SPARSE_MAGNITUDE)
    # The least-squares scale. einsum, unlike dot, starts no BLAS threads.
    correlation = float(np.einsum("i,i", magnitudes, in_steps))
    scale = step * correlation / max(float(np.einsum("i,i", magnitudes, magnitudes)), 1)
    return encode_sparse_chunk(scale, indices, magnitudes.astype(np.uint16), values < 0)


def _dither_magnitudes(values: FloatArray) -> FloatArray:
    magnitudes: FloatArray = np.abs(values)
    magnitudes *= _DITHER[: len(values)]
    return magnitudes


def _get_finest_step(peak: float) -> float:
    """Return the smallest step that does not clip a residual of magnitude `peak`."""
    return max(peak / MAX_SPARSE_MAGNITUDE, MIN_SCALE)


def _search_step(pairs: Sequence[tuple[_Residual, float]], byte_budget: int) -> list[bytes]:
    """Encode (residual, peak) pairs with the one step that fills `byte_budget`.

    A common step minimizes the total squared error. Only measured sizes are accepted, so the
    estimate affects the pass count and never the budget.
    """
    element_count = sum(residual.chunk.element_count for residual, _ in pairs)
    minimum_byte_count = sum(residual.chunk.minimum_byte_count for residual, _ in pairs)

    def encode_payloads(step: float) -> list[bytes]:
        return map_in_threads(
            lambda pair: _quantize_sparse(pair[0], max(step, _get_finest_step(pair[1]))),
            pairs,
            element_count,
        )

    estimator = _EntropyEstimator(pairs)
    peaks = [peak for _, peak in pairs]
    low = _get_finest_step(min((peak for peak in peaks if peak > 0), default=0))
    high = 2 * max(*peaks, MIN_SCALE)  # Every code is 0 at this step.
    best = None
    bit_rate = 8 * byte_budget / element_count
    overhead = float(np.interp(bit_rate, list(CODING_OVERHEADS), list(CODING_OVERHEADS.values())))
    pass_count = 0
    while high > low * MIN_STEP_RATIO:
        step = math.sqrt(low * high)
        if pass_count < ESTIMATED_PASS_COUNT:
            step = estimator.find_step(byte_budget * TARGET_FILL / overhead, low, high)
        pass_count += 1
        payloads = encode_payloads(step)
        byte_count = sum(map(len, payloads)) - minimum_byte_count
        if byte_count > byte_budget:
            low = step
        elif byte_count >= MIN_FILL * byte_budget:
            return payloads
        else:
            high, best = step, payloads
        overhead = (byte_count + 1) / (estimator.estimate_byte_count(step) + 1)
    return best or encode_payloads(high)


class _EntropyEstimator:
    """Predicts the entropy of all codes from a strided sample of each chunk."""

    def __init__(self, pairs: Sequence[tuple[_Residual, float]]) -> None:
        samples = [_dither_magnitudes(pair[0].compute_values(SAMPLE_STRIDE)) for pair in pairs]
        # One sorted array serves all chunks, since non-negative floats sort like their bits.
        self._prefixes = np.arange(len(pairs), dtype=np.int64)[:, None] << 32
        self._keys = np.concatenate(
            [
                prefix | np.sort(sample).view(np.int32)
                for prefix, sample in zip(self._prefixes, samples, strict=True)
            ]
        )
        self._finest_steps = np.array([[_get_finest_step(peak)] for _, peak in pairs])
        self._element_counts = np.array([residual.chunk.element_count for residual, _ in pairs])

    def estimate_byte_count(self, step: float) -> float:
        lower_edges = np.r_[
            0, DEAD_ZONE, np.arange(2, OUTLIER_MAGNITUDE + 1) - ROUNDING_OFFSET, np.inf
        ]
        edges = (lower_edges * np.maximum(step, self._finest_steps)).astype(np.float32)
        counts = np.diff(np.searchsorted(self._keys, self._prefixes | edges.view(np.int32)))
        probabilities = counts / counts.sum(axis=1, keepdims=True)
        magnitude_bits = -(probabilities * np.log2(probabilities + (counts == 0))).sum(axis=1)
        sign_bits = 1 - probabilities[:, 0]
        outlier_bits = 16 * probabilities[:, -1]
        return float(((magnitude_bits + sign_bits + outlier_bits) * self._element_counts).sum()) / 8

    def find_step(self, byte_count: float, low: float, high: float) -> float:
        """Return the step between `low` and `high` whose estimate is nearest to `byte_count`."""
        while high > low * MIN_STEP_RATIO:
            middle = math.sqrt(low * high)
            if self.estimate_byte_count(middle) > byte_count:
                low = middle
            else:
                high = middle
        return high
