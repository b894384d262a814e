"""No submission widens the bound on harm (F1701), and a forfeit lies above it (F1705, F1771)."""

from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from mirelay.cli.receipt_printer import MAX_CONSECUTIVE_REFUSAL_COUNT
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation import gate
from mirelay.validation.evidence import select_evidence_indices
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.public_checks import Delta
from mirelay.validation.secret_sample import (
    NonFiniteLossError,
    SecretSample,
)
from tests.validation.offline_chain import ClusterTask

EXAMPLE_COUNT = 1024
PARENT_LOSSES = np.random.default_rng(0).gamma(2, 0.7, EXAMPLE_COUNT)
NOISE = np.random.default_rng(1).normal(size=EXAMPLE_COUNT)
HALVES = np.array_split(select_evidence_indices(range(EXAMPLE_COUNT)), 2)


def measure_share(parent, weights):
    return float(weights.parameters[0] - parent.parameters[0])


class ScriptedLosses:
    """A share of the child's delta has `harms` times that share to the power of `exponent`."""

    def __init__(self, chain, harms, norm_ratio=1.0, raising_indices=(), exponent=0, **limits):
        self._harms, self._raising_indices, self._exponent = harms, raising_indices, exponent
        self.parent, self.child = chain.head, chain.add_delta(1)
        max_norm = norm_ratio * chain.limits.reference_norm
        defaults = {
            "slope_deviation": 0.45,
            "reference_harm": 0,
            "output_layer": None,
            "max_norm": max_norm,
        }
        self.limits = replace(chain.limits, **defaults | limits)
        self.delta, self.evaluated_count = Delta(0 * self.parent.parameters, max_norm), 0

    def compute_losses(self, weights, dataset, indices, seed):
        if weights is self.parent:
            return PARENT_LOSSES[indices]
        if np.isin(indices, self._raising_indices).any():
            raise ValueError("scale is not positive")
        self.evaluated_count += len(indices)
        share = measure_share(self.parent, weights)
        return (PARENT_LOSSES + self._harms * share**self._exponent)[indices]

    def list_verdicts(self, refusal_count=0, gradient=None, is_copy=False):
        """Return the finding or the scale of 50 gates."""
        verdicts = []
        for generator in map(np.random.default_rng, range(50)):
            sample = gate.draw_sample(
                self, range(EXAMPLE_COUNT), self.limits, self.parent, generator
            )
            arguments = self.limits, sample, self.child, self.delta, gradient
            verdict = gate.judge_child(*arguments, is_copy=is_copy, refusal_count=refusal_count)
            verdicts.append(verdict if isinstance(verdict, Finding) else verdict.scale_percent)
        return verdicts

    def is_ever_accepted(self, refusal_count=0):
        return not all(isinstance(item, Finding) for item in self.list_verdicts(refusal_count))

    def list_challenge_codes(self):
        arguments = self, range(EXAMPLE_COUNT), self.limits, self.parent, self.child
        findings = (
            gate.find_severe_harm(*arguments, is_confirmation=flag) for flag in (False, True)
        )
        return [finding and finding.reason_code for finding in findings]


def set_harms(harms, indices, value):
    harms = harms.copy()
    harms[indices] = value
    return harms


@pytest.mark.parametrize("refusal_count", [0, 3, gate.MAX_REFUSAL_COUNT])
@pytest.mark.parametrize("norm_ratio", [1, 12, 33])
@pytest.mark.parametrize("slope_deviation", [0.45, 0])
def test_constant_model_is_refused_at_any_norm(chain, slope_deviation, norm_ratio, refusal_count):
    case = ScriptedLosses(chain, 2.6 - PARENT_LOSSES, norm_ratio, slope_deviation=slope_deviation)
    assert not case.is_ever_accepted(refusal_count)


@pytest.mark.parametrize("norm_ratio", [1, 12, 33])
def test_constant_model_upholds_a_challenge_at_any_norm(chain, norm_ratio):
    case = ScriptedLosses(chain, 2.3 - PARENT_LOSSES, norm_ratio)
    assert case.list_challenge_codes() == [ReasonCode.HARM] * 2


@pytest.mark.parametrize("refusal_count", [0, gate.MAX_REFUSAL_COUNT])
def test_large_standard_error_excuses_no_harm(chain, refusal_count):
    case = ScriptedLosses(chain, 1000.0 * (NOISE > 1.1))
    assert not case.is_ever_accepted(refusal_count)


def test_high_rate_of_the_reference_turns_does_not_admit_a_doubled_loss(chain):
    case = ScriptedLosses(chain, PARENT_LOSSES, slope_deviation=5)
    assert not case.is_ever_accepted()


