"""Each replaced kernel equals torch's own in its output and its gradients."""

import weakref

import pytest
import torch
from torch.nn import functional

from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.compute.recomputation import recompute_cheap_tensors

TOLERANCES = {"float32": 1e-5, "bfloat16": 0.02}
KEY_MASK = torch.arange(7) % 3 > 0
ATTENTION_OPTIONS = {
    "plain": {},
    "causal": {"is_causal": True},
    "scale": {"scale": 0.1},
    "bias": {"attn_mask": torch.linspace(-2, 2, 105).view(3, 5, 7).flip(1).square()},
    "mask": {"attn_mask": KEY_MASK[None]},
    "query_without_keys": {"attn_mask": KEY_MASK & KEY_MASK[:5, None]},
}


@pytest.fixture(autouse=True)
def optimize_small_tensors(monkeypatch):
    monkeypatch.setattr("mirelay.tasks.compute.cpu_kernels._MIN_PRODUCT_SIZE", 0)
    monkeypatch.setattr("mirelay.tasks.compute.recomputation._MIN_RECOMPUTED_SIZE", 0)
    monkeypatch.setattr("mirelay.tasks.compute.recomputation._MAX_STORED_BYTES", 500)
    torch.manual_seed(0)


def assert_equal_to_torch(function, shapes, precision):
    inputs = [torch.randn(shape, requires_grad=True) for shape in shapes]
    backend = Backend(precision=precision)
    with backend.use_kernels(), backend.use_precision(), recompute_cheap_tensors():
        output = function(*inputs).float()
    gradient = torch.randn_like(output)
    results = (
        [item, *torch.autograd.grad(item, inputs, gradient)] for item in (output, function(*inputs))
    )
    for actual, expected in zip(*results, strict=True):
        assert actual.shape == expected.shape
        assert actual.dist(expected) <= TOLERANCES[precision] * expected.norm()


@pytest.mark.parametrize("batch_shape", [(1,), (3, 90)])
@pytest.mark.parametrize("weight_shape", [(8, 24), (24, 8), (8, 8), (1, 8), (8, 1)])
def test_linear_layer_equals_torch(batch_shape, weight_shape):
    shapes = [(*batch_shape, weight_shape[1]), weight_shape, weight_shape[:1]]
    assert_equal_to_torch(lambda *inputs: functional.linear(*inputs).mul_(2), shapes, "float32")


@pytest.mark.parametrize("precision", TOLERANCES)
@pytest.mark.parametrize(("image_size", "stride"), [(6, (2, 3)), (7, (2, 3)), (6, (1, 3))])
def test_patch_embedding_equals_torch(precision, image_size, stride):
    def apply_convolution(*inputs):
        return functional.conv2d(*inputs, stride, (0, 0), (1, 1), 1).view(2, -1)

    shapes = [(2, 3, image_size, image_size), (5, 3, 2, 3), (5,)]
    assert_equal_to_torch(apply_convolution, shapes, precision)


@pytest.mark.parametrize("name", ATTENTION_OPTIONS)
def test_attention_equals_torch(name):
    def apply_attention(*inputs):
        return functional.scaled_dot_product_attention(*inputs, **ATTENTION_OPTIONS[name])

    assert_equal_to_torch(apply_attention, [(2, 3, 5, 8), (2, 3, 7, 8), (2, 3, 7, 4)], "bfloat16")


@pytest.mark.parametrize("shape", [(2, 5, 3), (1, 5, 3)])
def test_take_along_dim_equals_torch(shape):
    indices = torch.tensor([[0, -1], [3, 3]])[:, :, None]
    assert_equal_to_torch(lambda values: values.take_along_dim(indices, 1), [shape], "float32")


@pytest.mark.parametrize("precision", TOLERANCES)
def test_cheap_tensors_are_recomputed_and_not_stored(precision):
    def apply_layers(inputs, scale, bias, first_weight, second_weight):
        normalized = functional.layer_norm(inputs, (8,), scale, bias)
        hidden = functional.gelu(functional.linear(normalized, first_weight))
        storages = [weakref.ref(item.untyped_storage()) for item in (normalized, hidden)]
        outputs = functional.linear(hidden, second_weight)
        del normalized, hidden
        stored_counts.append(sum(storage() is not None for storage in storages))
        return outputs

    stored_counts = []
    assert_equal_to_torch(apply_layers, [(2, 5, 8), (8,), (8,), (16, 8), (8, 16)], precision)
    assert stored_counts == [0, 2]
