import copy

import pytest
import torch
from torch import nn

from mirelay.tasks.compute.linear_kernels import MIN_WEIGHT_COUNT, use_onednn_kernels

INPUT_SIZE = 256


@pytest.fixture
def enable_on_avx2(monkeypatch):
    monkeypatch.setattr("mirelay.tasks.compute.linear_kernels.CPU_CAPABILITIES", ("AVX2", "AVX512"))


@pytest.mark.parametrize("batch_shape", [(), (0,), (5,), (2, 3)])
@pytest.mark.parametrize("has_bias", [True, False])
@pytest.mark.parametrize("is_frozen", [True, False])
@pytest.mark.usefixtures("enable_on_avx2")
def test_outputs_and_gradients_match_the_default_kernels(batch_shape, has_bias, is_frozen):
    torch.manual_seed(0)
    large_layer = nn.Linear(INPUT_SIZE, MIN_WEIGHT_COUNT // INPUT_SIZE, bias=has_bias)
    large_layer.weight.requires_grad_(not is_frozen)
    reference = nn.Sequential(nn.Linear(4, INPUT_SIZE), large_layer, nn.ReLU(inplace=True))
    model = copy.deepcopy(reference)
    use_onednn_kernels(model)
    inputs = torch.randn(*batch_shape, 4)
    results = []
    for candidate in (model, reference):
        outputs = candidate(inputs)
        outputs.square().sum().backward()
        results.append([outputs, *(parameter.grad for parameter in candidate.parameters())])
    torch.testing.assert_close(*results, atol=1e-3, rtol=1e-4)


@pytest.mark.skipif(not torch.backends.mkldnn.is_available(), reason="torch has no oneDNN")
@pytest.mark.parametrize("capability", ["AVX2", "AVX512"])
def test_onednn_runs_only_with_avx512(monkeypatch, capability):
    monkeypatch.setattr(torch.backends.cpu, "get_cpu_capability", lambda: capability)
    monkeypatch.setattr("mirelay.tasks.compute.linear_kernels.CPU_CAPABILITIES", ("AVX512",))
    layer = nn.Linear(INPUT_SIZE, MIN_WEIGHT_COUNT // INPUT_SIZE)
    use_onednn_kernels(layer)
    operation = layer(torch.ones(2, INPUT_SIZE)).grad_fn.name()
    assert operation == {"AVX2": "AddmmBackward0", "AVX512": "ToDenseBackward0"}[capability]


def apply_with_autocast(layer, inputs):
    with torch.autocast("cpu", torch.bfloat16):
        return layer(inputs)


def apply_to_sparse_inputs(layer, inputs):
    return layer(inputs.to_sparse())


def compute_input_gradient(layer, inputs):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(torch.backends.mkldnn, "enabled", False)
        loss = layer(inputs.requires_grad_()).square().sum()
    return torch.autograd.grad(loss, inputs, create_graph=True)[0]


@pytest.mark.parametrize(
    "compute_outputs", [apply_with_autocast, apply_to_sparse_inputs, compute_input_gradient]
)
@pytest.mark.usefixtures("enable_on_avx2")
def test_operations_that_onednn_lacks_use_the_default_kernels(compute_outputs):
    torch.manual_seed(0)
    reference = nn.Linear(INPUT_SIZE, MIN_WEIGHT_COUNT // INPUT_SIZE)
    layer, inputs = copy.deepcopy(reference), torch.randn(5, INPUT_SIZE)
    use_onednn_kernels(layer)
    for candidate in (layer, reference):
        compute_outputs(candidate, inputs).square().sum().backward()
    torch.testing.assert_close(layer.weight.grad, reference.weight.grad)
