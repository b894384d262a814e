"""The recorder with the ways in which tasks call their models."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from mirelay.tasks.format1_task import wrap_format1_task
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import TaskError
from mirelay.validation.comparison import compare_versions
from mirelay.validation.output_cache import OutputCache
from mirelay.validation.outputs import OutputRecorder
from tests.validation.offline_chain import (
    CLASS_COUNT,
    FEATURE_COUNT,
    ClusterDataset,
    ClusterTask,
    hash_weights,
)

BATCH = ClusterDataset(1, 64).load_batch(np.arange(64))


class LinearModel(nn.Module):
    def __init__(self, class_count):
        super().__init__()
        self.head = nn.Linear(FEATURE_COUNT, class_count)

    def forward(self, vectors, convert=lambda logits: logits):
        return convert(self.head(vectors))


def create_runner(call_model, class_count=CLASS_COUNT):
    task = ClusterTask()
    task.create_model = lambda: LinearModel(class_count)
    task.compute_losses = lambda model, batch, _: call_model(
        model,
        batch["vectors"],
        lambda logits: functional.cross_entropy(logits, batch["labels"], reduction="none"),
    )
    return ModelRunner(task)


def compute_expected_arrays(weights):
    tensors = weights.get_tensors()
    logits = BATCH["vectors"].numpy() @ tensors["head.weight"].T + tensors["head.bias"]
    gradients = torch.from_numpy(logits).softmax(dim=1).numpy()
    gradients[np.arange(64), BATCH["labels"]] -= 1
    return logits, gradients


@pytest.mark.parametrize(
    "call_model",
    [
        lambda model, vectors, loss: loss(model(vectors).mul_(1)),
        lambda model, vectors, loss: loss(model.forward(vectors)),
        lambda model, vectors, loss: model(vectors, loss),
        lambda model, vectors, loss: loss(model(vectors, lambda x: {"a": vectors, "b": x})["b"]),
        lambda model, vectors, loss: model(vectors, lambda x: (loss(x), x))[0],
    ],
    ids=["in-place", "method", "internal-loss", "dictionary", "loss-and-logits"],
)
def test_logits_are_found(call_model):
    check_recorded_logits(create_runner(call_model))


@pytest.mark.parametrize(
    "call_head",
    [
        lambda head, vectors, loss: loss(functional.linear(vectors, head.weight, bias=head.bias)),
        lambda head, vectors, loss: loss(vectors @ head.weight.T + head.bias[None]),
        lambda head, vectors, loss: loss(head.forward(vectors)) + head.weight.square().sum(),
        lambda head, vectors, loss: loss(head(vectors)).detach(),
    ],
    ids=["function", "views", "penalty", "no-gradient"],
)
def test_logits_of_a_format1_task_are_found_without_a_module(call_head):
    task = create_runner(lambda model, *arguments: call_head(model.head, *arguments)).task
    check_recorded_logits(ModelRunner(wrap_format1_task(task)))


@pytest.mark.filterwarnings("ignore:.*torch.jit")
@pytest.mark.parametrize(
    "convert_head",
    [
        torch.jit.script,
        lambda head: torch.jit.trace(head, BATCH["vectors"]),
        lambda head: torch.compile(head, backend="eager"),
    ],
    ids=["script", "trace", "compile"],
)
def test_logits_of_a_compiled_module_are_found(convert_head):
    def create_model():
        model = LinearModel(CLASS_COUNT)
        model.compiled_head = convert_head(model.head)
        return model

    task = create_runner(lambda model, vectors, loss: loss(model.compiled_head(vectors))).task
    task.create_model = create_model
    check_recorded_logits(ModelRunner(wrap_format1_task(task)))


def test_logits_are_found_inside_vmap():
    task = create_runner(lambda model, vectors, loss: loss(torch.vmap(model)(vectors))).task
    check_recorded_logits(ModelRunner(wrap_format1_task(task)))


def compute_in_inference_mode(model, vectors, loss):
    with torch.inference_mode():
        return loss(model(vectors))


OPAQUE_LOSSES = {
    "numpy": lambda model, vectors, loss: loss(torch.from_numpy(model(vectors).numpy())),
    "list": lambda model, vectors, loss: torch.tensor(loss(model(vectors)).tolist()),
    "argmax": lambda model, vectors, loss: (model(vectors).argmax(dim=1) > 3).float(),
    "negative": lambda model, vectors, loss: torch.tensor((loss(model(vectors)) - 2).tolist()),
}


@pytest.mark.parametrize("call_model", [*OPAQUE_LOSSES.values(), compute_in_inference_mode])
def test_training_loss_of_a_format1_task_supplies_the_gradients(call_model):
    task = create_runner(call_model).task
    task.create_training_loss = lambda dataset, indices: ClusterTask().compute_losses
    runner = ModelRunner(wrap_format1_task(task))
    expected = runner.compute_batch_losses(runner.create_initial_weights(0), [BATCH], seed=0)
    np.testing.assert_array_equal(check_recorded_logits(runner).losses, expected)


@pytest.mark.parametrize("name", OPAQUE_LOSSES)
def test_format1_task_without_any_gradient_is_compared_by_its_losses(name):
    runner = ModelRunner(wrap_format1_task(create_runner(OPAQUE_LOSSES[name]).task))
    versions = [hash_weights(runner.create_initial_weights(seed)) for seed in range(2)]
    dataset = ClusterDataset(2, 1024)
    comparison = compare_versions(OutputCache(runner, dataset), *versions, range(1024))
    before, after = (runner.compute_mean_loss(item.weights, dataset) for item in versions)
    assert comparison.is_finite and np.isfinite(comparison.slopes).all()
    assert comparison.harms.mean() == pytest.approx(after - before, abs=1e-6)


def check_recorded_logits(runner):
    weights = runner.create_initial_weights(0)
    [outputs] = (
        OutputRecorder(runner, np.random.default_rng(0), ClusterDataset(1, 64))
        .record_outputs(weights, [(0, BATCH)])
        .values()
    )
    expected = compute_expected_arrays(weights)
    np.testing.assert_allclose((outputs.values, outputs.gradients), expected, atol=1e-5)
    return outputs


def test_loss_without_a_gradient_is_refused():
    runner = create_runner(lambda model, vectors, loss: model(vectors).argmax(dim=1).float())
    recorder = OutputRecorder(runner, np.random.default_rng(0))
    with pytest.raises(TaskError, match="not differentiable"):
        recorder.record_outputs(runner.create_initial_weights(0), [(0, BATCH)])


def test_sample_of_many_outputs_preserves_the_slope():
    runner = create_runner(lambda model, vectors, loss: loss(model(vectors)), class_count=5000)
    parent = runner.create_initial_weights(0)
    child = parent.copy()
    child.get_tensors()["head.bias"][CLASS_COUNT:] -= 1
    recorder = OutputRecorder(runner, np.random.default_rng(0))
    [before], [after] = (
        recorder.record_outputs(item, [(0, BATCH)]).values() for item in (parent, child)
    )
    assert after.values.shape == (64, 512)
    expected = -compute_expected_arrays(parent)[1][:, CLASS_COUNT:].sum()
    slope = ((after.values - before.values) * before.gradients).sum()
    assert slope == pytest.approx(expected, rel=0.03)


def test_only_a_child_is_blamed_for_its_non_finite_losses():
    runner = create_runner(lambda model, vectors, loss: loss(model(vectors)))
    finite, overflowing = runner.create_initial_weights(0), runner.create_initial_weights(0)
    overflowing.get_tensors()["head.weight"][0] = 3e38
    cache = OutputCache(runner, ClusterDataset(2, 1024))
    versions = [hash_weights(finite), hash_weights(overflowing)]
    assert not compare_versions(cache, *versions, range(64)).is_finite
    assert compare_versions(cache, *reversed(versions), range(64)).is_finite
