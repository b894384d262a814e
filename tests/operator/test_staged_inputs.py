"""`network init` with photo directories, checkpoints and task files."""

import dataclasses
import hashlib

import pytest
from msgspec.structs import replace

from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.operator.configuration.specification import ReplicaSpecification
from mirelay.operator.genesis import checks, creation
from mirelay.operator.genesis.creation import check_network, initialize_network
from mirelay.operator.genesis.inputs import compute_source_hash
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validator.secret_data import load_secret_data
from mirelay.weights.snapshot import save_weights
from tests.support.models import create_specification, create_stub_model
from tests.tasks.photo_files import write_photos

REPLICAS = (ReplicaSpecification(port=1, internal_port=2),)
OPTIONS = {"image_size": 16}
SOURCE = b"from mirelay.tasks.photos.tasks import create_masked_task as create_task\n"


@pytest.fixture
def specification(tmp_path):
    (tmp_path / "my task.py").write_bytes(SOURCE.replace(b"\n", b"\r\n"))
    return create_specification(
        tmp_path,
        REPLICAS,
        task="custom-photos",
        task_file=tmp_path / "my task.py",
        task_options=OPTIONS,
        training_data=write_photos(tmp_path / "training", range(12, 22)),
        secret_data=write_photos(tmp_path / "secret.2024", range(4, 8)),
        public_data=write_photos(tmp_path / "public", range(8, 12)),
    )


@pytest.mark.slow
def test_network_holds_the_packs_the_checkpoint_and_the_pinned_file(
    specification, tmp_path, monkeypatch, caplog
):
    def skip_fitting(staged, inputs, phases):
        specification.task_file.write_text("An edit during the training is not pinned.")
        return dataclasses.replace(
            create_stub_model(),
            weights=inputs.weights,
            secret_data_hash=inputs.secret_data.compute_fingerprint(),
            source_hash=compute_source_hash(staged),
        )

    def record_genesis(directory, genesis, blob_paths):
        published.update(genesis=genesis, blob_count=len(blob_paths))

    published = {}
    monkeypatch.setattr(creation, "_fit_checked_model", skip_fitting)
    monkeypatch.setattr(creation, "_check_model", lambda *_: None)  # The stub has no limits.
    monkeypatch.setattr(checks, "check_datasets", lambda *_: None)  # They are too small.
    monkeypatch.setattr(
        "mirelay.operator.genesis.directories.initialize_data_directory", record_genesis
    )
    task = load_task("masked-photos", OPTIONS)
    pretrained = ModelRunner(task).create_initial_weights(7)
    save_weights(pretrained, tmp_path / "checkpoint")
    specification = replace(specification, checkpoint=tmp_path / "checkpoint", uplink_mbit_s=1e3)
    layout = NetworkLayout(tmp_path / "network")
    initialize_network(specification, layout.directory)

    genesis = published["genesis"]
    assert genesis.weights_hash == pretrained.compute_hash()
    assert genesis.task.source_hash == hashlib.sha256(SOURCE).hexdigest()
    assert (genesis.task.public_data, published["blob_count"]) == (None, 1)
    assert "public_data is neither used nor published" in caplog.text
    config = load_config(layout.get_config_path(Role.VALIDATOR, 0), ValidatorConfig)
    assert config.task_file.read_bytes() == SOURCE
    assert config.secret_data.is_file()
    assert len(load_secret_data(task, config.secret_data, genesis.task.secret_data_hash)) == 4
    names = sorted(path.name for path in layout.directory.iterdir())
    assert names == ["operator", "replica-0", "validator-0"]


def test_secret_photo_in_the_training_directory_is_refused(specification, tmp_path, monkeypatch):
    monkeypatch.setattr(checks, "MIN_SECRET_EXAMPLE_COUNT", 4)
    monkeypatch.setattr(checks, "MIN_TRAINING_EXAMPLE_COUNT", 4)
    write_photos(specification.training_data / "album", [4, 5])
    with pytest.raises(ConfigError, match="training_data share 2 examples"):
        initialize_network(specification, tmp_path / "network")
    assert not (tmp_path / "network").exists()


def test_dry_run_refuses_a_checkpoint_of_another_model(specification, tmp_path):
    runner = ModelRunner(load_task("masked-photos", {"preset": "micro"}))
    save_weights(runner.create_initial_weights(0), tmp_path / "checkpoint")
    with pytest.raises(TaskError, match="does not match the task's model"):
        check_network(replace(specification, checkpoint=tmp_path / "checkpoint", parameters={}))