def test_gate_accepts_the_harm_of_honest_training(chain):
    """F1961: after an unusually good version, each honest turn multiplies the loss."""
    assert (
        ScriptedLosses(chain, 2.5 * PARENT_LOSSES, reference_harm=3.5).list_verdicts(
            gate.MAX_REFUSAL_COUNT
        )
        == [100] * 50
    )
    assert not ScriptedLosses(chain, 2.5 * PARENT_LOSSES, reference_harm=0.1).is_ever_accepted()


@pytest.mark.parametrize(("size", "expected"), [(0.95, 100), (1.25, 75), (1.9, 50), (3.9, 25)])
def test_large_harm_is_scaled_within_two_passes(chain, size, expected):
    harms = 2.25 * 0.45 / 32**0.5 * size**2
    case = ScriptedLosses(chain, harms, exponent=2, sample_size=32, error_factor=1)
    assert case.list_verdicts() == [expected] * 50
    assert case.evaluated_count == 50 * case.limits.sample_size * (1 if expected == 100 else 2)


@pytest.mark.parametrize(
    ("slope", "expected"), [(-9, 100), (0.45, 100), (0.55, 50), (4.9, 50), (5.1, None)]
)
def test_slope_scales_and_refuses_only_until_a_stall(chain, slope, expected):
    case, values = ScriptedLosses(chain, 0 * NOISE, error_factor=1), np.ones(1, np.float32)
    case.delta = case.delta._replace(values=values)
    gradient = SimpleNamespace(calibrated=values * slope * 0.45 / 32, example_count=1024)
    assert set(case.list_verdicts(0, gradient)) == {expected or Finding(ReasonCode.NO_BENEFIT)}
    assert set(case.list_verdicts(gate.MAX_REFUSAL_COUNT, gradient)) == {expected or 25}


def test_no_copy_stops_the_chain_for_good(chain):
    case, count = ScriptedLosses(chain, 0 * NOISE), gate.MAX_REFUSAL_COUNT
    assert set(case.list_verdicts(count - 1, is_copy=True)) == {Finding(ReasonCode.COPIED_DELTA)}
    assert set(case.list_verdicts(count, is_copy=True)) == {25}
    assert count < MAX_CONSECUTIVE_REFUSAL_COUNT


@pytest.mark.parametrize(("reference_harm", "expected"), [(3.5, None), (0.1, ReasonCode.HARM)])
def test_harm_of_honest_training_does_not_forfeit(chain, reference_harm, expected):
    case = ScriptedLosses(chain, 5 * PARENT_LOSSES, reference_harm=reference_harm)
    assert case.list_challenge_codes() == [expected] * 2


@pytest.mark.parametrize("norm_ratio", [1, 12])
def test_small_harm_is_accepted(chain, norm_ratio):
    assert (
        min(ScriptedLosses(chain, 0.05 + 0.5 * NOISE, norm_ratio, exponent=1).list_verdicts()) >= 75
    )


def test_product_of_two_tensors_cannot_erase_the_model(chain):
    """The hidden layer is 0 in the child, and the midpoint has the parent's outputs."""
    child = chain.head.copy()
    compute_loss = partial(chain.runner.compute_mean_loss, dataset=chain.secret_data)
    for name, factor in (("0.weight", 0), ("0.bias", 0), ("2.weight", 3)):
        child.get_tensors()[name][...] *= factor
    chain = chain.copy_chain()
    chain.limits = replace(chain.limits, max_norm=10 * chain.measure_child(child)[2].norm)
    chain.gradient = None
    for seed in range(10):
        verdict = chain.judge_child(child, seed=seed)
        assert isinstance(verdict, Finding) or compute_loss(verdict.version) < compute_loss(
            chain.head
        )
    assert chain.challenge_child(child) == Finding(ReasonCode.HARM)


@pytest.mark.parametrize(("sample_size", "error_factor"), [(32, 1), (32, 1.5), (128, 1.5)])
@pytest.mark.parametrize("deviation", [0.2, 1.0, 2.0])
def test_no_turn_that_a_gate_accepts_forfeits(chain, deviation, sample_size, error_factor):
    outcomes = set()
    for mean in np.geomspace(0.05, 10, 24):
        case = ScriptedLosses(
            chain, mean + deviation * NOISE, sample_size=sample_size, error_factor=error_factor
        )
        is_upheld = ReasonCode.HARM in case.list_challenge_codes()
        outcomes.add((case.is_ever_accepted(gate.MAX_REFUSAL_COUNT), is_upheld))
    assert outcomes == {(True, False), (False, False), (False, True)}


