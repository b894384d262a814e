"""A specification needs only a pretrained model and two datasets."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.inputs import load_training_inputs
from mirelay.operator.genesis.staging import stage_inputs
from mirelay.operator.genesis.trained_modules import (
    BlockCost,
    measure_block_costs,
    select_trained_modules,
)
from mirelay.protocol.config_files import ConfigError, load_config
from tests.tasks.backbone_models import save_model
from tests.tasks.photo_files import write_photos
from tests.tasks.sequence_models import create_conversation, save_chat_model, write_records


def load_specification(directory):
    path = directory / "network.toml"
    path.write_text('checkpoint = "model"\ntraining_data = "training"\nsecret_data = "secret"')
    return load_config(path, NetworkSpecification)


@pytest.fixture
def chat_specification(tmp_path):
    save_chat_model(tmp_path / "model")
    for name in ("training", "secret"):
        (tmp_path / name).mkdir()
        write_records(tmp_path / name / "data.jsonl", create_conversation(name, "Hello"))
    return load_specification(tmp_path)


def test_image_model_gets_the_classes_of_the_training_directory(tmp_path):
    save_model(tmp_path / "model", "transformers", "resnet")
    (tmp_path / "secret").mkdir()
    for seed, name in enumerate(["dog", "Cat", ".ipynb_checkpoints", "@eaDir", "trash"]):
        write_photos(tmp_path / "training" / name, [seed])
    with stage_inputs(load_specification(tmp_path)) as staged:
        assert (staged.task, len(staged.replicas)) == ("photo-classes", 3)
        assert staged.task_options["class_names"] == ["Cat", "dog", "trash"]


def test_model_without_a_built_in_task_is_refused(chat_specification):
    (chat_specification.checkpoint / "config.json").write_text('{"model_type": "bert"}')
    with pytest.raises(ConfigError, match=r"'bert'\. Set task"), stage_inputs(chat_specification):
        pass


@pytest.mark.parametrize(("uplink_mbit_s", "uses_adapters"), [(20, False), (0.01, True)])
def test_adapters_replace_blocks_that_no_upload_fits(
    chat_specification, uplink_mbit_s, uses_adapters
):
    specification = replace(chat_specification, uplink_mbit_s=uplink_mbit_s, turn_seconds=1)
    with stage_inputs(specification) as staged:
        names = load_training_inputs(staged).weights.manifest.parameter_slices
    assert staged.task == "chat"
    assert {".lora_" in name for name in names} == {uses_adapters}
    assert any("layers.0." in name for name in names)


def test_explicit_modules_are_kept(chat_specification):
    options = {"trainable_modules": ["model.norm"]}
    with stage_inputs(replace(chat_specification, task_options=options)) as staged:
        assert staged.task_options["trainable_modules"] == ["model.norm"]


@pytest.mark.parametrize(
    ("block_cost", "expected_count", "cause"),
    [
        ((1, 1, 1), 8, "8 of 8 blocks."),
        ((1, 1e9, 1), 3, "time, at turn_seconds=60"),
        ((1, 1, 3e7), 5, "memory"),
        ((12_000_000, 1, 1), 2, "uplink_mbit_s=20"),
        ((67_112_960, 1, 1), 1, "train the top 1 of 8"),  # As in SmolLM2-1.7B.
    ],
)
def test_scarcest_resource_limits_the_blocks(tmp_path, block_cost, expected_count, cause):
    costs = [
        BlockCost(str(8 - count), *(count * item for item in block_cost)) for count in range(1, 9)
    ]
    options, explanation = select_trained_modules(load_specification(tmp_path), costs, batch_size=8)
    assert options == {"trainable_modules": list("01234567")[-expected_count:]}
    assert cause in explanation


def test_cost_of_a_block_includes_the_layers_above_it():
    blocks = [nn.Sequential(*(nn.Linear(8, 8, bias=False) for _ in range(2))) for _ in range(2)]
    task = SimpleNamespace(
        create_model=lambda: nn.Sequential(*blocks, nn.Linear(8, 3, bias=False)),
        compute_losses=lambda model, batch, generator: model(batch).sum(dim=1),
    )
    dataset = MagicMock(load_batch=lambda indices: torch.ones(len(indices), 8))
    dataset.__len__.return_value = 10
    assert measure_block_costs(task, dataset) == [
        BlockCost("1", 128, 2 * (128 + 24), 3 * 32),
        BlockCost("0", 256, 2 * (256 + 24), 5 * 32),
    ]
