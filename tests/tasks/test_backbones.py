"""Pretrained models, from their library's directory to a task and back."""

import sys

import numpy as np
import pytest
import safetensors.torch
import torch

from mirelay.tasks.pretrained.export import export_model
from mirelay.tasks.pretrained.sources import download_model
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import start_recipe_session
from mirelay.weights.snapshot import save_weights
from tests.support.tasks.backbones import (
    LIBRARIES,
    compute_task_logits,
    import_options,
    load_inputs,
)
from tests.tasks.backbone_models import (
    CLASS_NAMES,
    compute_library_logits,
    import_library,
    load_model,
    save_model,
)


@pytest.mark.parametrize("library", LIBRARIES)
def test_imported_model_has_the_outputs_of_the_original(tmp_path, library):
    directory = save_model(tmp_path / "model", library, "vit", class_count=len(CLASS_NAMES))
    model, transform, _ = load_model(directory, library)
    runner, weights, dataset = load_inputs(directory)
    torch.testing.assert_close(
        compute_task_logits(runner, weights, dataset),
        compute_library_logits(model, transform, dataset),
    )


@pytest.mark.parametrize("library", LIBRARIES)
@pytest.mark.parametrize("architecture", ["vit", "resnet"])
@pytest.mark.parametrize("lora_rank", [None, 2])
def test_export_has_the_outputs_of_the_trained_model(tmp_path, library, architecture, lora_rank):
    directory = save_model(tmp_path / "model", library, architecture)
    runner, initial, dataset = load_inputs(directory, image_size=20, lora_rank=lora_rank)
    overrides = {"batch_size": 2, "learning_rate": 0.01, "label_counts": ()}
    recipe = create_recipe(runner.task, overrides)
    with start_recipe_session(runner, recipe, initial, dataset, np.arange(1), seed=0) as session:
        session.run_step()
        weights = session.take_snapshot()
    save_weights(weights, tmp_path / "weights")
    export_model(runner.task, tmp_path / "weights", tmp_path / "export", tmp_path / "export")

    expected = compute_task_logits(runner, weights, dataset)
    assert not expected.allclose(compute_task_logits(runner, initial, dataset), atol=0.01)
    model, transform, class_names = load_model(tmp_path / "export", library)
    assert class_names == CLASS_NAMES
    torch.testing.assert_close(compute_library_logits(model, transform, dataset), expected)
    if lora_rank:
        base, _, _ = load_model(tmp_path / "export/base", library)
        model = import_library("peft").PeftModel.from_pretrained(base, tmp_path / "export/adapter")
        torch.testing.assert_close(compute_library_logits(model, transform, dataset), expected)
    if lora_rank and library == "transformers":
        model = import_library("peft").AutoPeftModel.from_pretrained(tmp_path / "export/adapter")
        torch.testing.assert_close(compute_library_logits(model, transform, dataset), expected)


@pytest.mark.parametrize(("library", "architecture"), [("timm", "eva"), ("transformers", "vit")])
def test_export_omits_adapters_that_validators_never_evaluate(
    tmp_path, monkeypatch, library, architecture
):
    """EVA reads the weight of `qkv` without calling that layer. The ViT imitates that."""
    monkeypatch.setattr(
        import_library("transformers").models.vit.modeling_vit.ViTMLP,
        "forward",
        lambda module, inputs: module.fc2((inputs @ module.fc1.weight.T).relu()),
    )
    directory = save_model(tmp_path / "model", library, architecture)
    runner, weights, dataset = load_inputs(directory, lora_rank=2)
    weights.parameters[:] += np.random.default_rng(0).normal(0, 0.3, len(weights.parameters))
    save_weights(weights, tmp_path / "weights")
    export_model(runner.task, tmp_path / "weights", tmp_path / "export", tmp_path / "export")
    expected = compute_task_logits(runner, weights, dataset)
    model, transform, _ = load_model(tmp_path / "export", library)
    base, _, _ = load_model(tmp_path / "export/base", library)
    adapted = import_library("peft").PeftModel.from_pretrained(base, tmp_path / "export/adapter")
    for item in (model, adapted.merge_and_unload()):
        logits = compute_library_logits(item, transform, dataset)
        torch.testing.assert_close(logits, expected, atol=1e-3, rtol=0)


@pytest.mark.parametrize("lora_rank", [None, 2])
def test_only_the_selected_modules_and_the_head_are_trainable(tmp_path, lora_rank):
    directory = save_model(tmp_path / "model", "transformers", "vit")
    runner, _, _ = load_inputs(directory, trainable_modules=["*.layers.1"], lora_rank=lora_rank)
    names = [name for name in runner.manifest.parameter_slices if "classifier" not in name]
    assert 0 < len(names) == len(runner.manifest.parameter_slices) - 2
    assert all(".layers.1." in name and ("lora_" in name) == bool(lora_rank) for name in names)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"image_size": 8, "preset": "tiny"}, "do not apply to a pretrained model"),
        ({"trainable_modules": ["layer4"]}, "matches no module.* vit.layers.0, vit.layers.1"),
        ({"trainable_modules": [], "lora_rank": 2}, "requires a linear or convolutional layer"),
    ],
)
def test_invalid_option_is_refused(tmp_path, options, message):
    with pytest.raises(TaskError, match=message):
        import_options(save_model(tmp_path / "model", "transformers", "vit"), **options)


