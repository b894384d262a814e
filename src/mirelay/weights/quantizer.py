"""Lossy quantization of one chunk's residual. Decoders do not depend on this module.

Each NumPy call over a whole chunk is a pass over memory, so their number sets the speed.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from mirelay.weights.chunk_codec import (
    MAX_DENSE_MAGNITUDE,
    MAX_PACKED_MAGNITUDE,
    MAX_SCALE,
    MAX_SPARSE_MAGNITUDE,
    Chunk,
    encode_dense_chunk,
    encode_layered_chunk,
    round_scale,
)
from mirelay.weights.model_weights import FloatArray
from mirelay.weights.parallel import CACHED_BLOCK_SIZE, ScratchArray

MAX_RESIDUAL = MAX_SCALE * MAX_SPARSE_MAGNITUDE
# With fewer nonzero codes, the sparse layer alone is smaller and not much slower.
MIN_PACKED_SHARE = 0.25
# With more codes that exceed 4 bits, the sparse layer alone is smaller.
MAX_LARGE_SHARE = 0.1
# A prime, so that the sample covers every column of a matrix of any usual width.
SAMPLE_STRIDE = 251
SCALE_SAMPLE_SIZE = 8192

# The first Adam step gives all residuals one magnitude, so without a dither of the threshold the
# encoded size would jump from 0 to 1 bit per parameter at a single step size.
_DITHER = np.random.default_rng(0).uniform(0.98, 1, 1 << 14).astype(np.float32)

_VALUES = ScratchArray(np.dtype(np.float32))
_CODES = ScratchArray(np.dtype(np.int16))
_IS_SELECTED = ScratchArray(np.dtype(np.bool_))


class NonFiniteResidualError(ValueError):
    """A parameter is NaN or infinite, or changed by more than the format can represent."""


@dataclass(frozen=True)
class Residual:
    """The unsent update of one chunk, recomputed on demand so that no model copy is held."""

    chunk: Chunk
    current: FloatArray
    published: FloatArray

    @cached_property
    def sampled_magnitudes(self) -> FloatArray:
        """A sorted sample of the dithered magnitudes."""
        with np.errstate(over="ignore", invalid="ignore"):
            values = self.current[::SAMPLE_STRIDE] - self.published[::SAMPLE_STRIDE]
        return np.sort(_dither_magnitudes(np.abs(values)))

    def encode_dense(self) -> bytes:
        values = self._compute_values()
        scale = round_scale(self._compute_peak(np.abs(values)) / MAX_DENSE_MAGNITUDE)
        codes = np.rint(values / np.float32(scale)).clip(-MAX_DENSE_MAGNITUDE, MAX_DENSE_MAGNITUDE)
        return encode_dense_chunk(scale, codes.astype(np.int8))

    def encode_layered(self, step: float) -> bytes:
        """Round to multiples of `step`, or of the smallest larger step that clips no value."""
        sample = self.sampled_magnitudes
        edges = np.array([0.5 * step, (MAX_PACKED_MAGNITUDE + 0.5) * step], np.float32)
        nonzero_share, large_share = 1 - sample.searchsorted(edges) / len(sample)
        is_packed = nonzero_share >= MIN_PACKED_SHARE and large_share <= MAX_LARGE_SHARE
        return (is_packed and self._encode_packed(step)) or self._encode_sparse(step)

    def _encode_sparse(self, step: float) -> bytes:
        indices, values = self._select_values(step / 2)
        magnitudes = np.abs(values)
        step = max(step, self._compute_peak(magnitudes) / MAX_SPARSE_MAGNITUDE)
        is_kept = _dither_magnitudes(magnitudes) > np.float32(step / 2)
        indices, values = indices[is_kept], values[is_kept]
        in_steps = np.abs(values)
        in_steps /= np.float32(step)
        codes = np.rint(in_steps).clip(1, MAX_SPARSE_MAGNITUDE)
        scale = step * _fit_scale(codes, in_steps)
        return encode_layered_chunk(scale, None, indices, codes.astype(np.uint16), values < 0)

    @np.errstate(over="ignore", invalid="ignore")
    def _select_values(self, threshold: float) -> tuple[NDArray[np.intp], FloatArray]:
        """Return the indices and values of the residuals above `threshold`, and of each NaN."""
        indices, selected = [], []
        for start in range(0, len(self.current), CACHED_BLOCK_SIZE):
            span = slice(start, start + CACHED_BLOCK_SIZE)
            values = self.current[span] - self.published[span]
            # Non-negative floats compare like their bits, and those of NaN are above all others.
            is_selected = np.abs(values).view(np.int32) > np.float32(threshold).view(np.int32)
            selected.append(values.take(offsets := is_selected.nonzero()[0]))
            indices.append(offsets + start)
        return np.concatenate(indices), np.concatenate(selected)

    def _encode_packed(self, step: float) -> bytes | None:
        """Use the sparse layer only for large codes. Return None if a code exceeds 16 bits."""
        in_steps = self._compute_values()
        with np.errstate(over="ignore"):
            in_steps *= np.float32(1 / step)
        limit = min(np.iinfo(np.int16).max, MAX_RESIDUAL / step)
        if not (in_steps.max() <= limit and in_steps.min() >= -limit):
            return None
        codes = np.rint(in_steps, out=_CODES.get_view(len(in_steps)), casting="unsafe")
        is_large = _IS_SELECTED.get_view(len(codes))
        indices = np.flatnonzero(np.greater(np.abs(codes), MAX_PACKED_MAGNITUDE, out=is_large))
        codes[indices] = 0
        sample = slice(None, None, len(codes) // SCALE_SAMPLE_SIZE | 1)
        scale = round_scale(step * _fit_scale(codes[sample].astype(np.float32), in_steps[sample]))
        large_codes = np.rint(in_steps.take(indices) * np.float32(step / scale))
        magnitudes = np.abs(large_codes).clip(1, MAX_SPARSE_MAGNITUDE).astype(np.uint16)
        return encode_layered_chunk(scale, codes, indices, magnitudes, large_codes < 0)

    def _compute_values(self) -> FloatArray:
        values: FloatArray = _VALUES.get_view(len(self.current))
        with np.errstate(over="ignore", invalid="ignore"):
            np.subtract(self.current, self.published, out=values)
        return values

    def _compute_peak(self, magnitudes: FloatArray) -> float:
        peak = float(magnitudes.max(initial=0))
        if not peak <= MAX_RESIDUAL:
            raise NonFiniteResidualError(
                f"tensor {self.chunk.tensor_name!r} is not finite or has diverged: "
                f"its largest change is {peak}, and the limit is {MAX_RESIDUAL:.3g}"
            )
        return peak


def _dither_magnitudes(magnitudes: FloatArray) -> FloatArray:
    return magnitudes * np.resize(_DITHER, len(magnitudes))


def _fit_scale(codes: FloatArray, values: FloatArray) -> float:
    """Return the least-squares factor from `codes` to `values`, or 1 if all codes are 0."""
    # einsum, unlike dot, starts no BLAS threads.
    squared_norm = float(np.einsum("i,i", codes, codes))
    return float(np.einsum("i,i", codes, values)) / squared_norm if squared_norm else 1.0
