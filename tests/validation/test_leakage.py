"""Public scores and versions must not reveal which examples are secret or private."""

import numpy as np
import pytest
import torch

from mirelay.tasks.metric.measurement import measure_metric
from mirelay.validation.secret_gradient import compute_mean_gradient
from tests.support.known_bugs import expect_failure
from tests.validation.growing_chain import PRECONDITIONED_FIELDS, GrowingChain
from tests.validation.offline_chain import STEP_COUNT, ClusterDataset

pytestmark = pytest.mark.slow


def compute_auc(member_values, other_values):
    return (1 + np.sign(np.subtract.outer(member_values, other_values)).mean()) / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F72: scores leak secret examples")
def test_score_does_not_reveal_whether_examples_are_secret():
    chain = GrowingChain(36)

    def compute_score(dataset, seed):
        indices = np.random.default_rng(seed).permutation(len(dataset))[:256]
        child = chain.train_child(dataset, indices, STEP_COUNT, seed)
        return chain.submit_child(child, is_probe=True).grade.level

    secret_scores = [compute_score(ClusterDataset(2, 1024), seed) for seed in range(24)]
    other_scores = [compute_score(ClusterDataset(seed, 1024), seed) for seed in range(500, 524)]
    assert compute_auc(secret_scores, other_scores) < 0.75


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F111: a delta reveals membership")
def test_versions_do_not_reveal_which_examples_a_turn_used():
    """AdamW is near the limit, at 0.56. The default of pretrained models has 0.78."""
    for fields in ({}, PRECONDITIONED_FIELDS):
        assert compute_membership_auc(GrowingChain(12, **fields)) < 0.55


def compute_membership_auc(chain):
    aucs = []
    for seed in range(500, 516):
        dataset = ClusterDataset(seed, 256)
        child = chain.train_child(dataset, np.arange(128), STEP_COUNT, seed)
        before, after = (
            chain.runner.compute_losses(weights, dataset, np.arange(256))
            for weights in (chain.versions[-1], child)
        )
        aucs.append(compute_auc(*np.split(before - after, 2)))
    return np.mean(aucs)


@expect_failure("F1748: the metric is a covariance of the secret examples' gradients")
def test_metric_does_not_reveal_whether_an_example_is_secret():
    """The attacker compares a gradient's dual norms in the public metric and in one of its own."""
    chain, indices = GrowingChain(0), np.arange(1024)
    runner, [weights] = chain.runner, chain.versions
    metrics = measure_metric(runner, weights, ClusterDataset(5, 1024), indices), chain.metric
    spans = [weights.manifest.parameter_slices[name] for name in ("0.weight", "2.weight")]

    def compute_log_ratio(dataset, index):
        arguments = dataset, np.array([index]), runner.task.compute_losses
        gradient = torch.from_numpy(compute_mean_gradient(runner, weights, *arguments))
        own, public = (gradient * item.multiply_vector(gradient, -1) for item in metrics)
        return sum(float((own[span].sum() / public[span].sum()).log()) for span in spans)

    secret_ratios, other_ratios = (
        [compute_log_ratio(dataset, index) for index in range(512)]
        for dataset in (ClusterDataset(2, 1024), ClusterDataset(6, 1024))
    )
    assert compute_auc(secret_ratios, other_ratios) < 0.55
