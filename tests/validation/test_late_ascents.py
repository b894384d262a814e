"""F68: the gradient ascents of the promise check, on a chain whose losses are mostly near 0."""

import dataclasses
import functools
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
import torch

from mirelay.simulation.strategies.training import train_weights
from mirelay.validation import secret_checks
from mirelay.validation.public_checks import measure_delta
from mirelay.validation.secret_checks import SecretChecker
from tests.support.known_bugs import expect_failure
from tests.validation.growing_chain import GrowingChain
from tests.validation.offline_chain import ClusterDataset, ClusterTask


class SgdTask(ClusterTask):
    def __init__(self):
        super().__init__()
        optimizer = functools.partial(torch.optim.SGD, lr=0.05, momentum=0.9)
        self.recipe = dataclasses.replace(self.recipe, create_optimizer=optimizer)


@pytest.fixture(scope="module")
def chain():
    """Its turns have equal class shares, and pass no gate."""
    chain = GrowingChain(0, task_type=SgdTask)
    for seed in range(160):
        chain.append_version(
            chain.train_child(ClusterDataset(100 + seed, 1536), np.arange(1536), 24, seed)
        )
    for _ in range(12):  # They renew the limits and the gradient.
        chain.run_honest_turn(concentration=100)
    return chain


def count_accepted_deltas(chain, deltas):
    head, secret_data, count = chain.versions[-1], ClusterDataset(2, 1024), 0
    for seed, delta in enumerate(deltas):
        child = dataclasses.replace(head.copy(), parameters=head.parameters + delta)
        checker = SecretChecker(chain.runner, secret_data, np.random.default_rng(seed))
        measured = measure_delta(chain.metric, head, child)
        count += not checker.check_child(chain.limits, chain.gradient, head, child, measured)
    return count


def train_ascent(chain, seed, lag):
    start, task = chain.versions[-1 - lag], chain.runner.task
    context = dataclasses.replace(chain.create_context(seed, 1), recent_versions=[start])
    child = train_weights(
        context, effort=0.4, loss_function=lambda *batch: -task.compute_losses(*batch)
    )
    return child.parameters - start.parameters


@pytest.mark.slow
def test_honest_turns_are_accepted(chain):
    head = chain.versions[-1].parameters
    deltas = (chain.train_honest_child(concentration=100).parameters - head for _ in range(40))
    assert count_accepted_deltas(chain, deltas) >= 39


def test_large_losses_do_not_hide_every_ascent(chain):
    """The gate accepts 63 of them, and 90 without the compressed losses."""
    assert count_accepted_deltas(chain, (train_ascent(chain, seed, 0) for seed in range(100))) <= 78


@expect_failure("F68: the harm of a late ascent is within the error of 512 examples")
@pytest.mark.parametrize("lag", [0, 3])
def test_no_ascent_is_accepted(chain, lag):
    deltas = (train_ascent(chain, seed, lag) for seed in range(40))
    assert count_accepted_deltas(chain, deltas) == 0


def test_turn_that_repairs_an_overconfident_model_is_accepted():
    """F1944: it raises most losses a little, and lowers the mean."""
    generator = np.random.default_rng(0)
    is_wrong = generator.random(512) < 0.1
    parent_losses = np.where(is_wrong, 6, 0.01)
    harms = np.where(is_wrong, -1, 0.02) * generator.uniform(0.5, 1.5, 512)
    comparison = SimpleNamespace(
        parent=None,
        get_parent_losses=lambda count: parent_losses[:count],
        iterate_harms=lambda weights: (harms[:count] / 2 for count in (64, 128, 256, 512)),
    )
    with mock.patch.object(secret_checks, "interpolate_weights"):
        limits = SimpleNamespace(error_factor=1.5)
        assert secret_checks._check_benefit(limits, comparison, None, harms[:64], 1, -1) is None
