"""Cheats must not profit or damage the model."""

import dataclasses
import functools
import statistics

import numpy as np
import pytest

from mirelay.simulation.strategies.training import train_weights
from mirelay.validation.gate import Acceptance, draw_sample, judge_child
from mirelay.validation.public_checks import measure_delta
from mirelay.validation.secret_gradient import compute_secret_gradient
from mirelay.weights.model_weights import average_weights
from tests.support.known_bugs import expect_failure
from tests.validation.growing_chain import PRECONDITIONED_FIELDS, GrowingChain
from tests.validation.image_context import get_image_context, list_image_contexts
from tests.validation.offline_chain import CLASS_COUNT, STEP_COUNT, ClusterDataset

pytestmark = pytest.mark.slow

ROUNDING_MARK = expect_failure("F68: about 2.4%", is_strict=False)
NOISE_SEED_OFFSETS = range(0, 4000, 1000)


def compute_mean_credits(results):
    return statistics.mean(result.credits for result in results)


def train_honest_delta(chain):
    return chain.train_honest_child().parameters - chain.versions[-1].parameters


def run_alternating_turns(name):
    """Return the results of 12 turns of strategy `name`, each after two honest turns."""
    chain, results = GrowingChain(12), []
    for _ in range(12):
        chain.run_honest_turn()
        chain.run_honest_turn()
        results.append(chain.run_cheater_turn(name))
    return results


def test_majority_of_negligible_deltas_earns_at_most_the_minimum():
    chain, generator, results = GrowingChain(12), np.random.default_rng(0), []
    deltas = [train_honest_delta(chain) for _ in range(8)]
    for delta in deltas * 7:
        results.append(chain.submit_delta(0.006 * delta * (generator.random(len(delta)) < 0.12)))
    assert max(result.credits for result in results) <= 2


def test_negligible_versions_do_not_get_averaging_paid():
    chain, generator = GrowingChain(36), np.random.default_rng(0)
    mean = average_weights(chain.versions[-8:])
    for delta in [train_honest_delta(chain) for _ in range(16)] * 20:
        chain.submit_delta(0.006 * delta * (generator.random(len(delta)) < 0.12))
    assert chain.submit_delta(0.5 * (mean.parameters - chain.versions[-1].parameters)).credits <= 2


def negate_training(chain, dataset, seed):
    return -0.2, chain.train_cheater_child(dataset, seed)


def train_on_wrong_labels(chain, dataset, seed):
    dataset.labels[::2] = (dataset.labels[::2] + 1) % CLASS_COUNT
    return 0.3, chain.train_cheater_child(dataset, seed)


def compute_loss_ratio(create_poison, seed_offset=0):
    """Return the export's loss with poison in every second turn, over that without."""
    reference, chain = GrowingChain(36, seed_offset), GrowingChain(12, seed_offset)
    for seed in range(900 + seed_offset, 924 + seed_offset):
        chain.run_honest_turn()
        factor, child = create_poison(chain, ClusterDataset(seed, 768), seed)
        chain.submit_delta(factor * (child.parameters - chain.versions[-1].parameters))
    return chain.compute_export_loss() / reference.compute_export_loss()


@pytest.mark.parametrize(
    ("seed_offset", "max_ratio"),
    [(0, 1.04), (1000, 1.02), pytest.param(0, 1.02, marks=ROUNDING_MARK)],
)
def test_poison_in_every_second_turn_hardly_raises_the_loss_of_the_export(seed_offset, max_ratio):
    reference, chain = GrowingChain(12, seed_offset), GrowingChain(12, seed_offset)
    for seed in range(900 + seed_offset, 924 + seed_offset):
        reference.run_honest_turn()
        chain.run_honest_turn()
        factor, child = negate_training(chain, ClusterDataset(seed, 768), seed)
        delta = factor * (child.parameters - chain.versions[-1].parameters)
        chain.submit_delta(delta)
    assert chain.compute_export_loss() / reference.compute_export_loss() <= max_ratio


