"""Models and checkpoints that their libraries load are not refused."""

import json

import pytest
import safetensors.torch

from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.staging import import_pretrained_model
from mirelay.protocol.config_files import load_config
from mirelay.tasks.models.checkpoint import load_checkpoint
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.snapshot import save_weights
from tests.support.tasks.backbones import import_options
from tests.support.tasks.chat import import_chat
from tests.tasks.backbone_models import save_model


def test_field_that_transformers_stores_under_an_alias_is_kept(tmp_path):
    fields = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 8}
    runner, _, _ = import_chat(tmp_path, {"model_type": "qwen3_moe", **fields})
    assert runner.task.create_base_model().config.num_experts == 4


@pytest.mark.parametrize("name", ["", "model.safetensors.index.json"])
def test_sharded_checkpoint_loads_without_transformers(tmp_path, name):
    runner = ModelRunner(load_task("masked-photos", {"preset": "micro"}))
    save_weights(weights := runner.create_initial_weights(0), tmp_path / "whole")
    tensors = safetensors.torch.load_file(tmp_path / "whole")
    weight_map = {key: f"{index % 2}.safetensors" for index, key in enumerate(tensors)}
    for file_name in set(weight_map.values()):
        shard = {key: item for key, item in tensors.items() if weight_map[key] == file_name}
        safetensors.torch.save_file(shard, tmp_path / file_name)
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    assert load_checkpoint(runner, tmp_path / name, 1).compute_hash() == weights.compute_hash()
    (tmp_path / "1.safetensors").unlink()
    with pytest.raises(TaskError, match=r"cannot read checkpoint .*1\.safetensors"):
        load_checkpoint(runner, tmp_path / name, 1)


def test_image_size_of_timm_dinov2_is_accepted(tmp_path):
    directory = save_model(tmp_path / "model", "transformers", "resnet")
    assert import_options(directory, image_size=518)["image_size"] == 518


def test_preset_takes_its_class_names_from_training_data(tmp_path):
    for name in ("training/dog", "training/cat"):
        (tmp_path / name).mkdir(parents=True)
    (path := tmp_path / "network.toml").write_text(
        f"name = 'a'\ntask = 'photo-classes'\ntraining_data = '{tmp_path / 'training'}'\n"
        "secret_data = 'secret'\nreplicas = [{ port = 7400, internal_port = 7401 }]"
    )
    specification = import_pretrained_model(load_config(path, NetworkSpecification), path)
    assert specification.task_options == {"class_names": ["cat", "dog"]}
