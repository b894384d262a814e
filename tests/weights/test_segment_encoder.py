import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from mirelay.weights import chunk_codec, parallel, quantizer
from mirelay.weights.segment import (
    SegmentError,
    encode_turn,
    get_minimum_segment_size,
    get_turn_byte_budget,
    rescale_segment,
)
from tests.support.segment_encoder import SegmentEncoder
from tests.weights.models import (
    MANIFEST,
    PARENT_HASH,
    TURN_ID,
    compute_relative_error,
    create_manifest,
    create_weights,
    decode_segments,
)

UPDATES = {
    "gaussian": lambda generator, size: generator.standard_normal(size),
    "heavy_tailed": lambda generator, size: generator.standard_t(2.5, size),
    "equal_magnitudes": lambda generator, size: generator.choice([-1, 1], size),
    # The strided sample sees only the zeros of this update.
    "unsampled": lambda generator, size: generator.normal(size=size) * (np.arange(size) % 251 > 0),
}


def create_turn(update_name, shape=(400, 500)):
    parent = create_weights(0, create_manifest(shape))
    trained = parent.copy()
    trained.parameters += UPDATES[update_name](np.random.default_rng(1), len(parent.parameters))
    return parent, trained


@settings(max_examples=100)
@given(st.data())
def test_decoder_reproduces_published_weights_within_budget(data):
    shapes = data.draw(st.lists(st.lists(st.integers(0, 45), max_size=2).map(tuple), max_size=3))
    manifest = create_manifest(*shapes, (40, 30))
    values = arrays(
        np.float32, manifest.parameter_count, elements=st.floats(-(2.0**66), 2.0**66, width=32)
    )
    parent, current = create_weights(0, manifest), create_weights(0, manifest)
    parent.parameters[:] = data.draw(values)
    encoder = SegmentEncoder(parent, PARENT_HASH, TURN_ID)
    parent_hash, segments = parent.compute_hash(), []
    for remaining_byte_count in data.draw(st.lists(st.integers(0, 3000), min_size=1, max_size=3)):
        current.parameters[:] = data.draw(values)
        byte_budget = get_minimum_segment_size(manifest) + remaining_byte_count
        segments.append(encoder.encode_segment(current, byte_budget))
        assert len(segments[-1]) <= byte_budget
    assert parent.compute_hash() == parent_hash
    assert decode_segments(parent, segments).compute_hash() == encoder.published.compute_hash()


@pytest.mark.parametrize(
    ("update_name", "bits"),
    [(name, bits) for name in UPDATES for bits in (0.25, 0.9)] + [("gaussian", 4)],
)
def test_turn_fills_its_budget(update_name, bits):
    parent, trained = create_turn(update_name)
    segments, _ = encode_turn(parent, PARENT_HASH, TURN_ID, trained, bits)
    min_size = get_turn_byte_budget(parent.manifest, 0.93 * bits - 0.01) - 1
    assert min_size <= len(segments[0]) <= get_turn_byte_budget(parent.manifest, bits)


@pytest.mark.parametrize(("bits", "max_lost_bits"), [(0.25, 0.1), (1, 0.3), (2, 0.5), (6, 1)])
def test_gaussian_error_is_near_the_rate_distortion_bound(bits, max_lost_bits):
    parent, trained = create_turn("gaussian")
    _, published = encode_turn(parent, PARENT_HASH, TURN_ID, trained, bits)
    error = compute_relative_error(parent, trained, published)
    assert 4.0**-bits < error < 4.0 ** (max_lost_bits - bits)


def test_each_segment_sends_what_earlier_ones_left():
    parent, trained = create_turn("heavy_tailed")
    encoder = SegmentEncoder(parent, PARENT_HASH, TURN_ID)
    previous_error = 1
    for _ in range(4):
        encoder.encode_segment(trained, get_turn_byte_budget(parent.manifest, 1))
        error = compute_relative_error(parent, trained, encoder.published)
        assert error < previous_error / 2
        previous_error = error


@pytest.mark.parametrize("outlier", [1e4, -6e4])
def test_outlier_is_not_clipped_and_does_not_coarsen_its_chunk(outlier):
    parent, trained = create_turn("gaussian", (401, 499))
    trained.parameters[123] = outlier
    _, published = encode_turn(parent, PARENT_HASH, TURN_ID, trained, 2)
    assert published.parameters[123] == pytest.approx(outlier, rel=0.01)
    assert np.square(published.parameters - trained.parameters)[124:].mean() < 0.125


