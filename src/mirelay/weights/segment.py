"""Segments: the hash-linked updates that turn a parent version into its child."""

import math
import struct
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from blake3 import blake3

from mirelay.weights.chunk_codec import (
    Chunk,
    ChunkError,
    apply_chunk,
    encode_empty_chunk,
    list_chunks,
    map_chunks,
    read_chunk_length,
    rescale_chunk,
)
from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from mirelay.weights.model_weights import Array, Weights, get_little_endian_bytes
from mirelay.weights.quantizer import NonFiniteResidualError
from mirelay.weights.rate_control import quantize_chunks
from mirelay.weights.scaling import scale_buffers, scale_values

SEGMENT_MAGIC = b"MSEG"
SEGMENT_FORMAT_VERSION = 2

_HEADER = struct.Struct("<4sI32s32sQI32s")


class SegmentError(ValueError):
    """A segment is invalid, or no valid segment exists for the given weights and budget."""


class _Header(NamedTuple):
    magic: bytes
    format_version: int
    manifest_hash: bytes
    parent_hash: bytes
    turn_id: int
    segment_index: int
    previous_segment_hash: bytes

    @classmethod
    def create_first(cls, manifest: Manifest, parent_hash: str, turn_id: int) -> "_Header":
        if len(parent_hash) != 64 or not 0 <= turn_id < 1 << 64:
            raise SegmentError(
                f"expected a parent_hash of 64 hex digits and an unsigned 64-bit turn_id, "
                f"got {parent_hash!r} and {turn_id}"
            )
        hashes = bytes.fromhex(manifest.compute_hash()), bytes.fromhex(parent_hash)
        return cls(SEGMENT_MAGIC, SEGMENT_FORMAT_VERSION, *hashes, turn_id, 0, bytes(32))

    def create_next(self, segment: bytes) -> "_Header":
        return self._replace(
            segment_index=self.segment_index + 1, previous_segment_hash=blake3(segment).digest()
        )


def get_minimum_segment_size(manifest: Manifest) -> int:
    """Return the bytes that every segment spends on headers, buffers and dense chunks."""
    return (
        _HEADER.size
        + sum(spec.byte_count for spec in manifest.get_specs(TensorRole.BUFFER))
        + sum(chunk.minimum_byte_count for chunk in list_chunks(manifest))
    )


def get_turn_byte_budget(manifest: Manifest, bits_per_parameter: float) -> int:
    """Return the upper bound of the total size that `encode_turn` emits."""
    if not 0 <= bits_per_parameter < math.inf:
        raise ValueError(f"bits_per_parameter is {bits_per_parameter}, expected a number >= 0")
    value_count = sum(chunk.element_count for chunk in list_chunks(manifest) if not chunk.is_dense)
    return get_minimum_segment_size(manifest) + math.ceil(value_count * bits_per_parameter / 8)


def encode_turn(
    parent: Weights, parent_hash: str, turn_id: int, trained: Weights, bits_per_parameter: float
) -> tuple[list[bytes], Weights]:
    """Encode a finished turn. Return its segments and the weights that they decode to."""
    # One segment has a lower error than any split of the same bytes (journal/segment-codec.md).
    byte_budget = get_turn_byte_budget(parent.manifest, bits_per_parameter)
    segments = [encode_segment(parent, parent_hash, turn_id, trained, byte_budget)]
    # Running the decoder makes the child equal to every receiver's by construction.
    return segments, create_child(parent, segments, parent_hash=parent_hash, turn_id=turn_id)


def encode_segment(
    parent: Weights,
    parent_hash: str,
    turn_id: int,
    trained: Weights,
    byte_budget: int,
    omitted_names: Collection[str] = (),
) -> bytes:
    """Encode `trained - parent` as a turn's first segment, in at most `byte_budget` bytes.

    It does not change the parameters `omitted_names`.
    """
    header = _Header.create_first(manifest := parent.manifest, parent_hash, turn_id)
    if trained.manifest != manifest:
        raise SegmentError("trained has a different manifest than parent")
    if byte_budget < (minimum_size := get_minimum_segment_size(manifest)):
        raise SegmentError(
            f"byte_budget {byte_budget} is below the manifest's minimum of {minimum_size} bytes"
        )
    buffers, chunks = _encode_buffers(trained), list_chunks(manifest)
    selected = [chunk for chunk in chunks if chunk.tensor_name not in omitted_names]
    try:
        encoded = iter(
            quantize_chunks(
                selected, trained.parameters, parent.parameters, byte_budget - minimum_size
            )
        )
    except NonFiniteResidualError as error:
        raise SegmentError(str(error)) from error
    payloads = (
        encode_empty_chunk(chunk) if chunk.tensor_name in omitted_names else next(encoded)
        for chunk in chunks
    )
    return b"".join([_HEADER.pack(*header), buffers, *payloads])


def link_segments(
    manifest: Manifest, parent_hash: str, turn_id: int, segments: Iterable[bytes]
) -> tuple[bytes, ...]:
    """Replace the headers, so that `segments` form the turn `turn_id` on `parent_hash`."""
    header, linked = _Header.create_first(manifest, parent_hash, turn_id), []
    for segment in segments:
        linked.append(_HEADER.pack(*header) + memoryview(segment)[_HEADER.size :])
        header = header.create_next(linked[-1])
    return tuple(linked)


def rescale_segment(segment: bytes, factor: float, child: Weights) -> bytes:
    """Multiply the delta of `segment` by `factor`, and take the buffers of `child`."""
    buffers = _encode_buffers(child)
    data = memoryview(segment)[_HEADER.size + len(buffers) :]
    payloads = _split_payloads(list_chunks(child.manifest), data)
    rescaled = (rescale_chunk(payload, factor) for payload in payloads)
    return b"".join([segment[: _HEADER.size], buffers, *rescaled])