def test_top_block_and_head_are_trained_by_default(tmp_path):
    options = import_options(save_model(tmp_path / "model", "transformers", "vit"))
    assert options.pop("trainable_modules") == ["vit.layers.1"]
    # The ledger of a network of 0.3.0 omits the option.
    model = load_task("photo-classes", options).create_model()
    assert all(parameter.requires_grad for parameter in model.parameters())


def test_revision_selects_and_records_a_commit(tmp_path, monkeypatch):
    commits = {None: "a" * 40, "v1": "b" * 40}
    monkeypatch.setattr(
        "huggingface_hub.snapshot_download", lambda _, revision, **__: tmp_path / commits[revision]
    )
    monkeypatch.setattr("huggingface_hub.get_cached_repo_tree", lambda *_, **__: [])
    assert download_model("owner/name")[1:] == ("owner/name", "a" * 40)
    assert download_model("owner/name@v1")[1:] == ("owner/name", "b" * 40)


def test_missing_pretrained_tensor_is_refused(tmp_path):
    path = save_model(tmp_path / "model", "transformers", "vit") / "model.safetensors"
    tensors = safetensors.torch.load(path.read_bytes())
    del tensors["vit.layernorm.weight"]
    safetensors.torch.save_file(tensors, path)
    with pytest.raises(TaskError, match=r"vit\.layernorm\.weight is missing"):
        import_options(path.parent)


def test_missing_extra_and_incompatible_version_are_named(tmp_path, monkeypatch):
    options = import_options(save_model(tmp_path / "model", "transformers", "vit"), lora_rank=2)
    options["backbone"] |= {"library_version": "4.0", "shapes_hash": "0"}
    with pytest.raises(TaskError, match=r"for transformers 4\.0.* other names or shapes"):
        load_task("photo-classes", options).create_model()
    monkeypatch.setitem(sys.modules, "peft", None)
    with pytest.raises(TaskError, match=r"Run `pip install .*peft`"):
        load_task("photo-classes", options)


def test_config_cannot_select_code_in_transformers(tmp_path):
    options = import_options(save_model(tmp_path / "model", "transformers", "vit"))
    config = options["backbone"]["config"]
    config |= {"auto_map": {"AutoModelForImageClassification": "a.B"}, "attn_implementation": "c"}
    model = load_task("photo-classes", options).create_model()
    assert model.config._attn_implementation == "sdpa"
    assert not hasattr(model.config, "auto_map")
    config["hidden_act"] = "owner/repository"
    with pytest.raises(TaskError, match="must not contain a slash"):
        load_task("photo-classes", options)


def test_config_cannot_select_a_file_in_timm(tmp_path):
    options = import_options(save_model(tmp_path / "model", "timm", "resnet"))
    options["backbone"]["config"]["model_args"]["checkpoint_path"] = "absent.pth"
    with pytest.raises(TaskError, match="multiple values for keyword argument 'checkpoint_path'"):
        load_task("photo-classes", options).create_model()


@pytest.mark.parametrize(
    ("options", "expected_rate"),
    [({}, None), ({"lora_rank": 2}, 0.001), ({"lora_rank": 2, "learning_rate": 0.02}, 0.02)],
)
def test_only_adapters_have_a_default_learning_rate(options, expected_rate):
    backbone = {"name": "vit", "library": "transformers"}
    task = load_task("photo-classes", {"class_names": CLASS_NAMES, "backbone": backbone, **options})
    assert task.get_recipe_defaults(is_pretrained=True).get("learning_rate") == expected_rate


@pytest.mark.parametrize(
    ("architecture", "fields", "message"),
    [
        ("mobilenet_v1", {"depth_multiplier": 0.25}, "does not support lora_rank=2; omit it"),
        ("bit", {"depths": [1], "hidden_sizes": [128]}, "subclasses and grouped convolutions"),
    ],
)
def test_model_without_support_for_adapters_names_that_cause(
    tmp_path, architecture, fields, message
):
    transformers, directory = import_library("transformers"), tmp_path / "model"
    config = transformers.AutoConfig.for_model(architecture, **fields)
    transformers.AutoModelForImageClassification.from_config(config).save_pretrained(directory)
    transformers.CLIPImageProcessorPil(size=32, crop_size=32).save_pretrained(directory)
    with pytest.raises(TaskError, match=message):
        import_options(directory, lora_rank=2)
