import contextlib
import random
import tracemalloc

import numpy as np
import pytest
import zstandard

from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import SegmentError, create_child
from tests.support.segment_encoder import SegmentEncoder
from tests.weights.models import (
    MANIFEST,
    PARENT_HASH,
    TURN_ID,
    build_header,
    build_layered_chunk,
    compress_bytes,
    create_manifest,
    create_weights,
    decode_segments,
)

MATRIX_MANIFEST = create_manifest((40, 50))

# Written by hand from docs/formats.md, without the encoder.
GOLDEN_SEGMENT = bytes.fromhex(
    "4d534547 02000000"  # Magic and format version.
    "0faf4b9a7fcad545589820019bd07d1d0b2560e2a97410967fd7a35aea030398"
    "abababababababababababababababababababababababababababababababab"
    "0700000000000000 00000000"  # Turn id and segment index.
    "0000000000000000000000000000000000000000000000000000000000000000"
    "010001 0000803f00000040 0900000000000000"  # Buffers: mask, variance, step_count.
    "003f 0f000000 0d000000 0b000000 02000000"  # embedding: scale 0.5 and stream lengths.
    "28b52ffd 60dc04 080000 0f db2e00 88"  # Packed codes: 7, -8, then a run of zeros.
    "28b52ffd 2004 210000 00 0b fc 06"  # Symbols: +1; gap 2, large, negative; skip; gap 1, large.
    "28b52ffd 2002 110000 03 ff"  # Magnitudes: 3 and an outlier.
    "e803"  # The outlier 1000.
    "803e 01 ff 00 7f 80"  # bias: scale 0.25 and five codes.
)


def decode_chunk(chunk, parent=None):
    parent = parent or Weights.allocate(MATRIX_MANIFEST)
    return decode_segments(parent, [build_header(MATRIX_MANIFEST) + chunk]).parameters


def encode_segments(count):
    encoder = SegmentEncoder(create_weights(0), PARENT_HASH, TURN_ID)
    return [encoder.encode_segment(create_weights(seed + 1), 1400) for seed in range(count)]


def replace_bytes(data, offset, replacement):
    return data[:offset] + replacement + data[offset + len(replacement) :]


def test_golden_segment_decodes_to_the_documented_values():
    tensors = decode_segments(Weights.allocate(MANIFEST), [GOLDEN_SEGMENT]).get_tensors()
    expected = np.zeros(3000, np.float32)
    expected[[0, 1, 3, 68]] = [3.5 + 0.5, -4, -1.5, 500]
    np.testing.assert_array_equal(tensors["embedding"].ravel(), expected)
    assert tensors["bias"].tolist() == [0.25, -0.25, 0, 31.75, -32]
    assert tensors["mask"].tolist() == [True, False, True]
    assert tensors["variance"].tolist() == [1, 2]
    assert tensors["step_count"] == 9


def test_arithmetic_equals_a_fused_multiply_add():
    generator = np.random.default_rng(0)
    parent = create_weights(0, MATRIX_MANIFEST)
    magnitudes, signs = generator.integers(2, 65536, 2000), generator.integers(0, 2, 2000)
    outliers = magnitudes.astype("<u2").tobytes()
    frames = compress_bytes((2 + signs).tolist()), compress_bytes([255] * 2000), outliers
    for significand in range(128, 256):
        scale = significand * 2.0**-21
        expected = parent.parameters.astype(np.float64) + magnitudes * (1 - 2 * signs) * scale
        actual = decode_chunk(build_layered_chunk(*frames, scale), parent)
        assert actual.tobytes() == expected.astype(np.float32).tobytes()


def test_extreme_scales_neither_overflow_nor_depend_on_subnormals():
    parent = Weights.allocate(MATRIX_MANIFEST)
    largest = np.finfo(np.float32).max
    parent.parameters[:2] = [largest, 1.1e-38]
    frames = compress_bytes([2, 0]), compress_bytes([255]), b"\xff\xff"
    assert decode_chunk(build_layered_chunk(*frames, 2.0**60), parent)[0] == largest
    assert decode_chunk(build_layered_chunk(*frames, 2.0**-60), parent)[1] == 2.0**-60


