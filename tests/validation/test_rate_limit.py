"""F1491: the gate's limits followed a harmful fixed rate, and admitted its damage."""

import dataclasses
from collections import deque

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.rate_limit import limit_learning_rate
from tests.support.known_bugs import expect_failure
from tests.tasks.example_tasks import create_dataset
from tests.validation.growing_chain import GrowingChain
from tests.validation.image_context import get_image_context
from tests.validation.offline_chain import ClusterDataset, ClusterTask, get_chain, train_version_0


def limit_rate(runner, recipe, head, is_specified=False, step_count=24):
    secret_data = ClusterDataset(2, 1024)
    return limit_learning_rate(
        runner, recipe, head, 0, secret_data, step_count=step_count, is_specified=is_specified
    )


def test_harmless_rate_is_kept():
    chain = get_chain("classifier")
    assert limit_rate(chain.runner, chain.recipe, chain.head, is_specified=True) == chain.recipe


def test_harmful_rate_of_the_task_is_lowered_until_a_turn_keeps_the_loss():
    chain = get_chain("classifier").copy_chain()
    chain.runner, recipe, *_ = train_version_0(ClusterTask(learning_rate=0.5))
    losses = []
    for item in (recipe, limit_rate(chain.runner, recipe, chain.head)):
        chain.recipe = item
        child = chain.train_child(concentration=100)
        losses.append(chain.runner.compute_mean_loss(child, chain.secret_data))
    assert recipe.learning_rate is None
    assert (
        losses[1] < 1.5 * chain.runner.compute_mean_loss(chain.head, chain.secret_data) < losses[0]
    )


def test_harmful_rate_of_the_operator_is_refused_with_one_that_passes():
    chain = get_chain("classifier")
    recipe = replace(chain.recipe, learning_rate=0.5)
    rate = limit_rate(chain.runner, recipe, chain.head).learning_rate
    with pytest.raises(CalibrationError, match=f"learning_rate=0.5, .* lower it to {rate:g} or"):
        limit_rate(chain.runner, recipe, chain.head, is_specified=True)
    recipe = replace(recipe, learning_rate=rate)
    assert limit_rate(chain.runner, recipe, chain.head, is_specified=True) == recipe


def test_long_warm_up_hides_no_harmful_rate():
    """F2130: the 16 steps of a trial ended at 16% of the rate that a turn reaches."""
    chain = get_chain("classifier")
    recipe = replace(chain.recipe, learning_rate=0.1, warmup_step_count=100)
    rates = [
        limit_rate(chain.runner, item, chain.head, step_count=400).learning_rate
        for item in (recipe, replace(recipe, warmup_step_count=2))
    ]
    assert rates[0] <= 2 * rates[1] < 0.05


def test_warm_up_that_no_turn_completes_keeps_its_rate():
    chain = get_chain("classifier")
    recipe = replace(chain.recipe, learning_rate=0.1, warmup_step_count=1000)
    assert limit_rate(chain.runner, recipe, chain.head, is_specified=True) == recipe


@pytest.mark.slow
@pytest.mark.parametrize(
    "batch_size",
    [128, pytest.param(16, marks=expect_failure("F1491: the trial misses a long turn's harm"))],
)
def test_whole_turn_at_the_limited_rate_raises_the_loss_by_at_most_a_quarter(tmp_path, batch_size):
    """Each turn has 3,072 examples. At `batch_size=16`, most raise the loss by 26% to 40%."""
    context, step_count = get_image_context(), 3072 // batch_size
    runner, head = context.runner, context.parent
    data = create_dataset(runner.task, tmp_path, 100, 65_536)
    secret_data = create_dataset(runner.task, tmp_path, 101, 4096)

    def train_child(recipe, indices, seed):
        return train_recipe_turn(runner, recipe, [head], 0, data, indices, metric=None, seed=seed)

    for head_seed, indices in enumerate(2 * np.split(np.arange(len(data)), 4)):
        head = train_child(context.recipe, indices, head_seed).copy()
        recipe = replace(context.recipe, batch_size=batch_size)
        recipe = limit_learning_rate(
            runner, recipe, head, 0, secret_data, step_count=step_count, is_specified=False
        )
        max_loss = 1.25 * runner.compute_mean_loss(head, secret_data)
        for seed in range(2):
            child = train_child(recipe, np.random.default_rng(seed).choice(len(data), 3072), seed)
            assert runner.compute_mean_loss(child, secret_data) <= max_loss


def list_accepted_losses(learning_rate):
    """Return the loss of each version, after an unchecked change to `learning_rate`."""
    chain = get_chain("classifier").copy_chain()
    chain.recipe = replace(chain.recipe, learning_rate=learning_rate)
    chain.refresh_gate()
    start_index = len(chain.versions) - 1
    chain.submit_children(chain.train_child(500 + seed) for seed in range(24))
    versions = chain.versions[start_index:]
    return [chain.runner.compute_mean_loss(item, chain.secret_data) for item in versions]


def test_gate_refuses_the_turns_of_a_diverging_rate():
    """Repeated failures halve the rate before the gate relents."""
    chain = GrowingChain(12)
    chain.model = dataclasses.replace(chain.model, recipe=replace(chain.recipe, learning_rate=0.2))
    chain._terms = deque([chain._measure_terms(chain._terms[-1])])
    dataset, losses = ClusterDataset(4, 1024), []
    for _ in range(24):
        losses.append(chain.runner.compute_mean_loss(chain.versions[-1], dataset))
        chain.run_honest_turn()
    assert max(losses) < 2 * losses[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F1491: bounded rises add up")
def test_turns_at_a_high_fixed_rate_do_not_raise_the_loss_by_half():
    losses = list_accepted_losses(0.02)
    assert max(losses) < 1.5 * losses[0]
