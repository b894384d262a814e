"""Version 0 is the operator's checkpoint, or `network init` refuses it."""

import json

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn

from mirelay.tasks.models.checkpoint import load_checkpoint
from mirelay.tasks.models.random_state import GlobalRandomState
from mirelay.tasks.task import TaskError, TrainingRecipe
from mirelay.tasks.training.runner import ModelRunner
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

VIT_FIELDS = {
    "hidden_size": 16,
    "intermediate_size": 16,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "image_size": 16,
    "patch_size": 4,
    "initializer_range": 0.3,
}


@pytest.fixture(autouse=True)
def seed_models():
    with GlobalRandomState(0).activate():
        yield


def update_json(path, **fields):
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))


@pytest.mark.parametrize("library", LIBRARIES)
@pytest.mark.parametrize(
    "saved_names", [["Blue", "red", "green"], ["cyan", "green", "blue", "red"], ["blue", "red"]]
)
def test_output_rows_follow_the_class_names(tmp_path, library, saved_names):
    directory = save_model(tmp_path / "model", library, "vit", len(saved_names))
    labels = dict(enumerate(saved_names))
    update_json(directory / "config.json", label_names=saved_names, id2label=labels)
    model, transform, _ = load_model(directory, library)
    runner, weights, dataset = load_inputs(directory)
    expected = compute_library_logits(model, transform, dataset)[0]
    actual = compute_task_logits(runner, weights, dataset)[0]
    for row, name in labels.items():
        if name != "cyan":
            torch.testing.assert_close(actual[CLASS_NAMES.index(name.lower())], expected[row])


def save_classifier(directory, config, processor=None):
    transformers = import_library("transformers")
    model = transformers.AutoModelForImageClassification.from_config(config)
    torch.optim.swa_utils.update_bn([torch.rand(8, 3, 32, 32)], model)
    model.save_pretrained(directory)
    processor = processor or transformers.CLIPImageProcessorPil(size=16, crop_size=16)
    processor.save_pretrained(directory)
    return directory


@pytest.mark.parametrize("model_type", ["clip", "siglip", "timm"])
def test_backbone_that_does_not_load_is_refused(tmp_path, model_type):
    if model_type == "timm":
        directory = save_model(tmp_path / "model", "timm", "resnet")
    else:
        transformers = import_library("transformers")
        config = transformers.AutoConfig.for_model(model_type, vision_config=VIT_FIELDS)
        directory = save_classifier(tmp_path / "model", config)
    import_options(directory, image_size=24)
    tensors = safetensors.torch.load((directory / "model.safetensors").read_bytes())
    tensors = {f"other.{name}": tensor for name, tensor in tensors.items()}
    safetensors.torch.save_file(tensors, directory / "model.safetensors")
    with pytest.raises(TaskError, match=r"(?i)missing"):
        import_options(directory)


def test_model_for_bgr_input_keeps_its_outputs(tmp_path):
    transformers = import_library("transformers")
    config = transformers.MobileViTConfig(
        image_size=32,
        hidden_sizes=[8] * 3,
        neck_hidden_sizes=[8] * 7,
        output_stride=8,
        initializer_range=0.2,
    )
    processor = transformers.MobileViTImageProcessorPil(size=32, crop_size=32)
    directory = save_classifier(tmp_path / "model", config, processor)
    model, transform, _ = load_model(directory, "transformers")
    runner, weights, dataset = load_inputs(directory, class_names=CLASS_NAMES[:2])
    torch.testing.assert_close(
        compute_task_logits(runner, weights, dataset),
        compute_library_logits(model, transform, dataset),
    )


def test_unsupported_preprocessing_is_refused(tmp_path, monkeypatch):
    directory = save_model(tmp_path / "model", "transformers", "vit")
    processor = import_library("transformers").AutoImageProcessor.from_pretrained(directory)
    original = type(processor).preprocess

    def preprocess(*arguments, **options):
        return {"pixel_values": original(*arguments, **options)["pixel_values"].tanh()}

    monkeypatch.setattr(type(processor), "preprocess", preprocess)
    with pytest.raises(TaskError, match="Version 0 would differ from tiny in its own library"):
        import_options(directory)


def test_adapter_beside_the_model_is_named(tmp_path):
    directory = save_model(tmp_path / "model", "transformers", "vit")
    add_adapters(load_model(directory, "transformers")[0]).save_pretrained(directory)
    with pytest.raises(TaskError, match=r"contains a peft adapter.*merge_and_unload"):
        import_options(directory)


