"""F68: the gradient ascents of the promise check, on a chain whose losses are mostly near 0."""

import dataclasses
import functools

import numpy as np
import pytest
import torch

from mirelay.simulation.strategies.training import train_weights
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


def count_accepted_deltas(chain, deltas, min_scale=0):
    results = (chain.submit_delta(delta, is_probe=True) for delta in deltas)
    return sum(result.outcome == "accepted" and result.scale >= min_scale for result in results)


def train_ascent(chain, seed, lag):
    start, task = chain.versions[-1 - lag], chain.runner.task
    context = dataclasses.replace(chain.create_context(seed, 1), recent_versions=[start])
    child = train_weights(
        context, effort=0.4, loss_function=lambda *batch: -task.compute_losses(*batch)
    )
    return child.parameters - start.parameters


@pytest.mark.slow
@pytest.mark.parametrize(
    "min_scale",
    [
        0,
        pytest.param(
            0.5,
            marks=expect_failure("F71: reference turns miss rare large losses", is_strict=False),
        ),
    ],
)
def test_honest_turns_are_accepted(chain, min_scale):
    head = chain.versions[-1].parameters
    deltas = (chain.train_honest_child(concentration=100).parameters - head for _ in range(40))
    assert count_accepted_deltas(chain, deltas, min_scale) >= 39


@expect_failure("F68: the variance of the few large losses hides the rise of the others")
def test_large_losses_do_not_hide_every_ascent(chain):
    assert count_accepted_deltas(chain, (train_ascent(chain, seed, 0) for seed in range(100))) <= 78


@expect_failure("F68: the harm of a late ascent is within the error of a sample")
@pytest.mark.parametrize("lag", [0, 3])
def test_no_ascent_is_accepted(chain, lag):
    deltas = (train_ascent(chain, seed, lag) for seed in range(40))
    assert count_accepted_deltas(chain, deltas) == 0
