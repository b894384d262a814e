"""The rate that `init` and `set-recipe` derive from trial turns."""

import math

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from mirelay.validation import rate_trials
from mirelay.validation.rate_trials import MAX_RATE, USUAL_RATE, find_learning_rate
from tests.support.validation.small_chain import Chain


def find_rate(chain):
    arguments = chain.runner, chain.recipe, chain.metric, chain.versions[-1], chain.dataset
    return find_learning_rate(*arguments, np.random.default_rng(0))


def measure_loss_ratio(chain, rate):
    children = [chain.train_child(replace(chain.recipe, learning_rate=rate)) for _ in range(8)]
    head_loss, *losses = (
        chain.runner.compute_mean_loss(item, chain.dataset)
        for item in (chain.versions[-1], *children)
    )
    return np.mean(losses) / head_loss


@pytest.mark.parametrize("optimizer", ["natural", "whitened-muon"])
def test_harmful_rate_is_lowered_until_a_turn_hardly_raises_the_loss(optimizer):
    chain = Chain(0.3, optimizer)
    rate = find_rate(chain)
    assert measure_loss_ratio(chain, USUAL_RATE) > 1.1
    assert measure_loss_ratio(chain, rate) < 1.04 < measure_loss_ratio(chain, 3 * rate)


def test_rate_of_the_recipe_has_no_effect():
    chain = Chain(0.3)
    expected = find_rate(chain)
    chain.recipe = replace(chain.recipe, learning_rate=16.0)
    assert find_rate(chain) == expected


@pytest.mark.parametrize(
    ("change", "max_stable_rate", "expected"),
    [
        pytest.param(0.1, math.inf, USUAL_RATE, id="large"),
        pytest.param(0.015, math.inf, 2, id="small"),
        pytest.param(1e-4, math.inf, MAX_RATE, id="tiny"),
        pytest.param(1e-4, 2, 1.5, id="unstable"),
        pytest.param(-1e-4, math.inf, USUAL_RATE, id="useless"),
    ],
)
def test_tiny_useful_updates_raise_the_rate_while_long_turns_are_stable(
    monkeypatch, change, max_stable_rate, expected
):
    chain = Chain(0.3, turn_count=0)

    def scale_weights(runner, recipe, versions, *_, metric):
        (child := versions[-1].copy()).parameters[:] *= (
            1 + change * recipe.learning_rate / USUAL_RATE
        )
        return child

    monkeypatch.setattr(rate_trials, "train_recipe_turn", scale_weights)
    monkeypatch.setattr(
        rate_trials,
        "is_rate_unstable",
        lambda _, recipe, *__: recipe.learning_rate > max_stable_rate,
    )
    assert find_rate(chain) == expected


@pytest.mark.parametrize("value", [math.inf, math.nan])
def test_example_with_a_non_finite_loss_does_not_move_the_rate(monkeypatch, value):
    chain = Chain(0.3)
    expected, compute_losses = find_rate(chain), chain.runner.task.compute_losses
    damaged = chain.dataset.load_batch(np.random.default_rng(0).permutation(8000)[[128]])

    def compute_damaged_losses(model, batch, generator):
        key = next(name for name, item in batch.items() if item.ndim == 2)
        is_damaged = (batch[key] == damaged[key]).all(dim=1)
        return compute_losses(model, batch, generator) * torch.where(is_damaged, value, 1)

    monkeypatch.setattr(chain.runner.task, "compute_losses", compute_damaged_losses)
    assert find_rate(chain) == pytest.approx(expected, rel=0.1)