def test_buffers_are_exact_and_small_tensors_precise_at_the_minimum_budget():
    parent, trained = create_weights(0), create_weights(1)
    segments, _ = encode_turn(parent, PARENT_HASH, TURN_ID, trained, 0)
    assert len(segments[0]) == get_minimum_segment_size(MANIFEST)
    decoded = decode_segments(parent, segments).get_tensors()
    for name, buffer in trained.buffers.items():
        np.testing.assert_array_equal(decoded[name], buffer)
    np.testing.assert_allclose(decoded["bias"], trained.get_tensors()["bias"], atol=0.02)


def test_unchanged_weights_keep_their_hash():
    parent = create_weights(0)
    _, published = encode_turn(parent, PARENT_HASH, TURN_ID, parent, 2)
    assert published.compute_hash() == parent.compute_hash()


def test_threads_do_not_change_a_tensor_of_several_chunks(monkeypatch):
    monkeypatch.setattr(chunk_codec, "MAX_CHUNK_SIZE", 30_001)
    parent, trained = create_turn("gaussian")
    segments, published = encode_turn(parent, PARENT_HASH, TURN_ID, trained, 2)
    assert compute_relative_error(parent, trained, published) < 0.125
    monkeypatch.setattr(parallel, "MIN_THREADED_ELEMENT_COUNT", 0)
    assert encode_turn(parent, PARENT_HASH, TURN_ID, trained, 2)[0] == segments
    assert decode_segments(parent, segments).compute_hash() == published.compute_hash()


@pytest.mark.parametrize(
    ("name", "value", "message"),
    [
        ("embedding", np.nan, "'embedding' is not finite"),
        ("bias", -np.inf, "'bias' is not finite"),
        ("embedding", 1e30, "diverged"),
        ("variance", np.inf, "'variance' is not finite"),
        ("variance", -1, "must be non-negative"),
    ],
)
@pytest.mark.parametrize("remaining_byte_count", [100, 1000])
def test_invalid_weights_leave_the_encoder_usable(name, value, message, remaining_byte_count):
    parent, invalid = create_weights(0), create_weights(1)
    invalid.get_tensors()[name].flat[1] = value
    encoder = SegmentEncoder(parent, PARENT_HASH, TURN_ID)
    with pytest.raises(SegmentError, match=message):
        encoder.encode_segment(invalid, get_minimum_segment_size(MANIFEST) + remaining_byte_count)
    segment = encoder.encode_segment(create_weights(2), 1000)
    assert decode_segments(parent, [segment]).compute_hash() == encoder.published.compute_hash()


def test_budget_below_the_minimum_is_refused():
    minimum_size = get_minimum_segment_size(MANIFEST)
    encoder = SegmentEncoder(create_weights(0), PARENT_HASH, TURN_ID)
    with pytest.raises(SegmentError, match=f"minimum of {minimum_size} bytes"):
        encoder.encode_segment(create_weights(1), minimum_size - 1)


@pytest.mark.parametrize("bits", [0.65, 2.25])
def test_rescaled_segment_has_a_proportional_delta_and_the_new_buffers(bits):
    parent, trained, other = map(create_weights, range(3))
    (segment,), child = encode_turn(parent, PARENT_HASH, TURN_ID, trained, bits)
    rescaled = rescale_segment(segment, 0.37, other)
    actual = decode_segments(parent, [rescaled])
    assert len(rescaled) == len(segment)
    expected_delta = 0.37 * (child.parameters - parent.parameters)
    np.testing.assert_allclose(actual.parameters - parent.parameters, expected_delta, 2**-8, 1e-6)
    np.testing.assert_equal(actual.buffers, other.buffers)


@pytest.mark.parametrize("bits", [0.65, 2.25])
def test_block_size_changes_neither_segment_nor_child(monkeypatch, bits):
    parent, trained = create_turn("heavy_tailed")
    segments, child = encode_turn(parent, PARENT_HASH, TURN_ID, trained, bits)
    for module in (chunk_codec, quantizer):
        monkeypatch.setattr(module, "CACHED_BLOCK_SIZE", 997)
    actual_segments, actual = encode_turn(parent, PARENT_HASH, TURN_ID, trained, bits)
    assert (actual_segments, actual.compute_hash()) == (segments, child.compute_hash())
    assert decode_segments(parent, segments).compute_hash() == child.compute_hash()
