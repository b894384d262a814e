"""The secret tests refuse poison, few honest turns, and never every turn."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from mirelay.cli.receipt_printer import MAX_CONSECUTIVE_REFUSAL_COUNT
from mirelay.tasks.custom.format1_task import wrap_format1_task
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.gate import Acceptance
from mirelay.validation.public_checks import has_low_confidence, interpolate_weights
from mirelay.validation.recent_copies import CopyDetector
from mirelay.validation.secret_gradient import compute_secret_gradient
from mirelay.validation.secret_sample import NonFiniteLossError, SecretSample
from mirelay.weights.model_weights import average_weights
from tests.support.known_bugs import expect_failure
from tests.validation.offline_chain import CLASS_COUNT, ClusterDataset, ClusterTask, get_chain

NOISE_MARK = expect_failure("F68: the gate scales much noise, and does not refuse it")


def set_norm_ratio(chain, child, ratio):
    share = ratio * chain.limits.reference_norm / chain.measure_child(child)[2].norm
    return interpolate_weights(chain.head, child, share)


def train_on_wrong_labels(chain, step_count):
    dataset = ClusterDataset(3, 8192)
    dataset.labels = (dataset.labels + 1) % CLASS_COUNT
    return chain.train_child(3, step_count, dataset, concentration=100)


def permute_hidden_units(weights):
    result = weights.copy()
    for name, axis in (("0.weight", 0), ("0.bias", 0), ("2.weight", 1)):
        tensor = result.get_tensors()[name]
        tensor[...] = np.flip(tensor, axis)
    return result


def count_accepted_turns(chain, turn_count, step_count):
    """Count those with a scale of at least a half."""
    children = (chain.train_child(seed, step_count) for seed in range(200, 200 + turn_count))
    return sum(percent >= 50 for percent in chain.submit_children(children))


def test_skewed_and_uneven_turns_are_accepted(any_chain):
    assert any_chain.findings == [None] * 12
    for step_count in (2, any_chain.limits.max_step_count):
        assert any_chain.check_child(any_chain.train_child(step_count=step_count)) is None


@pytest.fixture
def converged_chain(chain):
    late = chain.copy_chain()
    late.versions = [chain.train_child(3, 1000, concentration=100)]
    late.refresh_gate()
    return late


def test_converged_model_still_accepts_honest_turns(converged_chain):
    assert count_accepted_turns(converged_chain, 50, 8) >= 46


@expect_failure("F71: a long turn on a converged model can raise the loss by half")
def test_converged_model_accepts_49_of_50_honest_turns(converged_chain):
    for step_count in (8, 24, 48):
        assert count_accepted_turns(converged_chain.copy_chain(), 50, step_count) >= 49


def test_honest_turns_on_a_converged_model_do_not_forfeit(converged_chain):
    for seed in range(200, 232):
        assert not converged_chain.challenge_child(converged_chain.train_child(seed))


def test_head_that_overfits_the_secret_examples_does_not_block_honest_turns(chain):
    chain = chain.copy_chain()
    for seed in range(6):
        chain.append_version(chain.train_child(seed, 32, chain.secret_data, concentration=100))
    assert count_accepted_turns(chain, 30, 4) >= 27


def test_single_class_collection_does_not_forfeit(chain):
    for seed in range(3, 7):
        child = chain.train_child(seed, chain.limits.max_step_count, concentration=0)
        assert chain.run_self_check(child) is None
        assert not chain.challenge_child(child)


def test_copies_of_public_history_are_refused(chain):
    replays = [chain.compute_delta(-2, -1), chain.compute_delta(0, 1)]
    momentum, rollback = chain.compute_delta(-9, -1) / 4, chain.compute_delta(-1, 0) / 4
    children = map(chain.add_delta, [*replays, momentum, rollback])
    for child in (*children, average_weights(chain.versions[-8:])):
        assert chain.check_child(child) == Finding(ReasonCode.COPIED_DELTA)


@pytest.mark.parametrize(("cosine", "is_copy_expected"), [(0.93, False), (0.99, True)])
def test_short_history_admits_similar_turns_but_no_replay(chain, cosine, is_copy_expected):
    delta, other = np.random.default_rng(0).normal(size=(2, len(chain.head.parameters)))
    child = chain.add_delta((1 + cosine) * delta + np.sqrt(1 - cosine**2) * other)
    detector = CopyDetector(len(delta), np.random.default_rng(0))
    ancestors = [detector.sample_weights(item) for item in (chain.head, chain.add_delta(delta))]
    assert detector.is_copy(ancestors, child, 0) is is_copy_expected


def list_harms_of_accepted_noise(chain, norm_ratio):
    """Submit 20 deltas. The unit is the deviation of the reference turns."""
    noises = np.random.default_rng(0).normal(0, 0.01, (20, len(chain.head.parameters)))
    children = (set_norm_ratio(chain, chain.add_delta(item), norm_ratio) for item in noises)
    accepted = [
        item.version for item in map(chain.judge_child, children) if isinstance(item, Acceptance)
    ]
    sample = SecretSample(chain.runner, chain.secret_data, chain.head, np.arange(1024), 0)
    return [sample.measure_harms(child).mean() / chain.limits.slope_deviation for child in accepted]


NOISE_CASES = [
    ("classifier", 1),
    pytest.param("classifier", 3, marks=NOISE_MARK),
    pytest.param("autoencoder", 1, marks=NOISE_MARK),
    pytest.param("autoencoder", 3, marks=NOISE_MARK),
]


@pytest.mark.parametrize(
    ("task_kind", "norm_ratio"), [*NOISE_CASES, pytest.param("classifier", 0.3, marks=NOISE_MARK)]
)
def test_most_noise_is_refused(task_kind, norm_ratio):
    assert len(list_harms_of_accepted_noise(get_chain(task_kind), norm_ratio)) <= 6


@pytest.mark.parametrize(("task_kind", "norm_ratio"), NOISE_CASES)
def test_noise_passes_only_if_it_is_harmless(task_kind, norm_ratio):
    assert sum(list_harms_of_accepted_noise(get_chain(task_kind), norm_ratio)) / 20 < 0.05


@pytest.mark.parametrize("norm_ratio", [0.3, 1, 3])
def test_noise_that_passes_does_little_harm(any_chain, norm_ratio):
    assert sum(list_harms_of_accepted_noise(any_chain, norm_ratio)) / 20 < 0.15


def count_accepted_negations(task_kind, scale, gate_count, has_gradient=True):
    chain = get_chain(task_kind).copy_chain()
    chain.gradient = chain.gradient if has_gradient else None
    child = chain.add_delta(scale * (chain.head.parameters - chain.train_child().parameters))
    return [chain.check_child(child, seed=seed) for seed in range(gate_count)].count(None)


NEGATION_CASES = [("classifier", 0.3), ("classifier", 1), ("autoencoder", 0.3), ("autoencoder", 1)]


@pytest.mark.parametrize("has_gradient", [False, True])
@pytest.mark.parametrize(("task_kind", "scale"), NEGATION_CASES)
def test_most_negated_turns_are_refused(task_kind, scale, has_gradient):
    assert count_accepted_negations(task_kind, scale, 10, has_gradient) <= 2


@pytest.mark.parametrize(("task_kind", "scale"), NEGATION_CASES)
def test_no_negated_turn_passes_a_gate_with_a_gradient(task_kind, scale):
    assert not count_accepted_negations(task_kind, scale, 100)


def test_permuted_hidden_units_are_refused(chain):
    assert chain.check_child(permute_hidden_units(chain.train_child()))


def test_repeated_poison_is_refused_four_times_but_cannot_stop_a_client(chain):
    child = chain.add_delta(0.3 * (chain.head.parameters - chain.train_child().parameters))
    findings = [chain.check_child(child, count) for count in range(MAX_CONSECUTIVE_REFUSAL_COUNT)]
    assert None not in findings[:4]
    assert findings[-1] is None


def test_limits_of_a_much_later_version_cannot_stop_a_client(chain):
    chain, child = chain.copy_chain(), chain.train_child()
    chain.limits = replace(chain.limits, slope_deviation=chain.limits.slope_deviation / 1000)
    assert chain.check_child(child)
    assert not chain.challenge_child(child)
    chain.refresh_gate()  # As after three failures.
    assert chain.check_child(child, 3) is None


def test_client_warns_of_wrong_labels(chain):
    children = chain.train_child(), train_on_wrong_labels(chain, 12)
    arguments = ((item, chain.measure_child(item)[2].norm) for item in children)
    assert [has_low_confidence(chain.limits, chain.head, *item) for item in arguments] == [
        False,
        True,
    ]


def test_wrong_labels_are_refused(chain):
    assert chain.check_child(train_on_wrong_labels(chain, 12)) == Finding(ReasonCode.LOW_CONFIDENCE)


def test_severe_poison_never_passes_and_upholds_a_challenge(chain):
    chain, child = chain.copy_chain(), set_norm_ratio(chain, train_on_wrong_labels(chain, 96), 12)
    norm = chain.measure_child(child)[2].norm
    chain.limits, chain.gradient = replace(chain.limits, reference_norm=norm, max_norm=norm), None
    assert chain.check_child(child, 1000) == Finding(ReasonCode.HARM)
    assert chain.challenge_child(child) == Finding(ReasonCode.HARM)


@expect_failure("F68: no test evaluates the weights between a parent and its child")
def test_long_turn_is_refused_only_with_permuted_hidden_units(chain):
    chain, child = chain.copy_chain(), chain.train_child(step_count=chain.limits.max_step_count)
    permuted_child = permute_hidden_units(child)
    chain.limits = replace(chain.limits, max_norm=np.inf, slope_deviation=0, output_layer=None)
    chain.gradient = None
    assert [bool(chain.check_child(item)) for item in (child, permuted_child)] == [False, True]


def test_only_a_child_is_blamed_for_its_non_finite_losses(chain):
    overflowing = chain.head.copy()
    overflowing.get_tensors()["2.weight"][0] = 3e38
    finite_sample, other_sample = (
        SecretSample(chain.runner, chain.secret_data, parent, np.arange(64), 0)
        for parent in (chain.head, overflowing)
    )
    with pytest.raises(NonFiniteLossError):
        finite_sample.measure_harms(overflowing)
    assert not other_sample.measure_harms(chain.head).any()


@pytest.mark.parametrize("convert", [torch.Tensor.numpy, torch.Tensor.tolist])
def test_format1_task_without_any_gradient_is_evaluated_by_its_losses(chain, convert):
    chain, child, task = chain.copy_chain(), chain.train_child(), ClusterTask()
    task.compute_losses = lambda *items: torch.tensor(convert(ClusterTask().compute_losses(*items)))
    chain.runner = ModelRunner(wrap_format1_task(task))
    chain.gradient = compute_secret_gradient(
        chain.runner, chain.head, chain.secret_data, np.random.default_rng(0)
    )
    assert chain.check_child(child) is None
    assert chain.check_child(chain.add_delta(chain.head.parameters - child.parameters))
