"""Public scores and versions must not reveal which examples are secret or private."""

import numpy as np
import pytest

from tests.validation.growing_chain import GrowingChain
from tests.validation.offline_chain import STEP_COUNT, ClusterDataset


def compute_auc(member_values, other_values):
    return (1 + np.sign(np.subtract.outer(member_values, other_values)).mean()) / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F72: scores leak secret examples")
def test_score_does_not_reveal_whether_examples_are_secret():
    chain = GrowingChain(36)

    def compute_score(dataset, seed):
        indices = np.random.default_rng(seed).permutation(len(dataset))[:256]
        child = chain.train_child(dataset, indices, STEP_COUNT, seed)
        return chain.submit_child(child, is_probe=True).score_micros

    secret_scores = [compute_score(ClusterDataset(2, 1024), seed) for seed in range(24)]
    other_scores = [compute_score(ClusterDataset(seed, 1024), seed) for seed in range(500, 524)]
    assert compute_auc(secret_scores, other_scores) < 0.75


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F111: a delta reveals membership")
def test_versions_do_not_reveal_which_examples_a_turn_used():
    chain, aucs = GrowingChain(12), []
    for seed in range(500, 516):
        dataset = ClusterDataset(seed, 256)
        child = chain.train_child(dataset, np.arange(128), STEP_COUNT, seed)
        before, after = (
            chain.runner.compute_losses(weights, dataset, np.arange(256))
            for weights in (chain.versions[-1], child)
        )
        aucs.append(compute_auc(*np.split(before - after, 2)))
    assert np.mean(aucs) < 0.55
