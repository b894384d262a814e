"""The runner equals a plain PyTorch loop or refuses the model, and never alters a parent."""

import functools

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.utils import parametrizations, prune
from torch.utils.checkpoint import checkpoint

from mirelay.tasks.compute.backend import REFERENCE_BACKEND, Backend
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.runner import ModelRunner
from tests.support.tasks.plain_pytorch import (
    ARRAY_WRITES,
    INDICES,
    INPUTS,
    WIDTH,
    WRITES,
    Model,
    RegressionTask,
    SequenceDataset,
    create_linear,
    create_plain_model,
    create_state_dict,
)
from tests.tasks.training_steps import run_steps

RATE_FACTORS = (1, 20 / 27, 10 / 27)  # The schedule of a turn of three steps.

pytestmark = pytest.mark.filterwarnings(
    "ignore:The PyTorch API of nested tensors", "ignore:None of the inputs have requires_grad"
)


@pytest.fixture(autouse=True)
def optimize_small_tensors(monkeypatch):
    monkeypatch.setattr("mirelay.tasks.training.session._MIN_EARLY_UPDATE_SIZE", WIDTH**2)
    monkeypatch.setattr("mirelay.tasks.compute.linear_kernels.MIN_WEIGHT_COUNT", WIDTH**2)
    monkeypatch.setattr("mirelay.tasks.compute.cpu_kernels._MIN_PRODUCT_SIZE", 0)
    monkeypatch.setattr("mirelay.tasks.compute.recomputation._MIN_RECOMPUTED_SIZE", 0)
    monkeypatch.setattr("mirelay.tasks.compute.recomputation._MAX_STORED_BYTES", 500)
    monkeypatch.setattr("mirelay.tasks.compute.linear_kernels.CPU_CAPABILITIES", ("AVX2", "AVX512"))
    monkeypatch.setattr("mirelay.tasks.training.session._MIN_RECOMPUTING_PARAMETER_COUNT", 0)


def create_block():
    return nn.Sequential(create_linear(), nn.ReLU(inplace=True), create_linear())


def create_tied_block(get_weight):
    block = create_block()
    block[2].weight = get_weight(block[0].weight)
    return block


def create_encoder():
    return nn.TransformerEncoder(nn.TransformerEncoderLayer(WIDTH, 2, WIDTH, batch_first=True), 2)


def create_hooked_linear():
    layer = create_linear()
    layer.register_forward_hook(lambda _, inputs, outputs: outputs + inputs[0].sin())
    return layer


def apply_with_padding(layer, inputs):
    lengths = torch.arange(len(inputs)) % 3 + 2
    return layer(inputs, src_key_padding_mask=torch.arange(4) >= lengths[:, None])


def apply_with_checkpoints(layer, inputs, is_reentrant=True):
    for _ in range(3):
        inputs = checkpoint(layer, inputs, use_reentrant=is_reentrant)
    return inputs


def apply_to_channels(layer, inputs):
    return layer(inputs.transpose(1, 2)).transpose(1, 2)


def apply_embedding(layer, inputs):
    return inputs + layer(torch.arange(4))


def assign_data(layer, inputs):
    layer.weight.data = layer.weight.data.renorm(2, 0, 0.25)
    return layer(inputs)


def clamp_in_training(layer, inputs):
    if layer.training:
        layer.weight.data.clamp_(-0.1, 0.1)
    return layer(inputs)


MODELS = {
    "perceptron": lambda: Model(create_block()),
    "frozen": lambda: Model(create_block().requires_grad_(False)),
    "tied": lambda: Model(create_tied_block(lambda weight: weight)),
    "keyword_input": lambda: Model(create_linear(), lambda layer, inputs: layer(input=inputs)),
    "rank_6": lambda: Model(
        create_linear(), lambda layer, inputs: layer(inputs[None, None, None]).view_as(inputs)
    ),
    "forward_hook": lambda: Model(create_hooked_linear()),
    "convolution": lambda: Model(nn.Conv1d(WIDTH, WIDTH, 3, padding=1), apply_to_channels),
    "batch_norm": lambda: Model(nn.BatchNorm1d(WIDTH), apply_to_channels),
    "embedding": lambda: Model(nn.Embedding(WIDTH, WIDTH), apply_embedding),
    "lstm": lambda: Model(nn.LSTM(WIDTH, WIDTH), lambda layer, inputs: layer(inputs)[0]),
    "gru": lambda: Model(nn.GRU(WIDTH, WIDTH), lambda layer, inputs: layer(inputs)[0]),
    "weight_norm": lambda: Model(parametrizations.weight_norm(create_linear())),
    "spectral_norm": lambda: Model(nn.utils.spectral_norm(create_linear())),
    "pruned": lambda: Model(prune.l1_unstructured(create_linear(), "weight", 0.5)),
    "transformer": lambda: Model(create_encoder()),
    "padded_transformer": lambda: Model(create_encoder(), apply_with_padding),
    "shared_checkpoint": lambda: Model(
        create_block(), functools.partial(apply_with_checkpoints, is_reentrant=False)
    ),
    "shared_reentrant_checkpoint": lambda: Model(create_block(), apply_with_checkpoints),
    "detached_weight": lambda: Model(
        create_linear(), lambda layer, inputs: layer(inputs @ layer.weight.T.detach())
    ),
    "weight_data_read": lambda: Model(
        create_linear(), lambda layer, inputs: layer(inputs @ layer.weight.data)
    ),
    "weight_data_assignment": lambda: Model(create_linear(), assign_data),
    "write_in_training": lambda: Model(create_linear(), clamp_in_training),
}


