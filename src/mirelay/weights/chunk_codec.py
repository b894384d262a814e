"""The byte format and the bit-exact arithmetic of one chunk of parameters (docs/formats.md).

A code has at most 16 significant bits and a scale has 8, so their float32 product is exact and
the addition to the weight is the only rounding. Fused multiply-add cannot change the result.
"""

import struct
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise

import numpy as np
import zstandard
from numpy.typing import NDArray

from mirelay.weights.manifest import Manifest, TensorRole
from mirelay.weights.model_weights import FloatArray
from mirelay.weights.parallel import CACHED_BLOCK_SIZE, Result, ScratchArray, map_in_threads

# Smaller chunks need more NumPy calls, for which threads contend on the GIL.
MAX_CHUNK_SIZE = 1 << 22
MAX_DENSE_TENSOR_SIZE = 1 << 10
MAX_DENSE_VECTOR_SIZE = 1 << 14

# With the lower bound no sum with a normal weight is subnormal, so flush-to-zero has no effect.
# With the upper bound no sum with a finite weight overflows.
MIN_SCALE = 2.0**-60
MAX_SCALE = 2.0**60
MAX_DENSE_MAGNITUDE = 127
MAX_SPARSE_MAGNITUDE = 65535

# The packed layer stores code + PACKED_BIAS in 4 bits.
PACKED_BIAS = 8
MAX_PACKED_MAGNITUDE = 7

# An update symbol is 4 * gap + 2 * (magnitude > 1) + (code < 0), for a gap below SKIP_LENGTH.
SKIP_LENGTH = 63
SKIP_SYMBOL = 4 * SKIP_LENGTH
# This byte in the magnitude stream stands for the next 16-bit value of the outlier list.
OUTLIER_MAGNITUDE = 255

_SCALE = struct.Struct("<H")
_STREAM_LENGTHS = struct.Struct("<IIII")
EMPTY_LAYERED_CHUNK = _SCALE.pack(0x3F80) + bytes(_STREAM_LENGTHS.size)  # Its scale is 1.

# The streams have no repeated substrings except runs, so these parameters leave nearly all of
# the work to Huffman coding.
_COMPRESSION_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=6, window_log=17, write_content_size=1
)

_UNPACKED_PAIRS = ScratchArray(np.dtype("<u2"))
_SHIFTED_PAIRS = ScratchArray(np.dtype("<u2"))
_UPDATES = ScratchArray(np.dtype(np.float32))


class ChunkError(ValueError):
    """The bytes of a chunk violate the format."""


@dataclass(frozen=True)
class Chunk:
    """A range of the flat parameter array that lies within one tensor and has one scale."""

    tensor_name: str
    span: slice
    is_dense: bool

    def __str__(self) -> str:
        return f"chunk of tensor {self.tensor_name!r} at parameter {self.span.start}"

    @property
    def element_count(self) -> int:
        return int(self.span.stop - self.span.start)

    @property
    def minimum_byte_count(self) -> int:
        return _SCALE.size + self.element_count if self.is_dense else len(EMPTY_LAYERED_CHUNK)


def list_chunks(manifest: Manifest) -> list[Chunk]:
    """Split the parameters. Small tensors, biases and normalization gains are dense chunks."""
    chunks = []
    for spec in manifest.get_specs(TensorRole.PARAMETER):
        is_vector = spec.element_count in spec.shape
        max_dense_size = MAX_DENSE_VECTOR_SIZE if is_vector else MAX_DENSE_TENSOR_SIZE
        tensor_span = manifest.parameter_slices[spec.name]
        for start in range(tensor_span.start, tensor_span.stop, MAX_CHUNK_SIZE):
            span = slice(start, min(start + MAX_CHUNK_SIZE, tensor_span.stop))
            chunks.append(Chunk(spec.name, span, spec.element_count <= max_dense_size))
    return chunks


def map_chunks(function: Callable[[int], Result], chunks: Sequence[Chunk]) -> list[Result]:
    """Call `function` with each index. The largest chunks start first, so threads end together."""
    sizes = [chunk.element_count for chunk in chunks]
    order = sorted(range(len(sizes)), key=sizes.__getitem__, reverse=True)
    results = dict(zip(order, map_in_threads(function, order, sum(sizes)), strict=True))
    return [results[index] for index in range(len(sizes))]


def round_scale(scale: float) -> float:
    """Return the valid scale that is nearest to `scale`."""
    return _decode_scale(_encode_scale(scale))


def encode_empty_chunk(chunk: Chunk) -> bytes:
    return EMPTY_LAYERED_CHUNK[: _SCALE.size].ljust(chunk.minimum_byte_count, b"\0")


