import pytest
import torch
from torch import nn

from mirelay.tasks.backend import Backend
from mirelay.tasks.optimizers import create_optimizer
from mirelay.tasks.recipe import RecipeSettings

RECIPE = RecipeSettings(optimizer="muon", learning_rate=1.0)


def compute_update(layer, gradient, precision):
    model = nn.ModuleList([nn.Linear(1, 1), layer, nn.Linear(1, 1)])
    nn.init.zeros_(layer.weight)
    layer.weight.grad = gradient.view_as(layer.weight).clone()
    create_optimizer(None, RECIPE, Backend(precision=precision), model).step()
    return -layer.weight.detach().flatten(1)


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
@pytest.mark.parametrize("scale", [1e-12, 1.0, 1e12])
@pytest.mark.parametrize("layer", [nn.Linear(8, 24), nn.Linear(24, 8), nn.Conv2d(3, 8, 3)])
def test_muon_equalizes_singular_values_and_keeps_singular_vectors(layer, scale, precision):
    values = torch.randn(layer.weight.shape, generator=torch.Generator().manual_seed(0))
    left, _, right = torch.linalg.svd(values.flatten(1), full_matrices=False)
    update = compute_update(layer, scale * left * torch.logspace(0, -1, 8) @ right, precision)
    assert torch.cosine_similarity(update.flatten(), (left @ right).flatten(), dim=0) > 0.96
    assert update.square().mean().sqrt() == pytest.approx(0.2, rel=1e-3)


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
def test_muon_leaves_a_matrix_with_a_zero_gradient_unchanged(precision):
    assert not compute_update(nn.Linear(4, 4), torch.zeros(4, 4), precision).any()


def test_muon_trains_a_model_without_hidden_layers():
    model = nn.Linear(2, 1, bias=False)
    nn.init.zeros_(model.weight)
    model(torch.ones(2)).sum().backward()
    create_optimizer(None, RECIPE, Backend(), model).step()
    assert (model.weight < 0).all()
