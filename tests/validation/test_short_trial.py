"""F1761: steering's trial turn has one epoch, so a small secret dataset shortens it."""

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.tasks.data.subsets import create_subset
from mirelay.tasks.metric.measurement import measure_metric
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.tasks.training.recipe_fitting import fit_recipe
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.rate_stability import is_rate_unstable
from tests.tasks.example_tasks import create_dataset

DIVERGING_RATE = 3.8


@pytest.fixture(scope="module")
def run_trial(tmp_path_factory):
    runner = ModelRunner(load_task("synthetic-images", TINY_TASK_OPTIONS))
    dataset = create_dataset(runner.task, tmp_path_factory.mktemp("data"), 1, 20_000)
    sample, head = np.arange(1024), runner.create_initial_weights(0)
    fields = {"optimizer": "whitened-muon", "learning_rate": 1.0, "uses_strong_augmentation": True}
    recipe = fit_recipe(runner, create_subset(dataset, np.arange(4096)), fields, seed=0)
    metric = measure_metric(runner, head, dataset, sample)
    for version in range(8):
        indices = sample + 1024 * (4 + version)
        head = train_recipe_turn(runner, recipe, [head], version, dataset, indices, metric=metric)
    metric = measure_metric(runner, head, dataset, sample)

    def run_trial(example_count, rate=DIVERGING_RATE):
        arguments = runner, replace(recipe, learning_rate=rate), metric, head, 8
        secret_data = create_subset(dataset, np.arange(example_count))
        return [
            is_rate_unstable(*arguments, secret_data, np.random.default_rng(seed), 1000)
            for seed in range(3)
        ]

    return run_trial


@pytest.mark.slow
def test_trial_on_4096_secret_examples_finds_the_divergence(run_trial):
    assert any(run_trial(4096))


def test_trial_on_1024_secret_examples_finds_the_divergence(run_trial):
    assert all(run_trial(1024))


def test_trial_on_1024_secret_examples_allows_a_stable_rate(run_trial):
    assert not any(run_trial(1024, 1.5))