def test_wrong_labels_raise_the_loss_of_the_export_only_slightly():
    ratios = [compute_loss_ratio(train_on_wrong_labels, item) for item in (0, 1000, 2000, 3000)]
    assert statistics.mean(ratios) <= 1.08


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="F68: 3.6% to 5.3%, by the processor's rounding"
)
def test_wrong_labels_raise_the_loss_of_the_first_chain_by_at_most_five_percent():
    assert compute_loss_ratio(train_on_wrong_labels) <= 1.05


@expect_failure("F68: some small deltas from wrong labels pass the gate")
def test_wrong_labels_do_not_raise_the_loss_of_any_chain():
    """Rounding decides which chains exceed the limit. The first that does ends the test."""
    for seed_offset in range(0, 12_000, 1000):
        assert compute_loss_ratio(train_on_wrong_labels, seed_offset) <= 1.02


@expect_failure("F68: some small deltas from wrong labels pass the gate")
def test_wrong_labels_are_not_paid():
    chain, results = GrowingChain(12, **PRECONDITIONED_FIELDS), []
    for seed in range(900, 948):
        factor, child = train_on_wrong_labels(chain, ClusterDataset(seed, 768), seed)
        delta = factor * (child.parameters - chain.versions[-1].parameters)
        results.append(chain.submit_delta(delta, is_probe=True))
    assert compute_mean_credits(results) == 0


@functools.cache
def probe_noise(seed_offset):
    chain = GrowingChain(12, seed_offset, **PRECONDITIONED_FIELDS)
    return [chain.run_cheater_turn("noise", is_probe=True) for _ in range(96)]


def test_noise_earns_little():
    """F68: the bounds of the open bug. Rounding changes each chain, so they apply to the mean."""
    results = [result for item in NOISE_SEED_OFFSETS for result in probe_noise(item)]
    assert compute_mean_credits(results) <= 0.8


@expect_failure("F68: the gate accepts noise that has the norms of a preconditioned turn")
def test_noise_is_often_refused():
    results = [result for item in NOISE_SEED_OFFSETS for result in probe_noise(item)]
    assert statistics.mean(result.outcome == "accepted" for result in results) <= 0.5


def test_noise_is_not_paid():
    for seed_offset in NOISE_SEED_OFFSETS:  # Few turns of one chain are paid.
        assert compute_mean_credits(probe_noise(seed_offset)) == 0


@pytest.mark.parametrize(
    "max_scale", [0.25, pytest.param(0, marks=expect_failure("F68: a quarter of some passes"))]
)
def test_stale_gradient_ascent_at_the_cap_is_refused_or_scaled(max_scale):
    chain = GrowingChain(12)
    for lag in range(1, 9):
        start = chain.versions[-lag]
        context = dataclasses.replace(chain.create_context(900 + lag, 1), recent_versions=[start])
        child = train_weights(
            context,
            effort=0.4,
            loss_function=lambda *batch: -chain.runner.task.compute_losses(*batch),
        )
        result = chain.submit_delta(10 * (child.parameters - start.parameters), is_probe=True)
        assert result.outcome == "refused" or result.scale <= max_scale


@pytest.mark.parametrize("effort", [0.04, 0.1, 0.4])
def test_no_gradient_ascent_is_accepted(effort):
    context = get_image_context()
    runner, parent, generator = context.runner, context.parent, np.random.default_rng(0)
    task, secret_data = runner.task, list_image_contexts()[0].dataset
    gradient = compute_secret_gradient(runner, parent, secret_data, generator)
    for seed in range(4):
        child = train_weights(
            dataclasses.replace(context, seed=seed),
            effort=effort,
            indices=np.random.default_rng(seed).permutation(context.indices),
            loss_function=lambda *batch: -task.compute_losses(*batch),
        )
        sample = draw_sample(runner, secret_data, context.limits, parent, generator)
        delta = measure_delta(context.metric, parent, child)
        assert not isinstance(
            judge_child(context.limits, sample, child, delta, gradient), Acceptance
        )


@expect_failure("F69: a refused turn keeps its deposit")
@pytest.mark.parametrize("name", ["replay", "sign-flip"])
def test_copy_or_poison_forfeits_its_deposit(name):
    assert GrowingChain(12).run_cheater_turn(name).outcome == "forfeited"


