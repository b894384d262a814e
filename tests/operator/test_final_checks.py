"""`network init` checks what it publishes: version 0, the task in a new process, and the data."""

import dataclasses

import numpy as np
import pytest
from PIL import Image

from mirelay.operator.initial_model import calibrate_model, check_training
from mirelay.operator.initial_training import InitialTrainer
from mirelay.operator.initialization import initialize_network
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.example_ids import count_shared_examples
from mirelay.tasks.registry import load_task
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.warmup import WarmupTrainer
from tests.operator.regression_network import create_rows, write_regression_specification
from tests.tasks.photo_files import write_photos

PROJECTION_SOURCE = """
MODULE_MATRIX = torch.eye(32) + 0.02 * torch.randn(32, 32)


class InputLayer(nn.Module):
    def __init__(self):
        super().__init__()
        matrix = torch.eye(32) + 0.02 * torch.randn(32, 32)
        self.register_buffer("matrix", {matrix}, persistent={is_persistent})

    def forward(self, features):
        return features @ self.matrix
"""


def test_version_0_whose_children_fail_the_gate_is_refused(tmp_path, monkeypatch):
    def return_other_weights(self, weights, *_):
        return dataclasses.replace(weights, parameters=weights.parameters / 1000), None

    specification = write_regression_specification(tmp_path, initial_training_seconds=1200)
    calibrate_model(specification)
    monkeypatch.setattr(InitialTrainer, "train_weights", return_other_weights)
    with pytest.raises(
        CalibrationError, match=r"refuse 5 of \d+ honest turns after version 0 \(\d as"
    ):
        calibrate_model(specification)


def test_warm_up_turn_without_a_delta_is_refused(tmp_path, monkeypatch):
    def train_turn(self, versions, *arguments):
        children.append(original_method(self, versions, *arguments))
        return versions[-1] if len(children) == 12 else children[-1]

    children, original_method = [], WarmupTrainer.train_turn
    monkeypatch.setattr(WarmupTrainer, "train_turn", train_turn)
    with pytest.raises(CalibrationError, match=r"did not change the weights.*learning rate"):
        calibrate_model(write_regression_specification(tmp_path))


@pytest.mark.parametrize("matrix", ["matrix", "MODULE_MATRIX"])
def test_random_tensor_outside_the_weights_is_refused(tmp_path, matrix):
    source = PROJECTION_SOURCE.format(matrix=matrix, is_persistent=False)
    specification = write_regression_specification(tmp_path, source)
    with pytest.raises(ConfigError, match="Two processes compute different losses"):
        check_training(specification)
    with pytest.raises(ConfigError, match="Two processes compute different losses"):
        initialize_network(specification, tmp_path / "network")
    assert not (tmp_path / "network").exists()


def test_random_persistent_buffer_is_accepted(tmp_path):
    source = PROJECTION_SOURCE.format(matrix="matrix", is_persistent=True)
    model = initialize_network(write_regression_specification(tmp_path, source), tmp_path / "out")
    assert list(model.weights.buffers) == ["0.matrix"]


def test_secret_file_that_changes_during_the_calibration_is_refused(tmp_path):
    specification = write_regression_specification(tmp_path)
    with pytest.raises(ConfigError, match="but validators would get"):
        initialize_network(
            specification,
            tmp_path / "network",
            lambda share: np.save(specification.secret_data, create_rows(1024, seed=3)),
        )


def test_reencoded_and_resized_photos_count_as_shared(tmp_path):
    training = write_photos(tmp_path / "training", range(10))
    secret = write_photos(tmp_path / "secret", range(9, 20))
    with Image.open(training / "0.jpg") as first, Image.open(training / "1.jpg") as second:
        first.save(secret / "reencoded.jpg", quality=90)
        second.resize((96, 64)).save(secret / "resized.png")
    task = load_task("masked-photos", {"preset": "micro"})
    task.pack_dataset(secret, tmp_path / "pack")
    for path in (secret, tmp_path / "pack"):
        assert count_shared_examples(task.load_dataset(training), task.load_dataset(path)) == 3
