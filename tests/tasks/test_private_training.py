"""The properties on which the privacy guarantee of a turn rests."""

import math

import numpy as np
import pytest
import torch
from torch import nn

from mirelay.tasks.task import TaskError, TrainingRecipe
from mirelay.tasks.training import private_training
from mirelay.tasks.training.recipe import create_recipe, decode_recipe, encode_recipe
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import ModelRunner

EXAMPLE_COUNT, WIDTH = 100, 64
INPUTS = torch.randn(EXAMPLE_COUNT, WIDTH, generator=torch.Generator().manual_seed(0)) + 1


class RegressionTask:
    recipe = TrainingRecipe()

    def __init__(self, inputs):
        self.inputs = inputs

    def create_model(self):
        return nn.Sequential(nn.BatchNorm1d(WIDTH, affine=False), nn.Linear(WIDTH, 1, bias=False))

    def load_batch(self, indices):
        return {"inputs": self.inputs[indices]}

    def compute_losses(self, model, batch, generator):
        losses = (model(batch["inputs"])[:, 0] - 10).square()
        model[0].running_mean = batch["inputs"].mean(dim=0)
        return losses


def train_turn(inputs, step_count=4):
    runner = ModelRunner(task := RegressionTask(inputs))
    recipe, parent = create_recipe(task, {"epsilon": 8}), runner.create_initial_weights(0)
    indices = np.arange(len(inputs))
    with start_recipe_session(runner, recipe, parent, task, indices, seed=0) as session:
        for _ in range(step_count):
            run_recipe_step(session, recipe, 0)
        return parent, session.take_snapshot()


@pytest.fixture
def compute_direction(monkeypatch):
    monkeypatch.setattr(private_training, "draw_secret_noise", torch.zeros)

    def compute_direction(*arguments):
        parent, child = train_turn(*arguments)
        delta = child.parameters - parent.parameters
        return delta / np.linalg.norm(delta)

    return compute_direction


@pytest.mark.parametrize("epsilon", [0.1, 1, 8, 32])
def test_noise_meets_the_exact_bound_of_the_gaussian_mechanism(epsilon):
    """Balle and Wang (2018), Theorem 8. Replacing a unit vector moves the sum by 2 (F1743)."""
    sigma = private_training.compute_noise_multiplier(epsilon) / 2
    first, second = (math.erfc((epsilon * sigma + x / sigma) / 2**0.5) / 2 for x in (-0.5, 0.5))
    assert 1e-7 < first - math.exp(epsilon) * second <= private_training.PRIVACY_DELTA


@pytest.mark.parametrize("step_count", [4, 6])
def test_each_example_adds_one_unit_vector(compute_direction, step_count):
    inputs = INPUTS.clone()
    inputs[0] *= 0.001
    inputs[1, 0] = math.nan
    total = nn.functional.normalize(inputs).nan_to_num().sum(dim=0)
    np.testing.assert_allclose(compute_direction(inputs, step_count), total / total.norm(), 1e-3)


def test_noise_has_the_accounted_size(compute_direction, monkeypatch):
    monkeypatch.setattr(private_training, "draw_secret_noise", torch.ones)
    direction = compute_direction(torch.eye(1, WIDTH))
    sigma = private_training.compute_noise_multiplier(8)
    assert direction[0] / direction[1] == pytest.approx((sigma - 1) / sigma, rel=0.01)


def test_noise_is_standard_normal():
    noise = private_training.draw_secret_noise(torch.Size([1000, 1000]))
    moments = [float(noise.pow(power).mean()) for power in (1, 2, 4)]
    assert moments == pytest.approx([0, 1, 3], rel=0.03, abs=0.02)  # Over 9 standard errors.


def test_seed_reveals_no_noise_and_buffers_no_example():
    (parent, first), (_, second) = train_turn(INPUTS), train_turn(INPUTS)
    assert not np.array_equal(first.parameters, second.parameters)
    np.testing.assert_equal(first.buffers, parent.buffers)


def test_recipe_records_epsilon_and_refuses_further_epochs():
    task = RegressionTask(INPUTS)
    assert decode_recipe(encode_recipe(create_recipe(task, {"epsilon": 8}))).epsilon == 8
    with pytest.raises(TaskError, match="epoch_limit=1"):
        create_recipe(task, {"epsilon": 8, "epoch_limit": 2})
