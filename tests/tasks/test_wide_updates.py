"""The fast paths for wide matrices agree with dense arithmetic in float64."""

import pytest
import torch
from torch import nn

from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.metric.factor import Factor, create_diagonal_factor, orthonormalize_columns
from mirelay.tasks.metric.metric import TensorMetric, create_euclidean_metric
from mirelay.tasks.models.model_state import create_manifest
from mirelay.tasks.training.preconditioned import PreconditionedOptimizer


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


def compute_update(gradient, precision):
    model = nn.Linear(*reversed(gradient.shape), bias=False)
    nn.init.zeros_(model.weight).grad = gradient.clone()
    metric, backend = create_euclidean_metric(create_manifest(model)), Backend(precision=precision)
    PreconditionedOptimizer(
        model, metric, backend, rate=1.0, steps_per_update=1, is_orthogonalized=True
    ).add_batch(1.0)
    return model.weight.detach()


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
@pytest.mark.parametrize("is_tall", [False, True])
def test_wide_update_equalizes_a_gradient_of_low_rank(precision, is_tall):
    torch.manual_seed(0)
    sizes = sorted([513, 552], reverse=is_tall)
    left, right = (orthonormalize_columns(torch.randn(size, 3)) for size in sizes)
    gradient = left * torch.tensor([4.0, 2.0, 1.0]) @ right.T
    update = compute_update(gradient, precision)
    torch.testing.assert_close(left.T @ update @ right, -torch.eye(3) / 7, atol=0.02, rtol=0)
    assert update.norm() < 1.1 * 3**0.5 / 7
    assert not compute_update(0 * gradient, precision).any()