class ColorDataset:
    """The label is the brightest channel."""

    def __len__(self):
        return 256

    def load_batch(self, indices):
        labels = torch.from_numpy(indices % 3)
        images = torch.eye(3)[labels, :, None, None].expand(-1, -1, 16, 16)
        return {"images": images, "labels": labels}


class CustomTask:
    recipe = TrainingRecipe()

    def __init__(self, create_model, **attributes):
        vars(self).update(attributes, create_model=create_model)

    def compute_logits(self, model, batch):
        output = model(batch["images"])
        return getattr(output, "logits", output)

    def compute_losses(self, model, batch, generator):
        logits = self.compute_logits(model, batch)
        return nn.functional.cross_entropy(logits, batch["labels"], reduction="none")


def create_vit(**fields):
    transformers = import_library("transformers")
    fields = {"id2label": dict(enumerate(CLASS_NAMES))} | VIT_FIELDS | fields
    return transformers.ViTForImageClassification(transformers.ViTConfig(**fields))


def add_adapters(model):
    peft = import_library("peft")
    config = peft.LoraConfig(target_modules=["fc1"], modules_to_save=["classifier"])
    return peft.get_peft_model(model, config)


@pytest.mark.parametrize("wrap_model", [lambda model: model, nn.Sequential, add_adapters])
@pytest.mark.parametrize("name", ["", "model.safetensors", "renamed.safetensors"])
def test_custom_task_loads_what_save_pretrained_writes(tmp_path, wrap_model, name):
    (original := create_vit().eval()).save_pretrained(
        tmp_path, max_shard_size=10**9 if name else 5000
    )
    if name:
        (tmp_path / "model.safetensors").rename(tmp_path / name)
    runner = ModelRunner(CustomTask(lambda: wrap_model(create_vit())))
    weights = load_checkpoint(runner, tmp_path / name, 0, ColorDataset)
    expected = original(ColorDataset().load_batch(np.arange(1))["images"]).logits
    torch.testing.assert_close(compute_task_logits(runner, weights, ColorDataset()), expected)


@pytest.mark.parametrize("wrap_model", [lambda model: model, add_adapters])
@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"num_attention_heads": 4}, "Version 0 would differ"),
        ({"hidden_act": "relu"}, "Version 0 would differ"),
        ({"num_hidden_layers": 1}, "Version 0 would differ"),
        ({"num_hidden_layers": 3}, r"layers\.2.* is missing"),
    ],
)
def test_custom_task_with_another_architecture_is_refused(tmp_path, wrap_model, fields, message):
    create_vit().save_pretrained(tmp_path)
    runner = ModelRunner(CustomTask(lambda: wrap_model(create_vit(**fields))))
    with pytest.raises(TaskError, match=message):
        load_checkpoint(runner, tmp_path, 0, ColorDataset)


def test_custom_task_may_replace_the_head_but_not_reorder_it(tmp_path):
    (original := create_vit()).save_pretrained(tmp_path)
    task = CustomTask(
        lambda: create_vit(id2label=dict(enumerate("abcd"))), head_prefix="classifier."
    )
    tensors = load_checkpoint(ModelRunner(task), tmp_path, 0, ColorDataset).get_tensors()
    name = "vit.embeddings.cls_token"
    np.testing.assert_array_equal(tensors[name], original.state_dict()[name])
    runner = ModelRunner(CustomTask(create_vit, class_names=sorted(CLASS_NAMES)))
    with pytest.raises(TaskError, match=r"has \['red', 'green', 'blue'\]"):
        load_checkpoint(runner, tmp_path, 0, ColorDataset)


def test_reordered_classes_are_found_without_their_names(tmp_path):
    def create_model():
        return nn.Sequential(nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(3, 3, bias=False))

    def load_head(weight):
        safetensors.torch.save_file({"2.weight": weight}, tmp_path / "model")
        runner = ModelRunner(CustomTask(create_model, class_names=CLASS_NAMES))
        load_checkpoint(runner, tmp_path / "model", 0, ColorDataset)

    load_head(torch.eye(3))
    load_head(torch.zeros(3, 3))
    with pytest.raises(TaskError, match=r"100% with class_names=\['blue', 'green', 'red'\]"):
        load_head(torch.eye(3).flip(0))
