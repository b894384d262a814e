"""The steering rule, alone and in a chain."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.protocol.steering import STEERING_INTERVAL
from mirelay.tasks.metric.measurement import measure_metric
from mirelay.tasks.registry import load_task
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.rate_steering import (
    compute_rate_multiplier,
    find_initial_rate,
    fit_parabola,
    steer_recipe,
)
from tests.tasks.test_recipe import ClusterDataset


class Chain:
    def __init__(self, rate, optimizer="whitened-muon"):
        self.runner = ModelRunner(load_task("tests.tasks.test_recipe:PlainTask", {}))
        fields = {"optimizer": optimizer, "learning_rate": rate, "batch_size": 128}
        self.recipe, self.dataset = create_recipe(self.runner.task, fields), ClusterDataset(8000)
        self.versions = [self.runner.create_initial_weights(0)]
        self.metric = measure_metric(self.runner, self.versions[0], self.dataset, np.arange(256))
        self.generator, self.rate_factor = np.random.default_rng(0), 1.0

    def run_interval(self):
        """Return the steered rate."""
        recipe = replace(self.recipe, learning_rate=self.rate_factor * self.recipe.learning_rate)
        for _ in range(STEERING_INTERVAL):
            indices = self.generator.choice(len(self.dataset), 128, replace=False)
            arguments = self.runner, recipe, self.versions[-1:], 0, self.dataset, indices
            self.versions.append(train_recipe_turn(*arguments, metric=self.metric))
        self.rate_factor, metric = steer_recipe(
            self.runner,
            self.recipe,
            self.dataset,
            self.versions,
            version=len(self.versions) - 1,
            previous_version=len(self.versions) - 1 - STEERING_INTERVAL,
            rate_factor=self.rate_factor,
            has_metric=True,
            generator=self.generator,
        )
        self.metric = metric or self.metric
        return self.rate_factor * self.recipe.learning_rate

    def find_initial_rate(self):
        return find_initial_rate(
            self.runner, self.recipe, self.versions[0], self.metric, self.dataset, self.generator
        )


@pytest.mark.parametrize(
    ("losses", "expected"),
    [
        pytest.param((3, 2, 1), 2, id="linear-progress"),
        pytest.param((1, 0.99, 1), 1, id="plateau"),
        pytest.param((0, 0, 0), 1, id="zero-loss"),
        pytest.param((1, 1, 1), 1, id="unchanged-loss"),
        pytest.param((2, 1, 2), 0.5, id="noisy-plateau"),
        pytest.param((1, 1.01, 1.03), 0.5, id="steady-harm"),
        pytest.param((1, 4, 4.5), 0.5, id="saturated"),
        pytest.param((1, 1, math.inf), 0.5, id="overflow"),
        pytest.param((1, math.nan, math.nan), 0.5, id="nan"),
    ],
)
def test_multiplier(losses, expected):
    assert compute_rate_multiplier(fit_parabola(*losses)) == expected


def test_starts_that_differ_16_times_converge_and_do_not_decay_on_a_plateau():
    low, high = (
        np.median([chain.run_interval() for _ in range(24)][-10:])
        for chain in (Chain(0.05), Chain(0.8))
    )
    assert 0.15 < low < 0.6
    assert 0.15 < high < 0.6


def test_trial_turns_correct_a_high_rate_and_at_most_double_a_low_one():
    assert Chain(0.001).find_initial_rate() <= 0.002
    assert Chain(16).find_initial_rate() < 0.5


def test_adamw_keeps_its_rate_and_gets_a_metric_only_when_due():
    chain, metrics = Chain(0.001, "adamw"), []
    for _ in range(3):
        metrics.append(chain.metric)
        assert chain.run_interval() == 0.001
    assert len(set(metrics)) == 3
    assert chain.metric is metrics[-1]