def encode_dense_chunk(scale: float, codes: NDArray[np.int8]) -> bytes:
    return _encode_scale(scale) + codes.tobytes()


def encode_layered_chunk(
    scale: float,
    packed_codes: NDArray[np.int16] | None,
    indices: NDArray[np.intp],
    magnitudes: NDArray[np.uint16],
    is_negative: NDArray[np.bool_],
) -> bytes:
    """Encode an optional code for every value, and more at the strictly increasing `indices`."""
    gaps = indices.astype(np.int32)
    gaps[1:] -= gaps[:-1] + 1
    skip_counts = gaps // SKIP_LENGTH
    is_large = magnitudes > 1
    symbols = (gaps - skip_counts * SKIP_LENGTH).astype(np.uint8) * 4
    symbols += is_large.view(np.uint8) * 2 + is_negative.view(np.uint8)
    if len(skipping := np.flatnonzero(skip_counts != 0)):
        symbols = np.insert(symbols, np.repeat(skipping, skip_counts[skipping]), SKIP_SYMBOL)
    magnitudes = magnitudes.compress(is_large)
    streams = [
        b"" if packed_codes is None else _compress_stream(_pack_codes(packed_codes)),
        _compress_stream(symbols),
        _compress_stream(np.minimum(magnitudes, OUTLIER_MAGNITUDE).astype(np.uint8)),
        magnitudes[magnitudes >= OUTLIER_MAGNITUDE].astype("<u2").tobytes(),
    ]
    return b"".join([_encode_scale(scale), _STREAM_LENGTHS.pack(*map(len, streams)), *streams])


def rescale_chunk(payload: memoryview, factor: float) -> bytes:
    """Multiply the update in `payload` by `factor`, within the rounding of a scale."""
    return _encode_scale(factor * _decode_scale(payload[: _SCALE.size])) + payload[_SCALE.size :]


def read_chunk_length(chunk: Chunk, data: memoryview) -> int:
    """Return the byte count of the encoded `chunk` at the start of `data`."""
    length = chunk.minimum_byte_count
    if not chunk.is_dense and len(data) >= length:
        length += sum(_STREAM_LENGTHS.unpack_from(data, _SCALE.size))
    if length > len(data):
        raise ChunkError(f"truncated: requires {length} bytes, but {len(data)} remain")
    return length


def apply_chunk(chunk: Chunk, payload: memoryview, source: FloatArray, target: FloatArray) -> None:
    """Set `target` to `source` plus the update in `payload`. Both may be the same object.

    They hold the values of `chunk`, and `payload` has the length that `read_chunk_length` gave.
    """
    scale, data = np.float32(_decode_scale(payload[: _SCALE.size])), payload[_SCALE.size :]
    if chunk.is_dense:
        _add_codes(np.frombuffer(data, np.int8), scale, source, target)
        return
    offsets = accumulate(_STREAM_LENGTHS.unpack_from(data), initial=_STREAM_LENGTHS.size)
    packed_frame, *sparse_streams = (data[start:stop] for start, stop in pairwise(offsets))
    if packed_frame:
        _add_codes(_decode_packed_codes(packed_frame, chunk.element_count), scale, source, target)
        source = target
    indices, codes = _decode_sparse_codes(chunk.element_count, *sparse_streams)
    codes *= scale
    starts = range(0, len(target) + CACHED_BLOCK_SIZE, CACHED_BLOCK_SIZE)
    for start, (first, last) in zip(starts, pairwise(indices.searchsorted(starts)), strict=False):
        if source is not target:
            target[start : start + CACHED_BLOCK_SIZE] = source[start : start + CACHED_BLOCK_SIZE]
        target[indices[first:last]] += codes[first:last]


def _add_codes(
    codes: NDArray[np.int8], scale: np.float32, source: FloatArray, target: FloatArray
) -> None:
    updates = _UPDATES.get_view(len(codes)) if source is target else target
    np.multiply(codes, scale, out=updates)
    np.add(source, updates, out=target)


def _encode_scale(scale: float) -> bytes:
    bits: int = struct.unpack("<I", struct.pack("<f", min(max(scale, MIN_SCALE), MAX_SCALE)))[0]
    return _SCALE.pack((bits + 0x8000) >> 16)


def _decode_scale(data: bytes | memoryview) -> float:
    scale: float = struct.unpack("<f", b"\0\0" + data)[0]
    if not MIN_SCALE <= scale <= MAX_SCALE:
        raise ChunkError(f"scale {scale} is outside [2**-60, 2**60]")
    return scale


