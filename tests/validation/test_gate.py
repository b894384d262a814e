"""Acceptance, rejection, refusal and the tests of a challenge."""

import copy

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.validation.calibration import HarmLimits, Interval
from mirelay.validation.comparison import Comparison, compute_standard_error, remove_scale_effect
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.gate import check_comparisons, check_submission, confirm_harm, recheck_harm
from mirelay.validation.harm import compute_t_quantile, find_harm
from mirelay.validation.output_cache import OutputCache
from mirelay.validation.self_check import run_self_check, shrink_delta
from mirelay.validation.weight_checks import compute_delta_norm
from mirelay.weights.model_weights import average_weights
from mirelay.weights.segment import encode_turn
from tests.validation.offline_chain import (
    BITS_PER_PARAMETER,
    CLASS_COUNT,
    ClusterDataset,
    get_chain,
    hash_weights,
)


def test_skewed_and_uneven_turns_are_accepted(any_chain):
    assert any_chain.findings == [None] * 12
    for step_count in (2, any_chain.calibration.max_step_count):
        child = any_chain.train_child(step_count=step_count)
        assert run_self_check(any_chain.calibration, any_chain.head, child) is None
        assert any_chain.check_child(child) is None


def test_converged_model_still_accepts_honest_turns(chain):
    late = copy.copy(chain)
    late.versions, late.cache = (
        [chain.train_child(3, 1000, concentration=100)],
        chain.create_cache(),
    )
    findings = []
    for seed in range(50):
        child = late.train_child(seed + 200, step_count=8)
        findings.append(late.check_child(child))
        late.versions.append(child)
    assert findings.count(None) >= 49


def test_standard_error_covers_a_regression_that_one_example_dominates():
    slopes, scale_slopes = np.random.default_rng(0).normal([[0], [1]], 0.01, (2, 128))
    slopes[0], scale_slopes[0] = -50, -50
    results = remove_scale_effect(slopes, scale_slopes)
    assert results.mean() == pytest.approx(-1, abs=0.05)
    assert compute_standard_error(results) > 0.5


def test_single_class_collection_does_not_forfeit(chain):
    for seed in range(3, 7):
        child = chain.train_child(seed, chain.calibration.max_step_count, concentration=0)
        assert run_self_check(chain.calibration, chain.head, child) is None
        assert chain.check_child(child, confirm_harm) is None


@pytest.mark.parametrize(
    ("name", "modify", "expected_code"),
    [
        ("0.bias", lambda tensor: tensor + 1, ReasonCode.INVALID_STRUCTURE),
        ("1.running_var", np.negative, ReasonCode.INVALID_STRUCTURE),
        ("8.bias", lambda tensor: tensor * np.nan, ReasonCode.NON_FINITE),
        ("8.bias", lambda tensor: tensor + 0.3, ReasonCode.NORM_TOO_LARGE),
        ("8.weight", lambda tensor: np.vstack([0 * tensor[0], tensor[1:]]), ReasonCode.LAYER_SCALE),
        ("1.running_mean", lambda tensor: tensor - 1e4, ReasonCode.BUFFER_CHANGE),
        ("1.num_batches_tracked", lambda tensor: 2**63 - 1, ReasonCode.BUFFER_CHANGE),
    ],
)
def test_self_check_predicts_each_rejection(name, modify, expected_code):
    chain = get_chain("autoencoder")
    child = chain.add_delta(1e-3)
    child.frozen = {key: tensor.copy() for key, tensor in child.frozen.items()}
    tensor = child.get_tensors()[name]
    tensor[...] = modify(tensor)
    finding = chain.check_child(child)
    assert (finding.reason_code, finding.tensor_name, finding.is_exact) == (
        expected_code,
        name,
        True,
    )
    assert run_self_check(chain.calibration, chain.head, child) == finding


def test_unchanged_model_is_rejected_and_cannot_be_shrunk(chain):
    assert chain.check_child(chain.head).reason_code is ReasonCode.NORM_TOO_SMALL
    assert shrink_delta(chain.calibration, chain.head, chain.head) is None


def test_shrunken_delta_passes_after_encoding(chain):
    delta = chain.train_child().parameters - chain.head.parameters
    norm = 1.2 * chain.calibration.norm_range.high
    child = chain.add_delta(delta * norm / np.linalg.norm(delta))
    assert chain.check_child(child).reason_code is ReasonCode.NORM_TOO_LARGE
    weights, factor = shrink_delta(chain.calibration, chain.head, child)
    assert compute_delta_norm(chain.head, weights) == pytest.approx(factor * norm, rel=1e-3)
    _, decoded = encode_turn(chain.head, "0" * 64, 1, weights, BITS_PER_PARAMETER)
    assert run_self_check(chain.calibration, chain.head, decoded) is None