def train_turn(runner, parent):
    return run_steps(runner, parent, SequenceDataset(), INDICES, RATE_FACTORS)


@pytest.mark.parametrize("name", MODELS)
@pytest.mark.parametrize("backend", [REFERENCE_BACKEND, Backend()], ids=str)
def test_training_and_evaluation_equal_a_plain_loop(name, backend):
    task = RegressionTask(MODELS[name])
    runner = ModelRunner(task)
    runner.training_backend = runner.evaluation_backend = backend
    parent = runner.create_initial_weights(0)
    parent_hash, model = parent.compute_hash(), create_plain_model(task, parent)
    optimizer = task.recipe.create_optimizer(model.parameters())
    torch.manual_seed(1)  # Dropout's seed in a turn with seed=0.
    for inputs, factor in zip(INPUTS.split(4), RATE_FACTORS, strict=True):
        optimizer.param_groups[0]["lr"] = optimizer.defaults["lr"] * factor
        optimizer.zero_grad()
        task.compute_losses(model, {"inputs": inputs}).mean().backward()
        optimizer.step()
    state = create_state_dict(train_turn(runner, parent))
    torch.testing.assert_close(state, {key: model.state_dict()[key] for key in state})

    with torch.no_grad():
        expected = task.compute_losses(create_plain_model(task, parent).eval(), {"inputs": INPUTS})
    losses = runner.compute_losses(parent, SequenceDataset(), INDICES)
    np.testing.assert_allclose(losses, expected.numpy(), rtol=1e-5)
    assert parent.compute_hash() == parent_hash


@pytest.mark.parametrize("name", WRITES)
def test_write_during_evaluation_is_refused_before_it_alters_the_weights(name):
    def write_weight(layer, inputs):
        WRITES[name](layer.weight)
        return layer(inputs)

    runner = ModelRunner(RegressionTask(lambda: Model(create_linear(), write_weight)))
    weights = runner.create_initial_weights(0)
    expected_hash = weights.compute_hash()
    with pytest.raises(TaskError, match=r"parameter 'layer\.weight'"):
        runner.compute_losses(weights, SequenceDataset(), INDICES)
    assert weights.compute_hash() == expected_hash


@pytest.mark.parametrize("name", ARRAY_WRITES)
def test_write_through_an_array_acts_as_in_pytorch_and_preserves_the_weights(name):
    def write_weight(layer, inputs):
        ARRAY_WRITES[name](layer.weight)
        return layer(inputs)

    task = RegressionTask(lambda: Model(create_linear(), write_weight))
    weights = (runner := ModelRunner(task)).create_initial_weights(0)
    expected_hash, batch = weights.compute_hash(), SequenceDataset().load_batch(INDICES)
    with torch.no_grad():
        expected = task.compute_losses(create_plain_model(task, weights), batch, torch.Generator())
    losses = runner.compute_batch_losses(weights, [batch, batch], seed=0)
    assert weights.compute_hash() == expected_hash
    np.testing.assert_allclose(losses, expected.repeat(2), rtol=1e-5)


@pytest.mark.parametrize(
    ("create_model", "expected_message"),
    [
        (lambda: Model(create_tied_block(lambda weight: nn.Parameter(weight.T))), "share memory"),
        (lambda: Model(nn.LazyLinear(WIDTH)), "'layer.weight' has type UninitializedParameter"),
        (
            lambda: Model(create_linear().requires_grad_(False), clamp_in_training),
            "'layer.weight', which has requires_grad=False",
        ),
    ],
)
def test_model_that_weights_cannot_represent_is_refused(create_model, expected_message):
    def train_model():
        runner = ModelRunner(RegressionTask(create_model))
        train_turn(runner, runner.create_initial_weights(0))

    with pytest.raises(TaskError, match=expected_message):
        train_model()


@pytest.mark.parametrize("name", ["perceptron", "transformer", "shared_checkpoint"])
@pytest.mark.parametrize("backend", [REFERENCE_BACKEND, Backend(precision="bfloat16")], ids=str)
def test_large_gradients_are_freed_during_the_backward_pass(name, backend):
    gradient_counts = []

    def create_model():
        model = MODELS[name]()
        matrices = [parameter for parameter in model.parameters() if parameter.ndim == 2]
        model.stem.weight.register_hook(
            lambda _: gradient_counts.append(sum(item.grad is not None for item in matrices))
        )
        return model

    runner = ModelRunner(RegressionTask(create_model))
    runner.training_backend = backend
    train_turn(runner, runner.create_initial_weights(0))
    assert gradient_counts == [0, 0, 0]