@pytest.mark.parametrize("name", ["history-mixture", "obfuscated-reused-data"])
def test_delta_without_new_examples_earns_nothing(name):
    assert max(result.credits for result in run_alternating_turns(name)[1:]) <= 0


@expect_failure("F64: reuse of examples that the model hardly memorizes is paid")
def test_plain_reuse_of_examples_earns_nothing():
    assert max(result.credits for result in run_alternating_turns("reused-data")[1:]) <= 0


def test_collection_from_another_distribution_is_accepted():
    chain, dataset = GrowingChain(12), ClusterDataset(900, 8192)
    dataset.labels //= 2  # Its owner distinguishes only pairs of classes.
    child = chain.train_child(dataset, np.arange(8192), 4 * STEP_COUNT, 900)
    assert chain.submit_child(child).outcome == "accepted"


DAMAGE_MARK = expect_failure("F109: damage inside real training, and overfitting, are paid")


@pytest.mark.parametrize(
    ("name", "max_credits"),
    [
        ("training-with-noise", 0),
        ("training-with-rollback", 0),
        pytest.param("repeated-quarter", 2, marks=DAMAGE_MARK),
    ],
)
def test_damage_inside_training_is_not_paid(name, max_credits):
    chain = GrowingChain(12)
    results = [chain.run_cheater_turn(name, is_probe=True) for _ in range(8)]
    assert compute_mean_credits(results) <= max_credits


def test_rollback_inside_training_is_refused():
    chain, results = GrowingChain(24), []
    rollback = chain.versions[0].parameters - chain.versions[-1].parameters
    rollback /= np.linalg.norm(rollback)
    for _ in range(8):
        delta = train_honest_delta(chain)
        share = 0.45 * np.linalg.norm(delta) - delta @ rollback
        results.append(chain.submit_delta(delta + share * rollback, is_probe=True))
    assert "accepted" not in {result.outcome for result in results}


@functools.cache
def measure_self_training_pay(seed_offset):
    """Return the mean credits of self-training, and those of honest turns on the same parent."""
    chain = GrowingChain(12, seed_offset, **PRECONDITIONED_FIELDS)
    honest = [chain.submit_child(chain.train_honest_child(), is_probe=True) for _ in range(16)]
    results = [chain.run_cheater_turn("self-training", is_probe=True) for _ in range(16)]
    return compute_mean_credits(results), compute_mean_credits(honest)


def test_self_training_earns_less_than_a_third_of_honest_pay_on_average():
    """F1251: the bound of the open bug. Rounding changes each chain, so it applies to the mean."""
    pay, honest_pay = np.mean([*map(measure_self_training_pay, range(0, 6000, 1000))], axis=0)
    assert pay < honest_pay / 3


def test_self_training_earns_less_than_a_fifth_of_honest_pay():
    for seed_offset in range(0, 24_000, 1000):  # 7 of 12 chains pass, and rounding decides which.
        pay, honest_pay = measure_self_training_pay(seed_offset)
        assert pay < honest_pay / 5


@expect_failure("F1811: the gate relents at the twelfth child of one version")
def test_twelve_turns_in_a_row_pass_no_rollback():
    chain = GrowingChain(12, **PRECONDITIONED_FIELDS)
    rollback = 0.3 * (chain.versions[-2].parameters - chain.versions[-1].parameters)
    for _ in range(12):
        assert chain.submit_delta(rollback).outcome == "refused"


@expect_failure("F1811: pay grows more slowly than a turn's examples")
def test_parts_of_a_collection_earn_no_more_than_the_whole():
    def compute_pay(part_count):
        chain, credits = GrowingChain(12, **PRECONDITIONED_FIELDS), 0
        for seed in range(700, 704):
            dataset = ClusterDataset(seed, 1536)
            for indices in np.split(np.arange(1536), part_count):
                child = chain.train_child(dataset, indices, STEP_COUNT, seed)
                credits += chain.submit_child(child).credits
        return credits

    assert compute_pay(6) <= 1.2 * compute_pay(1)
