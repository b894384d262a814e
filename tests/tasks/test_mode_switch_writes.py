"""A write in a model's `train` or `eval` method never alters the evaluated weights (F1706)."""

import numpy as np
import pytest
import torch
from torch import nn

from mirelay.tasks.task import TaskError
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.secret_gradient import compute_mean_gradient
from tests.support.tasks.plain_pytorch import (
    ARRAY_WRITES,
    INDICES,
    INPUTS,
    WIDTH,
    WRITES,
    Model,
    RegressionTask,
    SequenceDataset,
    create_plain_model,
)


def create_task(write_weight, method_name="train", is_trainable=True):
    def switch_mode(model, *arguments):
        with torch.no_grad():
            write_weight(model.layer.weight)
        return getattr(Model, method_name)(model, *arguments)

    model_type = type("WritingModel", (Model,), {method_name: switch_mode})
    return RegressionTask(lambda: model_type(nn.Linear(WIDTH, WIDTH).requires_grad_(is_trainable)))


@pytest.mark.parametrize("method_name", ["train", "eval"])
@pytest.mark.parametrize(
    "write_weight", [lambda weight: weight.renorm_(2, 0, 0.1), ARRAY_WRITES["numpy-row"]]
)
def test_write_to_a_trainable_parameter_acts_on_a_copy(method_name, write_weight):
    task = create_task(write_weight, method_name)
    weights = (runner := ModelRunner(task)).create_initial_weights(0)
    expected_hash = weights.compute_hash()
    with torch.no_grad():
        expected = task.compute_losses(create_plain_model(task, weights).eval(), {"inputs": INPUTS})
    losses = runner.compute_losses(weights, SequenceDataset(), INDICES)
    assert compute_mean_gradient(
        runner, weights, SequenceDataset(), INDICES, task.compute_losses
    ).any()
    assert weights.compute_hash() == expected_hash
    np.testing.assert_allclose(losses, expected, rtol=1e-5)


@pytest.mark.parametrize("name", WRITES)
def test_write_to_a_frozen_parameter_is_refused(name):
    runner = ModelRunner(create_task(WRITES[name], is_trainable=False))
    weights = runner.create_initial_weights(0)
    expected = weights.frozen["layer.weight"].copy()
    with pytest.raises(TaskError, match=r"parameter 'layer\.weight'"):
        runner.compute_losses(weights, SequenceDataset(), INDICES)
    np.testing.assert_array_equal(weights.frozen["layer.weight"], expected)