def test_gate_tolerates_rounding_that_the_self_check_does_not(chain):
    child = chain.train_child()
    norm_range = Interval(0, 0.999 * compute_delta_norm(chain.head, child))
    calibration = replace(chain.calibration, norm_range=norm_range)
    assert run_self_check(calibration, chain.head, child) is not None
    versions = hash_weights(chain.head), hash_weights(child)
    assert check_submission(chain.cache, calibration, *versions) is None


def test_copies_of_public_history_are_refused(chain):
    replays = [chain.compute_delta(-2, -1), chain.compute_delta(0, 1)]
    momentum, rollback = chain.compute_delta(-9, -1) / 4, chain.compute_delta(-1, 0) / 4
    children = [
        *map(chain.add_delta, [*replays, momentum, rollback]),
        average_weights(chain.versions[-8:]),
    ]
    for child in children:
        finding = chain.check_child(child)
        assert (finding.reason_code, finding.is_exact) == (ReasonCode.COPIED_DELTA, False)


@pytest.mark.parametrize("scale", [0.01, 1])
def test_most_noise_is_refused(any_chain, scale):
    chain = any_chain
    delta = chain.compute_delta(-4, -3)
    noises = np.random.default_rng(0).normal(0, scale * delta.std(), (20, len(delta)))
    findings = [chain.check_child(chain.add_delta(noise)) for noise in noises]
    assert [item and item.reason_code for item in findings].count(ReasonCode.NO_BENEFIT) >= 14


def test_rollback_inside_training_is_refused(chain):
    long_chain = copy.copy(chain)
    long_chain.versions, long_chain.cache = chain.versions[:1], chain.create_cache()
    for seed in range(32):
        long_chain.cache.record_version(hash_weights(long_chain.head))
        long_chain.versions.append(long_chain.train_child(seed + 300, step_count=6))
    delta = long_chain.train_child().parameters - long_chain.head.parameters
    rollback = long_chain.compute_delta(-1, 0)
    rollback *= 0.45 * np.linalg.norm(delta) / np.linalg.norm(rollback)
    long_chain.initial_calibration = replace(chain.initial_calibration, max_cosine=0.5)
    assert long_chain.check_child(long_chain.add_delta(delta)) is None
    delta -= rollback * (delta @ rollback) / (rollback @ rollback)
    finding = long_chain.check_child(long_chain.add_delta(delta + rollback))
    assert finding.reason_code is ReasonCode.COPIED_DELTA
    assert finding.limit < finding.value < 0.5


def test_negated_turn_is_refused(any_chain):
    delta = any_chain.head.parameters - any_chain.train_child().parameters
    finding = any_chain.check_child(any_chain.add_delta(delta))
    assert finding.reason_code in (ReasonCode.HARM, ReasonCode.NO_BENEFIT)


def test_poison_is_confirmed_on_examples_that_the_gate_never_reads(chain, monkeypatch):
    dataset, secret_data = ClusterDataset(3, 8192), ClusterDataset(2, 1024)
    dataset.labels = (dataset.labels + 1) % CLASS_COUNT
    child = chain.train_child(3, chain.calibration.max_step_count, dataset, concentration=100)
    load_batch, samples = secret_data.load_batch, []

    def record_indices(indices):
        samples[-1].update(indices)
        return load_batch(indices)

    monkeypatch.setattr(secret_data, "load_batch", record_indices)
    calibration = replace(chain.calibration, forfeit_limits=chain.calibration.refusal_limits)
    versions = hash_weights(chain.head), hash_weights(child)
    for check in (check_submission, recheck_harm, confirm_harm):
        samples.append(set())
        finding = check(OutputCache(chain.runner, secret_data), calibration, *versions)
        assert finding.reason_code is ReasonCode.HARM
    assert [len(sample) for sample in samples] == [256, 512, 512]
    assert samples[2].isdisjoint(samples[0] | samples[1])


@pytest.mark.parametrize(("slope", "expected_unread_count"), [(0.05, 2), (-0.1, 0)])
def test_only_a_negative_insignificant_slope_needs_more_examples(
    chain, slope, expected_unread_count
):
    slopes = slope + np.resize([-1.0, 1.0], 128)
    comparisons = iter([Comparison(-slopes, slopes, 1.0, None)] * 3)
    assert check_comparisons(chain.calibration, 0, comparisons) is None
    assert len(list(comparisons)) == expected_unread_count


@pytest.mark.parametrize(("standard_error_count", "is_refusal_expected"), [(3, False), (5, True)])
def test_harm_near_the_limit_is_accepted(chain, standard_error_count, is_refusal_expected):
    signs = np.resize([-1.0, 1.0], 512)
    excess = standard_error_count * compute_standard_error(signs)
    harms = chain.calibration.refusal_limits.overall + excess + signs
    finding = check_comparisons(chain.calibration, 0, [Comparison(harms, signs, 1.0, None)])
    assert bool(finding) is is_refusal_expected


