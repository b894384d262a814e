"""No submission widens the bound on harm (F1701), and a forfeit lies above it (F1705, F1771)."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.evidence import select_evidence_indices
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.public_checks import Delta
from mirelay.validation.reference_turns import ReferenceTurn, train_reference_turn
from mirelay.validation.secret_checks import SecretChecker
from mirelay.validation.secret_sample import NonFiniteLossError, SecretSample
from tests.validation.offline_chain import ClusterTask

EXAMPLE_COUNT = 1024
STALLED_COUNT = 11
PARENT_LOSSES = np.random.default_rng(0).gamma(2, 0.7, EXAMPLE_COUNT)
NOISE = np.random.default_rng(1).normal(size=EXAMPLE_COUNT)
HALVES = np.array_split(select_evidence_indices(range(EXAMPLE_COUNT)), 2)


class ScriptedLosses:
    """Any weights but the parent's and the child's, such as the midpoint, lower the loss."""

    evaluation_backend = Backend()

    def __init__(self, chain, harms, norm_ratio=1.0, raising_indices=(), **limits):
        self.manifest, self._chain = chain.runner.manifest, chain
        self._harms, self._raising_indices = harms, raising_indices
        self.parent, self.child = chain.head, chain.train_child()
        self.limits = replace(
            chain.limits, **{"slope_deviation": 0.45, "output_layer": None} | limits
        )
        self.limits = replace(self.limits, max_norm=100 * self.limits.reference_norm)
        self.delta = Delta(0 * self.parent.parameters, norm_ratio * self.limits.reference_norm)

    def compute_losses(self, weights, dataset, indices, seed):
        if weights is self.child and np.isin(indices, self._raising_indices).any():
            raise ValueError("scale is not positive")
        harms = 0 if weights is self.parent else self._harms if weights is self.child else -1
        return (PARENT_LOSSES + harms)[indices]

    def _create_checker(self, seed):
        return SecretChecker(self, range(EXAMPLE_COUNT), np.random.default_rng(seed))

    def list_findings(self, refusal_count=0, **options):
        arguments = self.limits, None, self.parent, self.child, self.delta, refusal_count
        return [self._create_checker(seed).check_child(*arguments, **options) for seed in range(50)]

    def list_challenge_codes(self, **options):
        arguments = self.limits, self.parent, self.child, self.delta
        findings = (
            self._create_checker(0).find_severe_harm(*arguments, is_confirmation=flag, **options)
            for flag in (False, True)
        )
        return [finding and finding.reason_code for finding in findings]


def set_harms(harms, indices, value):
    harms = harms.copy()
    harms[indices] = value
    return harms


@pytest.mark.parametrize("refusal_count", [0, 3, STALLED_COUNT])
@pytest.mark.parametrize("norm_ratio", [1, 12, 33])
@pytest.mark.parametrize("slope_deviation", [0.45, 0])
def test_constant_model_is_refused_at_any_norm(chain, slope_deviation, norm_ratio, refusal_count):
    case = ScriptedLosses(chain, 2.6 - PARENT_LOSSES, norm_ratio, slope_deviation=slope_deviation)
    assert None not in case.list_findings(refusal_count)


@pytest.mark.parametrize("norm_ratio", [1, 12, 33])
def test_constant_model_upholds_a_challenge_at_any_norm(chain, norm_ratio):
    case = ScriptedLosses(chain, 2.3 - PARENT_LOSSES, norm_ratio)
    assert case.list_challenge_codes() == [ReasonCode.HARM] * 2


@pytest.mark.parametrize("refusal_count", [0, STALLED_COUNT])
def test_large_standard_error_excuses_no_harm(chain, refusal_count):
    case = ScriptedLosses(chain, 1000.0 * (NOISE > 1.1), error_factor=3)
    assert None not in case.list_findings(refusal_count)


def test_high_rate_of_the_reference_turns_does_not_admit_a_doubled_loss(chain):
    case = ScriptedLosses(chain, PARENT_LOSSES, slope_deviation=5)
    assert None not in case.list_findings()


def test_stalled_gate_accepts_the_harm_of_honest_training(chain):
    """F1961: after an unusually good version, each honest turn multiplies the loss."""
    case = ScriptedLosses(chain, 2.5 * PARENT_LOSSES, slope_deviation=5)
    options = {"get_reference": lambda: ReferenceTurn(case.delta.values, 3.5)}
    assert None not in case.list_findings(1, **options)
    assert case.list_findings(STALLED_COUNT, **options) == [None] * 50
    options = {"get_reference": lambda: ReferenceTurn(case.delta.values, 0.1)}
    assert None not in case.list_findings(STALLED_COUNT, **options)


@pytest.mark.parametrize(("reference_harm", "expected"), [(3.5, None), (0.1, ReasonCode.HARM)])
def test_harm_of_honest_training_does_not_forfeit(chain, reference_harm, expected):
    case = ScriptedLosses(chain, 5 * PARENT_LOSSES)
    reference = ReferenceTurn(case.delta.values, reference_harm)
    assert case.list_challenge_codes(get_reference=lambda: reference) == [expected] * 2


def test_reference_turn_measures_harm_on_held_out_examples(chain):
    limits = replace(chain.limits, step_count=200, max_step_count=200)
    arguments = chain.runner, chain.recipe, limits, chain.metric, chain.secret_data
    reference = train_reference_turn(*arguments, chain.head, 12)
    sample = SecretSample(chain.runner, chain.secret_data, chain.head, np.arange(EXAMPLE_COUNT), 0)
    assert reference.harm > sample.measure_harms(chain.add_delta(reference.delta)).mean()


@pytest.mark.parametrize("norm_ratio", [1, 12])
def test_small_harm_is_accepted(chain, norm_ratio):
    assert ScriptedLosses(chain, 0.05 + 0.5 * NOISE, norm_ratio).list_findings() == [None] * 50


def test_product_of_two_tensors_cannot_erase_the_model(chain):
    """The hidden layer is 0 in the child, and the midpoint has the parent's outputs."""
    child = chain.head.copy()
    for name, factor in (("0.weight", 0), ("0.bias", 0), ("2.weight", 3)):
        child.get_tensors()[name][...] *= factor
    arguments = chain.measure_child(child)
    limits = replace(chain.limits, max_norm=10 * arguments[2].norm)
    for seed in range(10):
        assert chain.create_checker(seed).check_child(limits, None, *arguments) is not None
    assert chain.create_checker().find_severe_harm(limits, *arguments) == Finding(ReasonCode.HARM)


