import pytest
import torch
from torch import nn
from torch.utils.flop_counter import FlopCounterMode

from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.training.input_whitening import InputWhitening
from mirelay.tasks.training.optimizers import create_optimizer
from mirelay.tasks.training.recipe import RecipeSettings

RECIPE = RecipeSettings(optimizer="muon", learning_rate=1.0)


def compute_update(layer, gradient, precision, step_count=1):
    model = nn.ModuleList([nn.Linear(1, 1), layer, nn.Linear(1, 1)])
    optimizer = create_optimizer(None, RECIPE, model, Backend(precision=precision), {})
    for _ in range(step_count):
        nn.init.zeros_(layer.weight)
        layer.weight.grad = gradient.view_as(layer.weight).clone()
        optimizer.step()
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
@pytest.mark.parametrize("scale", [1e-9, 1e9])
@pytest.mark.parametrize("shape", [(264, 320), (320, 264)])
def test_muon_equalizes_only_the_largest_singular_values_of_a_wide_matrix(shape, scale, precision):
    generator = torch.Generator().manual_seed(0)
    left, right = (torch.linalg.qr(torch.randn(size, 264, generator=generator)).Q for size in shape)
    values = 1 / torch.arange(1, 265)
    gradient = scale * left * values @ right.T
    update = compute_update(nn.Linear(*shape[::-1]), gradient, precision, step_count=3)
    expected = left * values.clamp(max=1 / 64) @ right.T
    assert torch.cosine_similarity(update.flatten(), expected.flatten(), dim=0) > 0.98


def test_muon_costs_few_operations_per_parameter_of_a_wide_matrix():
    with FlopCounterMode(display=False) as counter:
        compute_update(nn.Linear(512, 512), torch.eye(512), "bfloat16")
    assert counter.get_total_flops() < 600 * 512**2  # Orthogonalization needs 9,216 * 512**2.


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
@pytest.mark.parametrize("size", [4, 264])
def test_muon_leaves_a_matrix_with_a_zero_gradient_unchanged(size, precision):
    assert not compute_update(nn.Linear(size, size), torch.zeros(size, size), precision).any()


@pytest.mark.parametrize("value", [torch.nan, torch.inf])
def test_non_finite_gradient_of_a_wide_matrix_gives_non_finite_weights(value):
    update = compute_update(nn.Linear(264, 264), torch.full((264, 264), value), "float32")
    assert not update.isfinite().all()


def compute_whitened_update(inputs, is_whitened):
    model, whitening = nn.Sequential(nn.Linear(8, 1), nn.Linear(1, 1)), InputWhitening()
    nn.init.zeros_(model[0].weight)
    targets = torch.randn(len(inputs), 1, generator=torch.Generator().manual_seed(1))
    compute_losses = whitening.measure_first_batch(lambda model, *_: model[0](inputs) * targets)
    compute_losses(model, None, None).sum().backward()
    assert not model[0]._forward_pre_hooks
    factors = whitening.factors if is_whitened else {}
    create_optimizer(None, RECIPE, model, Backend(), factors).step()
    return model[0].weight.detach()


def test_whitening_reduces_the_update_along_a_shared_input_direction():
    inputs = torch.randn(512, 8, generator=torch.Generator().manual_seed(0))
    inputs[:, 0] += 10
    whitened, plain = (compute_whitened_update(inputs, item)[:, 0].norm() for item in (True, False))
    assert whitened < 0.8 * plain


def test_whitening_tolerates_inputs_without_variance():
    assert not compute_whitened_update(torch.zeros(512, 8), is_whitened=True).any()


@pytest.mark.parametrize("optimizer", ["muon", "adamw"])
def test_rows_of_the_last_layer_move_in_proportion_to_their_gradients(optimizer):
    model = nn.Linear(1, 2, bias=False)
    nn.init.zeros_(model.weight)
    model.weight.grad = torch.tensor([[1.0], [0.001]])
    recipe = RecipeSettings(optimizer=optimizer, learning_rate=1.0)
    create_optimizer(None, recipe, model, Backend(), {}).step()
    assert (model.weight[1] / model.weight[0]).item() == pytest.approx(0.001)


def test_muon_trains_a_model_without_hidden_layers():
    model = nn.Linear(2, 1, bias=False)
    nn.init.zeros_(model.weight)
    model(torch.ones(2)).sum().backward()
    create_optimizer(None, RECIPE, model, Backend(), {}).step()
    assert (model.weight < 0).all()