def test_harm_to_one_group_is_found():
    groups = np.arange(512) % 32
    harms = np.random.default_rng(0).normal(6.0 * (groups == 7))
    finding = find_harm(Comparison(harms, harms, 0, groups), HarmLimits(0.5, 2), 1e-4)
    assert (finding.reason_code, finding.group) == (ReasonCode.GROUP_HARM, 7)


def test_error_rate_holds_over_all_groups_together():
    generator, groups = np.random.default_rng(0), np.arange(500) % 100
    samples = [Comparison(harms, harms, 0, groups) for harms in generator.normal(1, 1, (100, 500))]
    assert 3 <= sum(bool(find_harm(item, HarmLimits(1, 1), 0.1)) for item in samples) <= 16


@pytest.mark.parametrize(
    ("tail_probability", "degrees_of_freedom", "expected"),
    [(0.0005, 3, 12.924), (0.025, 10, 2.228), (0.001, 30, 3.385), (0.0005, 120, 3.373)],
)
def test_t_quantile_bounds_the_tabulated_value(tail_probability, degrees_of_freedom, expected):
    assert expected <= compute_t_quantile(tail_probability, degrees_of_freedom) <= 1.2 * expected


def test_published_numbers_are_finite_and_coarse():
    finding = Finding(ReasonCode.HARM, np.inf, 0.123456)
    assert (finding.value, finding.limit) == (1e9, 0.12)


def test_noise_on_a_downhill_delta_is_refused(chain):
    delta = chain.train_child().parameters - chain.head.parameters
    noise = np.random.default_rng(0).normal(size=len(delta))
    noise *= 3 * chain.calibration.typical_norm / np.linalg.norm(noise)
    assert chain.check_child(chain.add_delta(0.1 * delta)) is None
    finding = chain.check_child(chain.add_delta(0.1 * delta + noise))
    assert finding.reason_code is ReasonCode.NO_BENEFIT


def test_long_turn_is_refused_only_with_permuted_hidden_units(chain):
    child = chain.train_child(step_count=chain.calibration.max_step_count)
    assert compute_delta_norm(chain.head, child) > 2 * chain.calibration.typical_norm
    permuted_child = child.copy()
    for name, axis in (("0.weight", 0), ("0.bias", 0), ("2.weight", 1)):
        tensor = permuted_child.get_tensors()[name]
        tensor[...] = np.flip(tensor, axis)
    calibration = replace(
        chain.calibration,
        norm_range=Interval(0, np.inf),
        max_tensor_norms=dict.fromkeys(chain.calibration.max_tensor_norms, np.inf),
        curvature_per_norm=0.0,
    )
    findings = [
        check_submission(chain.create_cache(), calibration, *map(hash_weights, (chain.head, item)))
        for item in (child, permuted_child)
    ]
    assert [item and item.reason_code for item in findings] == [None, ReasonCode.NONLINEAR_DELTA]


@pytest.mark.parametrize(("norm_ratio", "is_refusal_expected"), [(1.1, True), (0.9, False)])
def test_only_a_small_delta_may_have_a_negative_slope(chain, norm_ratio, is_refusal_expected):
    calibration = chain.calibration
    harms = calibration.refusal_limits.overall * np.resize([0.6, 1.0], 128)
    comparison = Comparison(harms, -0.1 * harms, 1.0, None)
    finding = check_comparisons(calibration, norm_ratio * calibration.typical_norm, [comparison])
    assert bool(finding) is is_refusal_expected


@pytest.mark.parametrize(("curvature", "is_refusal_expected"), [(0.15, False), (0.02, True)])
def test_noise_threshold_of_a_small_delta_follows_its_squared_norm(
    chain, curvature, is_refusal_expected
):
    calibration = replace(chain.calibration, curvature_per_norm=0.2, typical_norm=3.0)
    slopes = np.resize([-0.2, 0.2], 512)
    finding = check_comparisons(calibration, 1.0, [Comparison(-slopes, slopes, curvature, None)])
    assert bool(finding) is is_refusal_expected


@pytest.mark.parametrize(
    ("harm", "slope", "curvature", "is_free_expected"),
    [
        pytest.param(1.9, 0, 1.0, True, id="harm"),
        pytest.param(2.5, 0, 1.0, False, id="excess-harm"),
        pytest.param(0.5, -0.8, 1.0, True, id="negative-slope"),
        pytest.param(0.5, -1.2, 1.0, False, id="steep-slope"),
        pytest.param(0, -0.2, 0.25, True, id="low-curvature"),
        pytest.param(0, -0.2, 0.15, False, id="noise"),
    ],
)
def test_only_a_finding_near_its_limit_is_free(chain, harm, slope, curvature, is_free_expected):
    calibration = replace(
        chain.calibration, curvature_per_norm=0.2, typical_norm=1.0, refusal_limits=HarmLimits(1, 1)
    )
    noise = np.resize([-0.2, 0.2], 512)
    comparison = Comparison(harm + noise, slope + noise, curvature, None)
    assert check_comparisons(calibration, 1.0, [comparison]).is_near_limit is is_free_expected
