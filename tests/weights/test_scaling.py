"""A scaled delta has the same bits by every route and in every floating-point mode."""

import numpy as np
import pytest
import torch

from mirelay.weights.scaling import scale_child, scale_values
from mirelay.weights.segment import apply_segments, create_child, encode_turn
from tests.weights.models import create_weights


@pytest.mark.parametrize("scale_percent", [1, 25, 99])
def test_every_route_gives_the_documented_result(scale_percent):
    parent = create_weights(0)
    terms = {"parent_hash": parent.compute_hash(), "turn_id": 1}
    segments, child = encode_turn(parent, *terms.values(), create_weights(1), 4)
    child_hash, replayed = child.compute_hash(), parent.copy()
    scaled = scale_child(parent, child, scale_percent)
    apply_segments(replayed, segments, **terms, scale_percent=scale_percent)
    decoded = create_child(parent, segments, **terms, scale_percent=scale_percent)
    assert scaled.compute_hash() == replayed.compute_hash() == decoded.compute_hash()
    assert (parent.compute_hash(), child.compute_hash()) == (terms["parent_hash"], child_hash)

    factor, bases = np.float32(scale_percent) / np.float32(100), parent.get_tensors()
    for name, expected in child.get_tensors().items():
        if expected.dtype == np.float32:
            expected = bases[name] + (expected - bases[name]) * factor
        assert np.array_equal(scaled.get_tensors()[name], expected), name


def test_result_is_independent_of_flushing_and_never_negative():
    generator = np.random.default_rng(0)
    parent, child = np.float32(2.0 ** generator.uniform(-150, -50, (2, 200_000)))
    results = [child.copy(), child.copy()]
    scale_values(parent, results[0], 3)
    try:
        torch.set_flush_denormal(True)
        scale_values(parent, results[1], 3)
    finally:
        torch.set_flush_denormal(False)
    assert results[0].tobytes() == results[1].tobytes() != parent.tobytes()
    assert results[0].min() >= 0