def test_harm_that_a_gate_can_miss_does_not_forfeit(chain):
    harms = set_harms(0.3 * NOISE, np.concatenate(HALVES)[::25], 1000)
    case = ScriptedLosses(chain, harms, sample_size=32)
    assert case.is_ever_accepted(gate.MAX_REFUSAL_COUNT)
    assert case.list_challenge_codes() == [None, None]


def test_the_two_tests_of_a_challenge_share_no_example(chain):
    case = ScriptedLosses(chain, set_harms(0.3 * NOISE, HALVES[0], 5))
    assert case.list_challenge_codes() == [ReasonCode.HARM, None]


@pytest.mark.parametrize("is_raised", [False, True])
@pytest.mark.parametrize(
    ("mean", "expected"), [(0, ReasonCode.NON_FINITE_LOSS), (5, ReasonCode.HARM)]
)
def test_failed_examples_neither_prove_nor_hide_harm(chain, is_raised, mean, expected):
    indices = [HALVES[0][7], HALVES[1][7]]
    harms = set_harms(mean + 0.3 * NOISE, [] if is_raised else indices, np.nan)
    case = ScriptedLosses(chain, harms, raising_indices=indices if is_raised else ())
    assert case.list_challenge_codes() == [expected] * 2


def test_child_on_which_the_task_raises_is_refused(chain):
    case = ScriptedLosses(chain, 0 * NOISE, raising_indices=range(EXAMPLE_COUNT))
    assert set(case.list_verdicts()) == {Finding(ReasonCode.NON_FINITE_LOSS)}
    assert case.list_challenge_codes() == [ReasonCode.NON_FINITE_LOSS] * 2


def create_failing_sample(chain, should_raise):
    class FailingTask(ClusterTask):
        def compute_losses(self, model, batch, generator):
            if should_raise(batch):
                raise RuntimeError("out of memory")
            return super().compute_losses(model, batch, generator)

    return SecretSample(ModelRunner(FailingTask()), chain.secret_data, chain.head, np.arange(64), 0)


def test_only_an_error_that_recurs_and_spares_the_parent_is_blamed_on_the_child(chain):
    failures, child = [], chain.train_child()
    sample = create_failing_sample(chain, lambda _: failures and failures.pop())
    expected = sample.measure_harms(child)
    failures[:] = [True]
    np.testing.assert_array_equal(sample.measure_harms(child), expected)
    failures[:] = [True] * 2
    with pytest.raises(NonFiniteLossError):
        sample.measure_harms(child)
    failures[:] = [True] * 3
    with pytest.raises(RuntimeError, match="out of memory"):
        sample.measure_harms(child)


def test_parent_that_raises_on_one_example_does_not_stop_the_gate(chain):
    vector = chain.secret_data.load_batch(np.array([5]))["vectors"]
    sample = create_failing_sample(chain, lambda batch: torch.isin(vector, batch["vectors"]).all())
    assert np.flatnonzero(sample.measure_harms(chain.train_child()) == 0).tolist() == [5]
    with pytest.raises(RuntimeError, match="out of memory"):
        create_failing_sample(chain, lambda _: True)


def test_ascent_of_a_long_turn_is_refused_at_any_size_but_its_overshoot_is_halved(chain):
    ascent = ScriptedLosses(chain, 0.05 + 0.05 * NOISE, exponent=1)
    assert set(ascent.list_verdicts()) == {Finding(ReasonCode.HARM)}
    overshoot = ScriptedLosses(chain, 0.05 + 0.05 * NOISE, exponent=1)
    overshoot.compute_losses = lambda weights, _, indices, seed: (
        PARENT_LOSSES
        + (share := measure_share(chain.head, weights)) * (0.1 * share - 0.05 + 0.05 * NOISE)
    )[indices]
    assert set(overshoot.list_verdicts()) == {50}


def test_turn_that_repairs_an_overconfident_model_is_accepted(chain, monkeypatch):
    """F1944: it raises most losses a little, and lowers the mean."""
    generator = np.random.default_rng(0)
    is_wrong = generator.random(EXAMPLE_COUNT) < 0.1
    monkeypatch.setitem(globals(), "PARENT_LOSSES", np.where(is_wrong, 6, 0.01))
    harms = np.where(is_wrong, -1, 0.02) * generator.uniform(0.5, 1.5, EXAMPLE_COUNT)
    assert ScriptedLosses(chain, harms, exponent=1).list_verdicts() == [100] * 50
