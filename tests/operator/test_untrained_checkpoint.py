"""With `initial_training_seconds = 0`, version 0 is the operator's checkpoint (F1746)."""

import numpy as np
import pytest
import safetensors.numpy

from mirelay.operator.genesis import inputs
from mirelay.operator.genesis.creation import create_initial_model
from mirelay.tasks.training.runner import ModelRunner
from tests.support.models import create_specification
from tests.support.operator.initial_training import REPLICAS
from tests.validation.offline_chain import ClusterDataset, ClusterTask


@pytest.mark.parametrize("optimizer", ["adamw", "natural"])
def test_checkpoint_is_not_trained(tmp_path, monkeypatch, optimizer):
    task = ClusterTask()
    task.load_dataset = lambda path: ClusterDataset(len(path.name), 2048)
    monkeypatch.setattr(inputs, "load_specified_task", lambda specification: task)
    weights = ModelRunner(task).create_initial_weights(5)
    safetensors.numpy.save_file(dict(weights.get_tensors()), path := tmp_path / "a.safetensors")
    specification = create_specification(
        tmp_path,
        REPLICAS,
        task="synthetic-images",
        step_count=8,
        checkpoint=path,
        recipe={"optimizer": optimizer},
        initial_training_seconds=0,
    )
    model = create_initial_model(specification)
    np.testing.assert_array_equal(model.weights.parameters, weights.parameters)
    assert model.training.example_count == 0
