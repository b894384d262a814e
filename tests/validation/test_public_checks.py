"""The client predicts every rejection, and reduces a result until it passes."""

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.contributor.submission import explain_finding
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.public_checks import ROUNDING_TOLERANCE, check_public_limits, shrink_child
from tests.validation.offline_chain import get_chain


def shrink_and_encode(chain, child):
    return chain.apply_codec(shrink_child(chain.limits, *chain.measure_child(child)))


@pytest.mark.parametrize(
    ("name", "modify", "expected_code"),
    [
        ("1.running_var", np.negative, ReasonCode.INVALID_STRUCTURE),
        ("8.bias", lambda tensor: tensor * np.nan, ReasonCode.NON_FINITE),
        ("1.running_var", lambda tensor: np.inf, ReasonCode.NON_FINITE),
        ("8.bias", lambda tensor: tensor + 3, ReasonCode.NORM_TOO_LARGE),
        ("8.weight", lambda tensor: 3e38, ReasonCode.NORM_TOO_LARGE),
        ("1.running_mean", lambda tensor: tensor - 1e4, ReasonCode.BUFFER_CHANGE),
        ("1.num_batches_tracked", lambda tensor: 2**63 - 1, ReasonCode.BUFFER_CHANGE),
    ],
)
def test_self_check_predicts_and_explains_each_rejection(name, modify, expected_code):
    chain = get_chain("autoencoder")
    child = chain.add_delta(1e-4)
    tensor = child.get_tensors()[name]
    tensor[...] = modify(tensor)
    finding = chain.check_child(child)
    assert (finding.reason_code, finding.is_exact) == (expected_code, True)
    assert chain.run_self_check(child) == finding
    assert explain_finding(finding).startswith("Training ")


def test_unchanged_model_is_rejected(chain):
    assert chain.check_child(chain.head).reason_code is ReasonCode.NORM_TOO_SMALL


@pytest.mark.parametrize("excess", [4.2, 100])
def test_shrunken_delta_passes_after_encoding(chain, excess):
    *_, delta = chain.measure_child(chain.train_child())
    child = chain.add_delta(delta.values * excess * chain.limits.max_norm / delta.norm)
    assert chain.check_child(child).reason_code is ReasonCode.NORM_TOO_LARGE
    assert chain.run_self_check(decoded := shrink_and_encode(chain, child)) is None
    assert chain.measure_child(decoded)[2].norm > 0.9 * chain.limits.max_norm


@pytest.mark.parametrize(("excess", "expected"), [(1.005, 100), (1.2, 75), (1.9, 50), (4, 25)])
def test_mild_excess_of_the_norm_is_scaled(chain, excess, expected):
    chain, child = chain.copy_chain(), chain.train_child(step_count=2)
    chain.limits = replace(chain.limits, max_norm=chain.measure_child(child)[2].norm / excess)
    assert chain.judge_child(child).scale_percent == expected


def test_gate_tolerates_rounding_that_the_self_check_does_not(chain):
    chain, child = chain.copy_chain(), chain.train_child()
    chain.limits = replace(chain.limits, max_norm=0.999 / 4 * chain.measure_child(child)[2].norm)
    assert chain.run_self_check(child) is not None
    norm = chain.measure_child(child)[2].norm
    assert not check_public_limits(chain.limits, chain.head, child, norm, ROUNDING_TOLERANCE)


@pytest.mark.parametrize(
    ("name", "target"), [("1.running_var", 1e5), ("1.running_mean", 1e5), ("1.running_mean", -1e5)]
)
def test_stale_buffer_reaches_a_distant_target_in_turns_that_pass_the_self_check(name, target):
    """F951."""
    chain = get_chain("autoencoder").copy_chain()
    delta = chain.train_child().parameters - chain.head.parameters
    for _ in range(20):
        child = chain.add_delta(0.1 * delta)
        child.buffers[name][0] = target
        if (finding := chain.run_self_check(child)) is None:
            return
        assert finding.reason_code is ReasonCode.BUFFER_CHANGE
        decoded = shrink_and_encode(chain, child)
        assert chain.run_self_check(decoded) is None
        assert child.buffers[name][0] == target
        assert np.array_equal(decoded.buffers[name][1:], chain.head.buffers[name][1:])
        chain.versions = [decoded]
    pytest.fail(f"{name} did not reach target={target} in 20 turns")


def test_gate_accepts_a_child_with_a_clipped_variance_and_counter():
    chain = get_chain("autoencoder").copy_chain()
    child, parent = chain.train_child(), chain.head.copy()
    parent.buffers["1.running_var"][0] = 0
    child.buffers["1.running_var"][0] = 1e5
    child.buffers["1.num_batches_tracked"] += 1_000_000
    chain.versions = [*chain.versions[:-1], parent]
    assert chain.check_child(shrink_and_encode(chain, child)) is None


def test_published_numbers_are_finite():
    finding = Finding(ReasonCode.NORM_TOO_LARGE, np.inf, 0.123456)
    assert (finding.value, finding.limit) == (1e9, 0.1235)