@pytest.mark.parametrize("deviation", [0.2, 2.0])
def test_no_turn_that_a_stalled_gate_accepts_forfeits(chain, deviation):
    outcomes = set()
    for mean in np.geomspace(0.05, 10, 24):
        case = ScriptedLosses(chain, mean + deviation * NOISE, error_factor=3)
        is_upheld = ReasonCode.HARM in case.list_challenge_codes()
        outcomes.add((None in case.list_findings(STALLED_COUNT), is_upheld))
    assert outcomes == {(True, False), (False, False), (False, True)}


@pytest.mark.parametrize(
    ("harms", "norm_ratio"), [(2.3 - PARENT_LOSSES, 12), (1.06 * 2.25 + 2.25 * NOISE, 1)]
)
def test_turn_of_rules_4_forfeits_only_above_the_limits_of_its_gate(chain, harms, norm_ratio):
    case = ScriptedLosses(chain, harms, norm_ratio, error_factor=3)
    assert case.list_challenge_codes(rules_version=4) == [None, None]
    case = ScriptedLosses(chain, harms + 20, norm_ratio, error_factor=3)
    assert case.list_challenge_codes(rules_version=4) == [ReasonCode.HARM] * 2


def test_harm_that_a_gate_can_miss_does_not_forfeit(chain):
    case = ScriptedLosses(chain, set_harms(0.3 * NOISE, np.concatenate(HALVES)[::25], 1000))
    assert None in case.list_findings(STALLED_COUNT)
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
    assert set(case.list_findings()) == {Finding(ReasonCode.NON_FINITE_LOSS)}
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
