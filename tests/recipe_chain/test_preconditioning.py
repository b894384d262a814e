"""The covariance factors, the metric, the optimizer and the steering of the rate."""

import math

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from benchmarks.recipe_chain.library.covariance import CovarianceFactor
from benchmarks.recipe_chain.library.logits import add_label_offset
from benchmarks.recipe_chain.library.metric import MetricSettings, measure_metric, whiten_delta
from benchmarks.recipe_chain.library.rate_steering import (
    compute_rate_multiplier,
    locate_minimum,
    measure_best_scale,
)
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import TaskError
from tests.recipe_chain.clusters import ClusterModel
from tests.validation.offline_chain import ClusterDataset, ClusterTask

ROWS = torch.randn(200, 24, generator=torch.Generator().manual_seed(0)) * 0.8 ** torch.arange(24)
COVARIANCE = ROWS.T @ ROWS
DAMPED = torch.eye(24) + 3 * COVARIANCE / COVARIANCE.diagonal().mean()


@pytest.fixture(scope="module")
def model():
    return ClusterModel()


def assert_factor_equals(factor, expected):
    root = factor.multiply_rows(torch.eye(24), 0.5)
    torch.testing.assert_close(root @ root, expected, atol=1e-3, rtol=0)
    torch.testing.assert_close(factor.multiply_rows(expected, -1), torch.eye(24), atol=1e-3, rtol=0)


def test_full_factor_is_the_damped_covariance():
    assert_factor_equals(factor := CovarianceFactor(COVARIANCE, 3), DAMPED)
    assert factor.whitened_trace == pytest.approx(
        (COVARIANCE @ DAMPED.inverse()).trace().item(), 1e-3
    )
    assert factor.value_count == 24 * 25 // 2


def test_block_size_is_the_largest_divisor():
    blocks = (DAMPED[start : start + 8, start : start + 8] for start in (0, 8, 16))
    assert_factor_equals(
        CovarianceFactor(COVARIANCE, 3, max_block_size=10), torch.block_diag(*blocks)
    )


@pytest.mark.parametrize("rank", [3, 8, 16])
def test_low_rank_factor_averages_the_small_eigenvalues(rank):
    values, vectors = torch.linalg.eigh(DAMPED)
    values[:-rank] = values[:-rank].mean()
    assert_factor_equals(CovarianceFactor(COVARIANCE, 3, rank=rank), vectors * values @ vectors.T)


def test_low_rank_factor_attenuates_a_dominant_direction_of_bfloat16_rows():
    row = torch.linspace(1, 2, 768).bfloat16()[None]
    result = CovarianceFactor(row.T.float() @ row.float(), 3, rank=4).multiply_rows(row, -1)
    torch.testing.assert_close(result, row.float() / (1 + 3 * 768), rtol=0.02, atol=0)


@pytest.mark.parametrize("value", [0.0, math.nan, math.inf])
def test_degenerate_covariance_is_refused(value):
    with pytest.raises(ValueError, match="mean variance"):
        CovarianceFactor(torch.full((4, 4), value), 3)


def test_metric_has_the_covariances_of_a_linear_classifier():
    task, dataset, indices = ClusterTask(), ClusterDataset(0, 600), np.arange(600)
    task.create_model = lambda: nn.Linear(32, 8, bias=False)
    runner = ModelRunner(task)
    parent, child = runner.create_initial_weights(0), runner.create_initial_weights(1)
    metric = measure_metric(runner, parent, dataset, indices, MetricSettings())
    weight, trained = (torch.from_numpy(item.parameters).view(8, 32) for item in (parent, child))
    inputs, labels = dataset.load_batch(indices).values()
    errors = (inputs @ weight.T).softmax(dim=1) - functional.one_hot(labels)
    left, right = (
        torch.eye(rows.shape[1]) + 3 * rows.T @ rows / rows.square().sum(dim=0).mean()
        for rows in (errors, inputs * errors.norm(dim=1, keepdim=True))
    )
    delta = trained - weight
    expected = (delta.T @ left @ delta @ right).trace().item() / metric["weight"].scale
    assert whiten_delta(metric, parent, child).square().sum().item() == pytest.approx(
        expected, 1e-3
    )


def test_metric_names_a_layer_without_gradients(model):
    weights = model.parent.copy()
    weights.get_tensors()["2.weight"][:] = 0
    with pytest.raises(TaskError, match=r"'0\.weight' has .* gradient_norm=0"):
        measure_metric(model.runner, weights, model.dataset, np.arange(64), MetricSettings())


@pytest.mark.parametrize("direction", ["natural", "muon", "two-sided-muon"])
def test_step_lowers_the_batch_loss_by_the_rate_and_keeps_the_biases(model, direction):
    indices = np.arange(128)
    child = model.train_child(model.dataset, indices, rate=0.002, direction=direction)
    before, after = (
        model.runner.compute_losses(item, model.dataset, indices).mean()
        for item in (model.parent, child)
    )
    assert 1 - after / before == pytest.approx(0.002, rel=0.05)
    assert np.array_equal(child.get_tensors()["0.bias"], model.parent.get_tensors()["0.bias"])


def test_natural_step_is_shorter_in_the_metric_than_muon_step(model):
    natural, muon = (
        whiten_delta(
            model.metric,
            model.parent,
            model.train_child(model.dataset, np.arange(128), direction=name),
        ).norm()
        for name in ("natural", "muon")
    )
    assert natural < 0.9 * muon


@pytest.mark.parametrize("direction", ["natural", "muon", "two-sided-muon"])
def test_zero_gradient_changes_nothing(model, direction):
    child = model.train_child(model.dataset, np.arange(8), direction=direction, loss_factor=0)
    assert np.array_equal(child.parameters, model.parent.parameters)


def test_negative_loss_is_refused(model):
    with pytest.raises(TaskError, match="non-negative loss"):
        model.train_child(model.dataset, np.arange(8), loss_factor=-1)


@pytest.mark.parametrize("loss_function", [functional.cross_entropy, functional.nll_loss])
def test_label_offset_predicts_the_smoothed_frequencies(loss_function):
    def compute_losses(*_):
        return loss_function(torch.full((2, 2), 0.5).log(), torch.arange(2), reduction="none")

    losses = add_label_offset(compute_losses, [12, 0], [50, 50], prior_count=4)(None, None, None)
    assert (-losses).exp().tolist() == pytest.approx([0.8, 0.2])


@pytest.mark.parametrize(
    ("losses", "expected"),
    [
        ([(scale - 0.3) ** 2 for scale in (0, 0.5, 1)], 0.3),
        ([1, 2, 4], 0),
        ([3, 2.5, 1], math.inf),
        ([1, 2, math.nan], 0),
        ([1, 2, math.inf], 0),
    ],
)
def test_parabola_minimum(losses, expected):
    assert locate_minimum(*losses) == pytest.approx(expected)


@pytest.mark.parametrize(("rate", "expected"), [(0.01, 2), (20, 0.5)])
def test_steering_moves_the_rate_by_a_bounded_factor(model, rate, expected):
    child = model.train_child(model.dataset, np.arange(1024), rate=rate)
    scale = measure_best_scale(
        model.runner, model.parent, child, ClusterDataset(9, 1024), np.arange(1024)
    )
    assert compute_rate_multiplier(scale, 0.6) == expected
