"""The fast paths for wide matrices agree with dense arithmetic in float64."""

import pytest
import torch
from torch import nn

from mirelay.tasks.metric.factor import Factor, create_diagonal_factor, orthonormalize_columns
from mirelay.tasks.metric.metric import Metric, TensorMetric
from mirelay.tasks.models.model_state import create_manifest
from mirelay.tasks.training.muon import clip_singular_values
from mirelay.tasks.training.preconditioned import CLIPPED_RANK, PreconditionedOptimizer

EUCLIDEAN_METRIC = TensorMetric()


def create_factor(size, is_diagonal):
    """Return a factor and its dense matrix."""
    if is_diagonal:
        diagonal = 1 + 9 * torch.rand(size)
        return create_diagonal_factor(diagonal), diagonal.double().diag()
    factor = Factor(torch.randn(size, 32).half(), 2 + 99 * torch.rand(32), torch.tensor([2.0]))
    basis = orthonormalize_columns(factor.vectors).double()
    return factor, 2 * torch.eye(size) + basis * (factor.values - 2) @ basis.T


@pytest.mark.parametrize("has_diagonal_rows", [False, True])
@pytest.mark.parametrize("has_diagonal_columns", [False, True])
def test_product_and_norm_equal_those_of_dense_factors(has_diagonal_rows, has_diagonal_columns):
    torch.manual_seed(0)
    rows, dense_rows = create_factor(400, has_diagonal_rows)
    columns, dense_columns = create_factor(300, has_diagonal_columns)
    metric, delta = TensorMetric(rows, columns, 3.0), torch.randn(400, 300)
    expected = dense_rows @ delta.double() @ dense_columns / 3
    assert (metric.multiply_tensor(delta, 1) - expected).norm() < 1e-5 * expected.norm()
    assert metric.compute_squared_norm(delta) == pytest.approx(
        float((expected * delta).sum()), rel=1e-5
    )


def compute_update(gradient, tensor_metric=EUCLIDEAN_METRIC):
    model = nn.Linear(*reversed(gradient.shape), bias=False)
    nn.init.zeros_(model.weight).grad = gradient.clone()
    metric = Metric(create_manifest(model), {"weight": tensor_metric})
    PreconditionedOptimizer(
        model, metric, rate=1.0, steps_per_update=1, is_orthogonalized=True
    ).add_batch(1.0)
    return model.weight.detach()


@pytest.mark.parametrize("has_diagonal_rows", [False, True])
@pytest.mark.parametrize("shape", [(400, 300), (300, 400)])
@pytest.mark.parametrize("scale", [1, 1e-15])
def test_update_equals_the_clipping_of_the_whitened_gradient(has_diagonal_rows, shape, scale):
    torch.manual_seed(0)
    factors = create_factor(shape[0], has_diagonal_rows)[0], create_factor(shape[1], False)[0]
    metric = TensorMetric(*factors, 3.0)
    gradient = torch.randn(shape[0], 100) / torch.arange(1, 101) @ torch.randn(100, shape[1])
    whitened = metric.multiply_tensor(gradient, -0.5)
    clip_singular_values(clipped := whitened.clone(), CLIPPED_RANK)
    assert clipped.norm() < 0.5 * whitened.norm()
    direction = metric.multiply_tensor(clipped, -0.5)
    expected = -direction / (gradient * direction).sum()
    actual = scale * compute_update(scale * gradient, metric)
    assert (actual - expected).norm() < 1e-3 * expected.norm()


@pytest.mark.parametrize("is_tall", [False, True])
def test_wide_update_equalizes_a_gradient_of_low_rank(is_tall):
    torch.manual_seed(0)
    sizes = sorted([513, 552], reverse=is_tall)
    left, right = (orthonormalize_columns(torch.randn(size, 3)) for size in sizes)
    gradient = left * torch.tensor([4.0, 2.0, 1.0]) @ right.T
    update = compute_update(gradient)
    torch.testing.assert_close(left.T @ update @ right, -torch.eye(3) / 7, atol=0.02, rtol=0)
    assert update.norm() < 1.1 * 3**0.5 / 7
    assert not compute_update(0 * gradient).any()


def test_clipping_keeps_each_tensors_norm():
    """The step size is common to all tensors, so their shares of an update must not change."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(90, 80, bias=False), nn.Linear(80, 70, bias=False))
    gradients = torch.randn(80, 90), torch.randn(70, 80) / torch.arange(1, 81)
    for layer, gradient in zip(model, gradients, strict=True):
        nn.init.zeros_(layer.weight).grad = gradient.clone()
    metric = Metric(create_manifest(model), {f"{i}.weight": TensorMetric(scale=3) for i in (0, 1)})
    PreconditionedOptimizer(
        model, metric, rate=1.0, steps_per_update=1, is_orthogonalized=True
    ).add_batch(1.0)
    ratios = [
        layer.weight.norm() / item.norm() for layer, item in zip(model, gradients, strict=True)
    ]
    torch.testing.assert_close(*ratios, atol=0, rtol=1e-4)