def _pack_codes(codes: NDArray[np.int16]) -> NDArray[np.uint8]:
    pairs = _UNPACKED_PAIRS.get_view((len(codes) + 1) // 2)
    pairs[-1] = PACKED_BIAS << 8  # The padding after an odd count.
    np.add(codes, PACKED_BIAS, out=pairs.view(np.int8)[: len(codes)], casting="unsafe")
    pairs |= np.right_shift(pairs, 4, out=_SHIFTED_PAIRS.get_view(len(pairs)))
    return pairs.astype(np.uint8)


def _decode_packed_codes(frame: memoryview, element_count: int) -> NDArray[np.int8]:
    pairs = _UNPACKED_PAIRS.get_view((element_count + 1) // 2)
    packed = _decompress_stream(frame, len(pairs))
    if len(packed) != len(pairs):
        raise ChunkError(f"packed layer has {len(packed)} bytes, expected {len(pairs)}")
    pairs[...] = packed
    pairs |= np.left_shift(pairs, 4, out=_SHIFTED_PAIRS.get_view(len(pairs)))
    pairs &= 0x0F0F
    codes = pairs.view(np.int8)[:element_count]
    codes -= PACKED_BIAS
    return codes


def _decode_sparse_codes(
    element_count: int, symbol_frame: memoryview, magnitude_frame: memoryview, outliers: memoryview
) -> tuple[NDArray[np.intp], FloatArray]:
    symbols = _decompress_stream(symbol_frame, element_count)
    magnitudes = _decode_magnitudes(_decompress_stream(magnitude_frame, len(symbols)), outliers)
    if symbols.max(initial=0) > SKIP_SYMBOL:
        raise ChunkError(f"symbol {symbols.max()} is above {SKIP_SYMBOL}")

    is_update = symbols != SKIP_SYMBOL
    # With `out` or `dtype`, cumsum holds the GIL, which stalls other workers and any event loop.
    indices = np.cumsum(((symbols >> 2) + is_update).astype(np.intp))
    indices -= 1
    if len(indices) and indices[-1] >= element_count:
        raise ChunkError(f"index {indices[-1]} is outside the chunk of {element_count} values")
    if not is_update.all():
        indices, symbols = indices[is_update], symbols[is_update]

    large_indices = np.flatnonzero((symbols & 2) != 0)
    if len(large_indices) != len(magnitudes):
        raise ChunkError(f"has {len(magnitudes)} magnitudes, expected {len(large_indices)}")
    if magnitudes.min(initial=2) < 2:
        raise ChunkError(f"magnitude {magnitudes.min():.0f} is below 2")
    codes = (1 - 2 * (symbols & 1).view(np.int8)).astype(np.float32)
    codes[large_indices] *= magnitudes
    return indices, codes


def _decode_magnitudes(values: NDArray[np.uint8], outliers: memoryview) -> FloatArray:
    indices = np.flatnonzero(values == OUTLIER_MAGNITUDE)
    if len(outliers) != 2 * len(indices):
        raise ChunkError(f"outlier list has {len(outliers)} bytes, expected {2 * len(indices)}")
    magnitudes = values.astype(np.float32)
    magnitudes[indices] = np.frombuffer(outliers, "<u2")
    return magnitudes


def _compress_stream(values: NDArray[np.uint8]) -> bytes:
    if not len(values):
        return b""
    return zstandard.ZstdCompressor(compression_params=_COMPRESSION_PARAMETERS).compress(
        values.data
    )


def _decompress_stream(frame: memoryview, max_size: int) -> NDArray[np.uint8]:
    if not frame:
        return np.empty(0, np.uint8)
    # libzstd would also accept skippable frames and, in some builds, legacy formats.
    if frame[:4] != zstandard.FRAME_HEADER:
        raise ChunkError(f"stream starts with {frame[:4].hex()}, expected the zstd magic number")
    try:
        header = zstandard.get_frame_parameters(frame)
        # The decompressor allocates the declared size. An undeclared size reads as 2**64 - 1.
        if not 1 <= header.content_size <= max_size:
            raise ChunkError(f"zstd content size {header.content_size} is outside [1, {max_size}]")
        if header.window_size > MAX_CHUNK_SIZE:
            raise ChunkError(f"zstd window size {header.window_size} is above {MAX_CHUNK_SIZE}")
        content = zstandard.ZstdDecompressor().decompress(frame, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise ChunkError(f"invalid zstd frame: {error}") from error
    return np.frombuffer(content, np.uint8)
