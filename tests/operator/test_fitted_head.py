"""Version 0 of a pretrained classifier differs from its checkpoint only in the output layer."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from mirelay.operator.genesis.head import compute_features, fit_head
from mirelay.tasks.task import TrainingRecipe
from mirelay.tasks.training.bias_refit import find_head
from mirelay.tasks.training.runner import ModelRunner


class PointDataset:
    def __init__(self, seed, count):
        self.points = 5 + torch.randn(count, 3, generator=torch.Generator().manual_seed(seed))

    def __len__(self):
        return len(self.points)

    def load_batch(self, indices):
        return {"points": self.points[indices], "labels": self.points[indices].argmax(dim=1)}


class PointTask:
    recipe, class_names, logit_scale = TrainingRecipe(), "xyz", 1

    def create_model(self):
        return nn.Sequential(nn.Linear(3, 16), nn.Linear(16, 3))

    def compute_logits(self, model, batch):
        return self.logit_scale * model(batch["points"])

    def compute_losses(self, model, batch, generator):
        logits = self.compute_logits(model, batch)
        return functional.cross_entropy(logits, batch["labels"], reduction="none")


@pytest.fixture
def runner():
    return ModelRunner(PointTask())


def fit_examples(runner, weights, count, new_head_scale=1.0):
    datasets = PointDataset(count, count), PointDataset(0, 256)
    name = find_head(runner, weights, datasets[0])
    features = (
        compute_features(runner, weights, name, item, np.arange(len(item))) for item in datasets
    )
    return fit_head(weights, name, *features, new_head_scale)


def test_only_the_output_layer_changes(runner):
    fitted = fit_examples(runner, initial := runner.create_initial_weights(0), 512)
    before, after = initial.get_tensors(), fitted.get_tensors()
    assert [name for name in before if (before[name] != after[name]).any()] == [
        "1.weight",
        "1.bias",
    ]
    assert runner.compute_mean_loss(fitted, PointDataset(1, 512)) < 0.1
    scaled = fit_examples(runner, initial, 512, new_head_scale=0.5).get_tensors()
    assert np.allclose(2 * scaled["1.weight"], after["1.weight"])


def test_few_examples_do_not_replace_a_trained_output_layer(runner):
    trained = fit_examples(runner, runner.create_initial_weights(0), 512)
    refitted = fit_examples(runner, trained, 8, new_head_scale=0.5)
    before, after = (
        runner.compute_mean_loss(item, PointDataset(0, 256)) for item in (trained, refitted)
    )
    assert after <= before + 1e-5


def test_layer_whose_output_is_not_the_logits_is_no_head(runner):
    runner.task.logit_scale = 2
    assert find_head(runner, runner.create_initial_weights(0), PointDataset(0, 2)) is None
