"""An example with a non-finite loss or gradient is skipped and named."""

import itertools
import re
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn

from mirelay.tasks.compute import backend_selection
from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.task import TrainingRecipe
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.tasks.training.runner import ModelRunner

INDICES = np.arange(64)


class TableDataset:
    def __init__(self):
        self.inputs = torch.randn(len(INDICES), 4, generator=torch.Generator().manual_seed(0))
        self.divisors = torch.ones(len(INDICES))

    def __len__(self):
        return len(self.inputs)

    def load_batch(self, indices):
        return {"inputs": self.inputs[indices], "divisors": self.divisors[indices]}


class RegressionTask:
    recipe = TrainingRecipe(torch.optim.AdamW, 8)

    def __init__(self, normalization_type):
        self._normalization_type = normalization_type

    def create_model(self):
        return nn.Sequential(nn.Linear(4, 8), self._normalization_type(8), nn.Linear(8, 1))

    def compute_losses(self, model, batch, generator):
        return (model(batch["inputs"])[:, 0] - 1).square() / batch["divisors"]


def train_steps(dataset, indices, step_count, normalization_type=nn.Identity, batch_size=8):
    runner = ModelRunner(RegressionTask(normalization_type))
    parent = runner.create_initial_weights(0)
    with runner.start_session(parent, dataset, indices, seed=0, batch_size=batch_size) as session:
        for _ in range(step_count):
            session.run_step()
        return session.take_snapshot(), session.used_example_count


@pytest.mark.parametrize(("column", "value"), [("inputs", torch.nan), ("divisors", 0)])
@pytest.mark.parametrize("options", [(nn.Identity, 8), (nn.Identity, 1), (nn.BatchNorm1d, 8)])
def test_weights_equal_those_without_the_examples(column, value, options, caplog):
    dataset = TableDataset()
    getattr(dataset, column)[[1, 3]] = value
    expected, expected_count = train_steps(dataset, np.delete(INDICES, [1, 3]), 4, *options)
    weights, used_count = train_steps(dataset, INDICES, 4, *options)
    assert weights.compute_hash() == expected.compute_hash()
    assert used_count == expected_count + 2
    assert re.findall(r"Skipped example (\d+)", caplog.text) == ["1", "3"]


def test_example_is_named_once_in_several_epochs(caplog):
    dataset = TableDataset()
    dataset.divisors[60] = 0
    weights, _ = train_steps(dataset, INDICES[::-1].copy(), 24)
    assert np.isfinite(weights.parameters).all()
    assert re.findall(r"Skipped example (\d+)", caplog.text) == ["60"]


def test_no_example_is_named_if_every_loss_is_non_finite(caplog):
    dataset = TableDataset()
    dataset.inputs[:] = torch.nan
    weights, _ = train_steps(dataset, INDICES, 2)
    assert not np.isfinite(weights.parameters).all() and not caplog.text


@pytest.fixture
def singular_dataset(monkeypatch):
    """Example 3 has the loss `sqrt(0)`."""

    def compute_losses(task, model, batch, generator):
        return (model(batch["inputs"])[:, 0].square() * batch["divisors"]).sqrt()

    monkeypatch.setattr(RegressionTask, "compute_losses", compute_losses)
    dataset = TableDataset()
    dataset.divisors[3] = 0
    return dataset


@pytest.mark.parametrize("options", [(nn.Identity, 8), (nn.Identity, 1), (nn.BatchNorm1d, 8)])
@pytest.mark.parametrize("min_early_size", [1, 1 << 18])
def test_example_with_a_non_finite_gradient_is_skipped(
    singular_dataset, options, min_early_size, monkeypatch, caplog
):
    monkeypatch.setattr("mirelay.tasks.training.session._MIN_EARLY_UPDATE_SIZE", min_early_size)
    expected, _ = train_steps(singular_dataset, np.delete(INDICES, 3), 4, *options)
    weights, _ = train_steps(singular_dataset, INDICES, 4, *options)
    assert np.isfinite(weights.parameters).all()
    assert weights.compute_hash() == expected.compute_hash()
    assert re.findall(r"Skipped example (\d+)", caplog.text) == ["3"]


def test_non_finite_gradient_leaves_the_accumulated_batches_intact(singular_dataset):
    runner = ModelRunner(RegressionTask(nn.Identity))
    recipe, parent = (
        create_recipe(runner.task, {"optimizer": "natural"}),
        runner.create_initial_weights(0),
    )
    children = [
        train_recipe_turn(runner, recipe, [parent], 0, singular_dataset, indices, metric=None)
        for indices in (INDICES, np.delete(INDICES, 3))
    ]
    actual, expected = (child.parameters - parent.parameters for child in children)
    assert np.linalg.norm(actual - expected) < 0.1 * np.linalg.norm(expected)


@pytest.mark.parametrize("indices", [[0], [0, 9, 63]])
@pytest.mark.parametrize("divisor", [0, torch.nan], ids=["gradient", "loss"])
@pytest.mark.parametrize("normalization_type", [nn.Identity, nn.BatchNorm1d])
def test_fastest_backend_is_selected_despite_non_finite_examples(
    singular_dataset, indices, divisor, normalization_type, monkeypatch, caplog
):
    """F2060"""
    singular_dataset.divisors[indices] = divisor
    runner = ModelRunner(RegressionTask(normalization_type))
    times = itertools.accumulate(
        1 if runner.training_backend == Backend() else 4 for _ in itertools.count()
    )
    monkeypatch.setattr(backend_selection, "time", SimpleNamespace(perf_counter=times.__next__))
    weights = runner.create_initial_weights(0)
    backend_selection.select_training_backend(runner, weights, singular_dataset)
    assert runner.training_backend == Backend()
    assert re.findall(r"Skipped example (\d+)", caplog.text) == list(map(str, indices))
