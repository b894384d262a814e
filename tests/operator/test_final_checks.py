"""`network init` checks what it publishes: version 0, the task in a new process, and the data."""

import hashlib

import numpy as np
import pytest
from PIL import Image

from mirelay.operator.genesis.creation import (
    check_network,
    initialize_network,
)
from mirelay.operator.genesis.phases import PhaseRunner
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.data.example_ids import count_shared_examples
from mirelay.tasks.registry import load_task
from tests.operator.regression_network import create_rows, write_regression_specification
from tests.tasks.photo_files import write_photos

pytestmark = pytest.mark.slow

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


@pytest.mark.parametrize("matrix", ["matrix", "MODULE_MATRIX"])
def test_random_tensor_outside_the_weights_is_refused(tmp_path, matrix):
    source = PROJECTION_SOURCE.format(matrix=matrix, is_persistent=False)
    specification = write_regression_specification(tmp_path, source)
    with pytest.raises(ConfigError, match="Two processes compute different losses"):
        check_network(specification)
    with pytest.raises(ConfigError, match="Two processes compute different losses"):
        initialize_network(specification, tmp_path / "network")
    assert not (tmp_path / "network").exists()


def test_random_persistent_buffer_is_accepted(tmp_path):
    source = PROJECTION_SOURCE.format(matrix="matrix", is_persistent=True)
    model = initialize_network(write_regression_specification(tmp_path, source), tmp_path / "out")
    assert list(model.weights.buffers) == ["0.matrix"]


def test_secret_file_that_changes_after_its_check_has_no_effect(tmp_path):
    def overwrite_file(progress):
        if progress.label == "Training version 0":
            np.save(specification.secret_data, create_rows(1024, seed=3))

    specification = write_regression_specification(tmp_path)
    expected = np.load(specification.secret_data)
    model = initialize_network(specification, tmp_path / "network", PhaseRunner(overwrite_file))
    assert not np.array_equal(np.load(specification.secret_data), expected)
    assert np.array_equal(np.load(tmp_path / "network/validator-0/secret-data.npy"), expected)
    assert model.secret_data_hash == hashlib.sha256(expected).hexdigest()


def test_fingerprint_that_depends_on_the_process_is_refused_before_training(tmp_path):
    source = (
        "import os\nTableDataset.compute_fingerprint = lambda self: str(os.getpid() + len(self))"
    )
    specification, reports = write_regression_specification(tmp_path, source), []
    with pytest.raises(ConfigError, match="but validators would get"):
        initialize_network(specification, tmp_path / "network", PhaseRunner(reports.append))
    assert reports[-1].label == "Checking a step in a new process"
    assert len({item.label for item in reports}) == 2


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