def test_packed_arithmetic_equals_a_fused_multiply_add():
    parent = create_weights(0, MATRIX_MANIFEST)
    packed = np.random.default_rng(0).integers(0, 256, 1000)
    codes = np.stack([packed % 16, packed // 16], axis=1).ravel() - 8
    frame = compress_bytes(packed.tolist())
    for significand in range(128, 256):
        scale = significand * 2.0**-21
        expected = parent.parameters.astype(np.float64) + codes * scale
        actual = decode_chunk(build_layered_chunk(scale=scale, packed_frame=frame), parent)
        assert actual.tobytes() == expected.astype(np.float32).tobytes()


@pytest.mark.parametrize(
    ("length", "message"), [(999, "999 bytes, expected 1000"), (1001, "content size 1001")]
)
def test_packed_layer_must_cover_its_chunk(length, message):
    with pytest.raises(SegmentError, match=f"segment 0: chunk of tensor 'tensor0'.*{message}"):
        decode_chunk(build_layered_chunk(packed_frame=compress_bytes([0] * length)))


@pytest.mark.parametrize("segment_count", [0, 1, 3])
def test_created_child_equals_application_in_place(segment_count):
    parent, segments = create_weights(0), encode_segments(segment_count)
    child = create_child(parent, segments, parent_hash=PARENT_HASH, turn_id=TURN_ID)
    assert parent.compute_hash() == create_weights(0).compute_hash()
    assert child.compute_hash() == decode_segments(parent, segments).compute_hash()


@pytest.mark.parametrize(
    ("offset", "replacement", "message"),
    [
        (0, "00", "magic"),
        (4, "01", "format_version 1, expected 2"),
        (8, "0000", "manifest_hash"),
        (40, "00", "parent_hash"),
        (72, "08", "turn_id 8, expected 7"),
        (80, "01", "segment_index 1, expected 0"),
        (84, "01", "previous_segment_hash"),
        (116, "02", "other than 0 and 1"),
        (119, "0000c07f", "'variance' is not finite"),
        (119, "000080bf", "must be non-negative"),
        (119, "01000080", "must be non-negative"),
        (137, "ffffffff", "'embedding' at parameter 0: truncated"),
        (len(GOLDEN_SEGMENT), "00", "1 trailing bytes"),
    ],
)
def test_invalid_field_is_named(offset, replacement, message):
    segment = replace_bytes(GOLDEN_SEGMENT, offset, bytes.fromhex(replacement))
    with pytest.raises(SegmentError, match=f"segment 0: .*{message}"):
        decode_segments(create_weights(0), [segment])


def test_negative_zero_is_a_valid_variance():
    segment = replace_bytes(GOLDEN_SEGMENT, 119, bytes.fromhex("00000080"))
    assert np.signbit(decode_segments(create_weights(0), [segment]).buffers["variance"][0])


def test_every_truncation_is_refused():
    for length in range(len(GOLDEN_SEGMENT)):
        with pytest.raises(SegmentError, match="truncated"):
            decode_segments(create_weights(0), [GOLDEN_SEGMENT[:length]])


def test_segments_are_bound_to_their_order_and_predecessor():
    first, second = encode_segments(2)
    for segments in [second], [first, first], [GOLDEN_SEGMENT, second]:
        with pytest.raises(SegmentError, match=r"segment_index|previous_segment_hash"):
            decode_segments(create_weights(0), segments)


@pytest.mark.parametrize("scale", [0, -1, 2.0**-61, 2.0**61, np.inf, np.nan])
def test_scale_is_bounded(scale):
    with pytest.raises(SegmentError, match=r"scale .* is outside"):
        decode_chunk(build_layered_chunk(scale=scale))


@pytest.mark.parametrize(
    ("symbols", "magnitudes", "message"),
    [
        ([253], [], "symbol 253"),
        ([252] * 31 + [4 * 47], [], "index 2000 is outside"),
        ([0] * 2001, [], "content size 2001"),
        ([2, 2], [5], "1 magnitudes, expected 2"),
        ([0], [5], "1 magnitudes, expected 0"),
        ([2], [1], "magnitude 1 is below 2"),
        ([2], [255], "outlier list has 0 bytes, expected 2"),
    ],
)
def test_invalid_streams_are_refused(symbols, magnitudes, message):
    with pytest.raises(SegmentError, match=message):
        decode_chunk(build_layered_chunk(compress_bytes(symbols), compress_bytes(magnitudes)))


@pytest.mark.parametrize(
    ("frame", "message"),
    [
        (zstandard.compress(bytes(1 << 24)), "content size 16777216"),
        (zstandard.ZstdCompressor(write_content_size=False).compress(b"\0"), "content size"),
        (zstandard.compress(b"") + b"trailing", "content size 0"),
        (zstandard.compress(b"\0") * 2, "invalid zstd frame"),
        (zstandard.compress(b"\0")[:-1], "invalid zstd frame"),
        (bytes.fromhex("502a4d18 01000000 00"), "magic number"),
        (bytes.fromhex("28b52ffd 8088 01000000 090000 00"), "window size 134217728"),
        # A block that expands to 128 KiB in a frame that declares one byte.
        (bytes.fromhex("28b52ffd 2001 030010 00"), "invalid zstd frame"),
    ],
    ids=lambda value: value if isinstance(value, str) else "frame",
)
def test_invalid_frame_is_refused_without_a_large_allocation(frame, message):
    tracemalloc.start()
    try:
        with pytest.raises(SegmentError, match=message):
            decode_chunk(build_layered_chunk(frame))
        assert tracemalloc.get_traced_memory()[1] < 1 << 20
    finally:
        tracemalloc.stop()


def test_mutated_segments_are_refused_or_give_valid_weights():
    generator = random.Random(0)
    parent = create_weights(0)
    originals = [GOLDEN_SEGMENT, *encode_segments(1)]
    accepted_count = 0
    for _ in range(10_000):
        segment = bytearray(generator.choice(originals))
        for _ in range(generator.randint(1, 3)):
            offset = generator.randrange(116, len(segment))
            removed_count = generator.choice([1, 1, 1, 1, 0, 2])
            segment[offset : offset + removed_count] = generator.randbytes(1)
        with contextlib.suppress(SegmentError):
            weights = decode_segments(parent, [bytes(segment)])
            assert np.isfinite(weights.parameters).all()
            assert (weights.buffers["variance"] >= 0).all()
            accepted_count += 1
    assert 100 < accepted_count < 9_900
