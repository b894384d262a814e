"""Models share their frozen parameters, and compute from 16 bits as they would from float32."""

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn

from mirelay.operator.genesis.weights import write_genesis_weights
from mirelay.tasks.compute.backend import REFERENCE_BACKEND, Backend
from mirelay.tasks.models import widened_tensor
from mirelay.tasks.models.checkpoint import load_checkpoint
from mirelay.tasks.models.widened_tensor import WidenedTensor
from mirelay.tasks.task import TaskError, TrainingRecipe
from mirelay.tasks.training.runner import ModelRunner

INDICES = np.arange(32)


class TiedModel(nn.Module):
    def __init__(self, dtype):
        super().__init__()
        self.table, self.adapter = nn.Embedding(300, 256), nn.Linear(256, 256)
        self.hidden, self.head = nn.Linear(256, 256), nn.Linear(256, 300)
        self.head.weight = self.table.weight
        self.to(dtype).float().requires_grad_(False).adapter.requires_grad_(True)

    def forward(self, tokens):
        values = self.adapter(self.table(tokens) + self.table.weight[tokens + 1])
        values = self.hidden(values.to(self.hidden.weight.dtype)).tanh()
        return self.head(values @ self.hidden.weight.detach().T)


class TokenDataset:
    def load_batch(self, indices):
        return {"tokens": torch.from_numpy(indices)}


class TiedTask:
    recipe = TrainingRecipe(
        batch_size=32, create_optimizer=lambda items: torch.optim.SGD(items, 0.1)
    )

    def __init__(self, dtype=torch.bfloat16, write_parameter=None):
        self.dtype, self.write_parameter = dtype, write_parameter

    def create_model(self):
        return TiedModel(self.dtype)

    def compute_losses(self, model, batch, generator):
        if self.write_parameter and model.training:
            self.write_parameter(model.table.weight)
        return nn.functional.cross_entropy(
            model(batch["tokens"]), batch["tokens"], reduction="none"
        )


def load_narrow_weights(runner, directory):
    tensors = runner.create_initial_weights(0).get_tensors()
    path = directory / "checkpoint.safetensors"
    safetensors.torch.save_file({name: torch.tensor(item) for name, item in tensors.items()}, path)
    return load_checkpoint(runner, path, 0)


def train_delta(runner, weights):
    with runner.start_session(weights, TokenDataset(), INDICES, seed=0) as session:
        session.run_step()
        return session.take_snapshot().parameters - weights.parameters


@pytest.mark.parametrize("dtype", ["bfloat16", "float16"])
@pytest.mark.parametrize(
    "backend", [REFERENCE_BACKEND, Backend(), Backend(precision="bfloat16")], ids=str
)
@pytest.mark.parametrize("block_size", [30_000, 1 << 22])
def test_narrow_storage_gives_the_results_of_float32(
    tmp_path, monkeypatch, dtype, backend, block_size
):
    monkeypatch.setattr(widened_tensor, "_MAX_CONVERTED_SIZE", block_size)
    runner = ModelRunner(TiedTask(getattr(torch, dtype)))
    runner.training_backend = runner.evaluation_backend = backend
    wide, narrow = runner.create_initial_weights(0), load_narrow_weights(runner, tmp_path)
    assert [item.frozen["table.weight"].dtype for item in (wide, narrow)] == ["float32", dtype]
    assert narrow.compute_hash() == wide.compute_hash()
    losses = [runner.compute_losses(item, TokenDataset(), INDICES) for item in (narrow, wide)]
    np.testing.assert_allclose(*losses, rtol=1e-4, atol=1e-5)
    actual, expected = train_delta(runner, narrow), train_delta(runner, wide)
    assert np.linalg.norm(actual - expected) < 1e-3 * np.linalg.norm(expected)


def test_models_share_the_memory_of_frozen_arrays(tmp_path):
    runners = [ModelRunner(TiedTask()) for _ in range(2)]

    def get_address(model, batch):
        return getattr(model.head.weight, "stored", model.head.weight).data_ptr()

    for weights in (
        load_narrow_weights(runners[0], tmp_path),
        runners[0].create_initial_weights(0),
    ):
        for runner in runners:
            addresses = runner.map_batches(weights.copy(), [{}], get_address)
            assert addresses == [weights.frozen["table.weight"].ctypes.data]


@pytest.mark.parametrize("backend", [REFERENCE_BACKEND, Backend()], ids=str)
def test_autograd_saves_no_converted_copy(backend):
    weight, saved = WidenedTensor(torch.ones(512, 256, dtype=torch.bfloat16)), []
    with backend.use_kernels(), torch.autograd.graph.saved_tensors_hooks(saved.append, id):
        nn.functional.linear(torch.ones(32, 256, requires_grad=True), weight)
    assert [type(item) for item in saved if item.numel() == weight.numel()] == [WidenedTensor]


@pytest.mark.parametrize("is_narrow", [False, True])
@pytest.mark.parametrize(
    "write_parameter",
    [
        lambda weight: weight[200].zero_(),
        lambda weight: weight.data.mul_(0.99),
        lambda weight: torch._foreach_mul_([weight.data], 0.99),
        lambda weight: setattr(weight, "data", weight * 0.99),
    ],
)
def test_write_to_a_large_frozen_parameter_is_refused(tmp_path, write_parameter, is_narrow):
    runner = ModelRunner(TiedTask(write_parameter=write_parameter))
    weights = (
        load_narrow_weights(runner, tmp_path) if is_narrow else runner.create_initial_weights(0)
    )
    with pytest.raises(TaskError, match="register it as a buffer"):
        train_delta(runner, weights)


def test_write_outside_the_sample_is_refused_before_genesis(tmp_path):
    runner = ModelRunner(TiedTask(write_parameter=lambda weight: weight.data[200].zero_()))
    weights = runner.create_initial_weights(0)
    with pytest.raises(TaskError, match="register it as a buffer"):
        train_delta(runner, weights)
    with pytest.raises(TaskError, match="register it as a buffer"):
        write_genesis_weights(None, weights, tmp_path / "weights")


def test_model_may_declare_a_bfloat16_parameter():
    (task := TiedTask()).create_model = lambda: nn.Sequential(
        nn.Embedding(32, 8, dtype=torch.bfloat16).requires_grad_(False), nn.Linear(8, 1)
    )
    task.compute_losses = lambda model, batch, _: model[1](model[0](batch["tokens"]).float())[:, 0]
    weights = (runner := ModelRunner(task)).create_initial_weights(0)
    expected = -0.1 * weights.frozen["0.weight"].astype(np.float32).mean(axis=0)
    np.testing.assert_allclose(train_delta(runner, weights)[:8], expected, atol=1e-6)
