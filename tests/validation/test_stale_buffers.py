"""Stale running statistics in the parent must not make honest turns withdraw (F951)."""

import copy

import numpy as np
import pytest

from mirelay.validation.findings import ReasonCode
from mirelay.validation.self_check import run_self_check, shrink_delta
from mirelay.weights.segment import encode_turn
from tests.validation.offline_chain import BITS_PER_PARAMETER, get_chain


@pytest.mark.parametrize(
    ("name", "target"), [("1.running_var", 1e5), ("1.running_mean", 1e5), ("1.running_mean", -1e5)]
)
def test_buffer_reaches_a_distant_target_in_turns_that_pass_the_self_check(name, target):
    chain = get_chain("autoencoder")
    calibration, parent = chain.calibration, chain.head
    delta = chain.train_child().parameters - parent.parameters
    for _ in range(20):
        child = parent.copy()
        child.parameters[:] += np.float32(0.1) * delta
        child.buffers[name][0] = target
        if (finding := run_self_check(calibration, parent, child)) is None:
            return
        assert finding.reason_code is ReasonCode.BUFFER_CHANGE
        shrunk = shrink_delta(calibration, parent, child)
        assert shrunk is not None
        assert child.buffers[name][0] == target
        _, decoded = encode_turn(parent, "0" * 64, 1, shrunk[0], BITS_PER_PARAMETER)
        assert run_self_check(calibration, parent, decoded) is None
        assert np.array_equal(decoded.buffers[name][1:], parent.buffers[name][1:])
        parent = decoded
    pytest.fail(f"{name} did not reach target={target} in 20 turns")


def test_gate_accepts_a_child_with_a_clipped_variance():
    chain = copy.copy(get_chain("autoencoder"))
    child, parent = chain.train_child(), chain.head.copy()
    parent.buffers["1.running_var"][0] = 0
    child.buffers["1.running_var"][0] = 1e5
    chain.versions, chain.cache = [*chain.versions[:-1], parent], chain.create_cache()
    shrunk = shrink_delta(chain.calibration, parent, child)
    assert shrunk is not None
    _, decoded = encode_turn(parent, "0" * 64, 1, shrunk[0], BITS_PER_PARAMETER)
    assert chain.check_child(decoded) is None


def test_buffer_is_not_clipped_if_a_factor_fits_its_limit():
    chain = get_chain("autoencoder")
    child, name = chain.train_child(), "1.running_var"
    before = chain.head.buffers[name][0]
    after = 1.5 * np.sinh(np.arcsinh(before) + chain.calibration.max_buffer_changes[name])
    child.buffers[name][0] = after
    weights, factor = shrink_delta(chain.calibration, chain.head, child)
    assert weights.buffers[name][0] == pytest.approx(before + factor * (after - before))


def test_infinite_buffer_is_not_clipped():
    chain = get_chain("autoencoder")
    child = chain.train_child()
    child.buffers["1.running_var"][0] = np.inf
    assert shrink_delta(chain.calibration, chain.head, child) is None
