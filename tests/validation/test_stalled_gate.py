"""F2160, F2161: after an unusually good version, refreshed limits admit encoded honest turns."""

import functools

import pytest
from msgspec.structs import replace

from tests.support.known_bugs import expect_failure
from tests.support.validation.stalled_gate import get_gate

CASES = {  # The arguments of `get_case`.
    "codec-error-of-the-longest-turn": (1, 50, 1000, 0.3, 65_536),
    "few-secret-examples": (1, 50, 1000, 0.3, 1024),
    "equal-harm-to-all-examples": (64, 16, 16, 2.25, 1024),
}


@functools.cache
def get_case(output_count, step_count, max_step_count, bits_per_parameter, secret_count):
    """Return the gate, its limits, and the weights of an honest turn."""
    gate = get_gate(output_count, secret_count)
    limits = gate.measure_limits(
        step_count=step_count, max_step_count=max_step_count, bits_per_parameter=bits_per_parameter
    )
    return gate, limits, gate.train_weights(2, max_step_count)


def scale_output_layer(weights, factor):
    scaled = weights.copy()
    scaled.get_tensors()["2.weight"][...] *= factor
    return scaled


@pytest.mark.parametrize(
    "case_name",
    [
        "codec-error-of-the-longest-turn",
        "few-secret-examples",
        "equal-harm-to-all-examples",
    ],
)
def test_stalled_gate_accepts_honest_turn(case_name):
    gate, limits, trained = get_case(*CASES[case_name])
    assert gate.judge_weights(replace(limits, bits_per_parameter=2.25), trained)


@pytest.mark.parametrize(
    "case_name",
    [
        "codec-error-of-the-longest-turn",
        pytest.param(
            "few-secret-examples",
            marks=expect_failure(
                "F2160: no reference turn has the codec's error of so long a turn"
            ),
        ),
    ],
)
def test_stalled_gate_accepts_honest_turn_with_few_bits(case_name):
    gate, limits, trained = get_case(*CASES[case_name])
    assert limits.bits_per_parameter == 0.3 and gate.judge_weights(limits, trained)


@pytest.mark.parametrize("case_name", CASES)
def test_stalled_gate_admits_at_most_twice_the_harm_of_the_reference_turn(case_name):
    gate, limits, trained = get_case(*CASES[case_name])
    erased = scale_output_layer(trained, 0)
    version = gate.judge_weights(replace(limits, bits_per_parameter=8), erased) or gate.parent
    assert gate.compute_loss(version) < gate.compute_loss(gate.parent) + 2 * limits.reference_harm


@pytest.mark.slow
@pytest.mark.parametrize("case_name", CASES)
def test_stalled_gate_refuses_an_erased_output_layer(case_name):
    gate, limits, trained = get_case(*CASES[case_name])
    erased = scale_output_layer(trained, 0)
    assert gate.judge_weights(replace(limits, bits_per_parameter=8), erased) is None


@pytest.mark.slow
@expect_failure("F2176: a delta that its author fits to the harm of the longest turn passes")
def test_stalled_gate_refuses_a_layer_that_multiplies_the_loss_by_100():
    gate, limits, _ = get_case(*CASES["codec-error-of-the-longest-turn"])
    damaged = scale_output_layer(gate.parent, 0.8)
    assert gate.judge_weights(replace(limits, bits_per_parameter=8), damaged) is None


def test_memorizing_reference_turn_admits_no_more_harm_than_an_honest_turn_does():
    """F2176: this delta multiplies the loss by over 100, and the gate accepted it."""
    gate, limits, trained = get_case(*CASES["few-secret-examples"])
    damaged = scale_output_layer(gate.parent, 0.8)
    version = gate.judge_weights(replace(limits, bits_per_parameter=8), damaged) or gate.parent
    honest = gate.judge_weights(replace(limits, bits_per_parameter=2.25), trained)
    assert gate.compute_loss(version) < gate.compute_loss(honest)


def test_memorizing_does_not_hide_the_harm_of_a_short_turn():
    gate = get_gate(1, 1024)
    short, long = (
        gate.measure_limits(step_count=count, max_step_count=count, bits_per_parameter=8)
        for count in (16, 1000)
    )
    assert long.reference_harm > 0.9 * short.reference_harm > 0


def test_codec_error_of_a_memorizing_turn_does_not_count():
    """F2176: one epoch has 24 steps."""
    gate = get_gate(1, 1024)
    short, long = (
        gate.measure_limits(step_count=24, max_step_count=count, bits_per_parameter=0.3)
        for count in (24, 1000)
    )
    assert long.reference_harm < 1.5 * short.reference_harm