def apply_segments(
    weights: Weights,
    segments: Iterable[bytes],
    *,
    parent_hash: str,
    turn_id: int,
    scale_percent: int = 100,
) -> None:
    """Apply the untrusted segments of one turn to `weights` in place, from segment index 0.

    After a SegmentError `weights` is partly updated and must be discarded.
    """
    header = _Header.create_first(weights.manifest, parent_hash, turn_id)
    chunks = list_chunks(weights.manifest)
    _apply_segments(weights, weights, chunks, list(segments), header, scale_percent)


def create_child(
    parent: Weights,
    segments: Iterable[bytes],
    *,
    parent_hash: str,
    turn_id: int,
    scale_percent: int = 100,
) -> Weights:
    """Like `apply_segments` on a copy of `parent`, with one pass over memory instead of two."""
    header = _Header.create_first(parent.manifest, parent_hash, turn_id)
    child = parent.allocate_child()
    _apply_segments(
        parent, child, list_chunks(parent.manifest), list(segments), header, scale_percent
    )
    return child


def _apply_segments(
    source: Weights,
    target: Weights,
    chunks: Sequence[Chunk],
    segments: Sequence[bytes],
    header: _Header,
    scale_percent: int = 100,
) -> None:
    """Apply all segments to each chunk while it is in the cache. `header` is that of the first."""
    is_scaled = scale_percent != 100
    parent_buffers = {name: np.array(item) for name, item in source.buffers.items() if is_scaled}
    payload_lists = {}
    for index, segment in enumerate(segments):
        if index:
            header = header.create_next(segments[index - 1])
        try:
            data = _apply_buffers(target, memoryview(segment), header)
            payload_lists[header.segment_index] = _split_payloads(chunks, data)
        except SegmentError as error:
            raise SegmentError(f"segment {header.segment_index}: {error}") from error

    def apply_payloads(index: int) -> None:
        chunk = chunks[index]
        result = target.parameters[chunk.span]
        values = result if source is target else source.parameters[chunk.span]
        parent_values = values.copy() if is_scaled and source is target else values
        for segment_index, payloads in payload_lists.items():
            try:
                apply_chunk(chunk, payloads[index], values, result)
            except ChunkError as error:
                raise SegmentError(f"segment {segment_index}: {chunk}: {error}") from error
            values = result
        if values is not result:
            result[...] = values
        if is_scaled:
            scale_values(parent_values, result, scale_percent)

    map_chunks(apply_payloads, chunks)
    if is_scaled:
        scale_buffers(parent_buffers, target.buffers, scale_percent)


def _encode_buffers(weights: Weights) -> bytes:
    specs = weights.manifest.get_specs(TensorRole.BUFFER)
    for spec in specs:
        _check_buffer(spec, weights.buffers[spec.name])
    return b"".join(get_little_endian_bytes(weights.buffers[spec.name]) for spec in specs)


def _apply_buffers(weights: Weights, segment: memoryview, header: _Header) -> memoryview:
    """Check the header, replace the buffers of `weights`, and return the bytes of the chunks."""
    header_bytes, remainder = _split_bytes(segment, _HEADER.size, "header")
    _check_header(_Header(*_HEADER.unpack(header_bytes)), header)
    for spec in weights.manifest.get_specs(TensorRole.BUFFER):
        data, remainder = _split_bytes(remainder, spec.byte_count, f"buffer {spec.name!r}")
        values = np.frombuffer(data, np.dtype(spec.dtype).newbyteorder("<")).reshape(spec.shape)
        _check_buffer(spec, values)
        weights.buffers[spec.name][...] = values
    return remainder


def _split_payloads(chunks: Sequence[Chunk], data: memoryview) -> list[memoryview]:
    payloads = []
    for chunk in chunks:
        try:
            length = read_chunk_length(chunk, data)
        except ChunkError as error:
            raise SegmentError(f"{chunk}: {error}") from error
        payloads.append(data[:length])
        data = data[length:]
    if data:
        raise SegmentError(f"{len(data)} trailing bytes follow the last chunk")
    return payloads


def _split_bytes(data: memoryview, length: int, label: str) -> tuple[memoryview, memoryview]:
    if length > len(data):
        raise SegmentError(f"{label} is truncated: requires {length} bytes, but {len(data)} remain")
    return data[:length], data[length:]


def _check_header(actual: _Header, expected: _Header) -> None:
    for field, *values in zip(_Header._fields, actual, expected, strict=True):
        if values[0] != values[1]:
            texts = [value.hex() if isinstance(value, bytes) else value for value in values]
            raise SegmentError(f"header has {field} {texts[0]}, expected {texts[1]}")


def _check_buffer(spec: TensorSpec, values: Array) -> None:
    if values.dtype.kind == "b" and (values.view(np.uint8) > 1).any():
        raise SegmentError(f"bool buffer {spec.name!r} has a byte other than 0 and 1")
    if not np.isfinite(values).all():
        raise SegmentError(f"buffer {spec.name!r} is not finite")
    if spec.is_non_negative and _has_negative_value(values):
        raise SegmentError(f"buffer {spec.name!r} must be non-negative, but has {values.min()}")


def _has_negative_value(values: Array) -> bool:
    if values.dtype.kind != "f":
        return bool((values < 0).any())
    # Under denormals-are-zero a negative subnormal compares equal to 0, so compare the bits.
    # The smallest integer is the bit pattern of -0.0.
    bits = values.view(values.dtype.str.replace("f", "i"))
    return bool(((bits < 0) & (bits != np.iinfo(bits.dtype).min)).any())
