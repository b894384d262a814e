"""Honest turns must be accepted and paid, and keep what they have learned."""

import functools
import statistics

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.operator.genesis.handoff_budget import _MIN_CENTIBITS
from mirelay.validation.undo import subtract_delta
from tests.support.known_bugs import expect_failure
from tests.support.validation.honest_turns import NoisyDataset, count_refusals
from tests.validation.growing_chain import PRECONDITIONED_FIELDS, GrowingChain
from tests.validation.offline_chain import ClusterDataset

PAY_SEED_OFFSETS = range(0, 4000, 1000)


@functools.cache
def count_long_turn_refusals(seed_offset):
    return count_refusals(GrowingChain(36, seed_offset).honest_results)


@pytest.mark.slow
@pytest.mark.parametrize(
    "max_share",
    [
        0.04,
        pytest.param(0.01, marks=expect_failure("F1581: about 2% are refused", is_strict=False)),
    ],
)
def test_few_long_turns_are_refused(max_share):
    assert sum(map(count_long_turn_refusals, range(0, 6000, 1000))) <= max_share * 6 * 36


@pytest.mark.slow
def test_few_preconditioned_turns_are_refused_near_a_plateau():
    fields = PRECONDITIONED_FIELDS | {"learning_rate": 1.0}
    for seed_offset in range(0, 8000, 1000):  # One chain passes now and then.
        results = GrowingChain(80, seed_offset, dataset_type=NoisyDataset, **fields).honest_results
        assert count_refusals(results) <= 0.03 * len(results)


@functools.cache
def measure_paid_shares(seed_offset):
    """Return the paid share of 48 turns of each kind on one chain."""
    chain, shares = GrowingChain(20, seed_offset, **PRECONDITIONED_FIELDS), {}
    for kind, options in (("minimum-size", {"size": 100}), ("one-class", {"concentration": 0})):
        children = (chain.train_honest_child(**options) for _ in range(48))
        shares[kind] = statistics.mean(
            chain.submit_child(item, is_probe=True).credits > 0 for item in children
        )
    return shares


@pytest.mark.slow
@pytest.mark.parametrize(("kind", "min_share"), [("minimum-size", 0.35), ("one-class", 0.05)])
def test_small_and_skewed_turns_keep_their_paid_share(kind, min_share):
    """F71: the bounds of the open bug. Rounding changes each chain, so they apply to the mean."""
    shares = [measure_paid_shares(item)[kind] for item in PAY_SEED_OFFSETS]
    assert statistics.mean(shares) >= min_share


@expect_failure("F71: the slope of so small a turn is within the score's noise")
def test_most_turns_of_the_minimum_size_are_paid():
    assert all(measure_paid_shares(item)["minimum-size"] >= 0.85 for item in PAY_SEED_OFFSETS)


@expect_failure("F71: a turn on one class hardly lowers the loss of all classes")
def test_most_collections_of_one_class_are_paid():
    assert all(measure_paid_shares(item)["one-class"] > 0.5 for item in PAY_SEED_OFFSETS)


@expect_failure("F1812: a reference turn has one update, whatever the size of a turn")
def test_typical_preconditioned_turn_is_not_scaled_down_to_the_cap():
    chain = GrowingChain(12, **PRECONDITIONED_FIELDS)
    limits = chain.limits
    median = statistics.median(result.norm_ratio for result in chain.honest_results)
    assert median < 0.85 * limits.max_norm / limits.reference_norm


@expect_failure("F1812: later turns have adapted to the delta that an undo subtracts")
def test_whole_undo_of_one_turn_costs_at_most_five_points():
    chain, batch = GrowingChain(12), ClusterDataset(4, 4096).load_batch(np.arange(4096))
    head = chain.versions[-1]
    accuracies = [
        chain.compute_accuracy(subtract_delta(head, parent, child, 1), batch)
        for parent, child in zip(chain.versions, chain.versions[1:], strict=False)
    ]
    assert min(accuracies) >= chain.compute_accuracy(head, batch) - 0.05


@expect_failure("F1493: the default upload of a large model has too few bits")
def test_smallest_default_upload_costs_at_most_one_point():
    def compute_accuracy(centibits):
        chain = GrowingChain(0, **PRECONDITIONED_FIELDS)
        chain.parameters = replace(chain.parameters, centibits_per_parameter=centibits)
        for _ in range(12):
            chain.run_honest_turn()
        batch = ClusterDataset(4, 4096).load_batch(np.arange(4096))
        return chain.compute_accuracy(chain.compute_export(), batch)

    assert compute_accuracy(_MIN_CENTIBITS) >= compute_accuracy(225) - 0.01
