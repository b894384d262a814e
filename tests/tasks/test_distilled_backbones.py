"""A distilled model has two output layers, of which one can be frozen."""

import numpy as np
import pytest
import torch

from mirelay.tasks.models.random_state import GlobalRandomState
from mirelay.tasks.training.runner import ModelRunner
from tests.support.tasks.backbones import compute_task_logits, load_inputs
from tests.tasks.backbone_models import (
    CLASS_NAMES,
    compute_library_logits,
    import_library,
    load_model,
)

CONFIG_FIELDS = {
    "swiftformer": {"depths": [1] * 4, "embed_dims": [16, 24, 32, 48], "image_size": 32},
    "deit": {"num_hidden_layers": 1, "hidden_size": 24, "intermediate_size": 8, "image_size": 32},
    "levit": {"depths": [1] * 3, "initializer_range": 0.1},
}
DISTILLED_CLASS_NAMES = [
    "SwiftFormerForImageClassification",
    "DeiTForImageClassificationWithTeacher",
    "LevitForImageClassificationWithTeacher",
]


def save_transformers_model(directory, class_name, class_count):
    transformers = import_library("transformers")
    model_type = getattr(transformers, class_name)
    fields = CONFIG_FIELDS[model_type.config_class.model_type]
    config = model_type.config_class(num_labels=class_count, **fields)
    with GlobalRandomState(0).activate():
        model = model_type(config)
        # As in a pretrained model, the statistics of BatchNorm match its inputs.
        torch.optim.swa_utils.update_bn([torch.randn(4, 3, *[config.image_size] * 2)], model)
    model.save_pretrained(directory)
    transformers.CLIPImageProcessorPil(
        size=config.image_size, crop_size=config.image_size, image_mean=0.5, image_std=0.5
    ).save_pretrained(directory)
    return model


@pytest.mark.parametrize("options", [{"lora_rank": 2}, {"trainable_modules": ["blocks.0"]}])
@pytest.mark.parametrize("class_count", [5, len(CLASS_NAMES)])
def test_frozen_output_layer_adds_no_random_logits(tmp_path, options, class_count):
    timm = import_library("timm")
    model = timm.create_model("deit_tiny_distilled_patch16_224", depth=1, num_classes=class_count)
    timm.models.save_for_hf(model, tmp_path / "model", safe_serialization=True)
    runner, weights, dataset = load_inputs(tmp_path / "model", **options)
    weights.parameters[:] = 0  # Everything that turns train.
    is_pretrained = class_count == len(CLASS_NAMES)
    assert bool(torch.any(compute_task_logits(runner, weights, dataset))) is is_pretrained


@pytest.mark.parametrize("class_name", DISTILLED_CLASS_NAMES)
@pytest.mark.parametrize("lora_rank", [None, 2])
@pytest.mark.parametrize("class_count", [5, len(CLASS_NAMES)])
def test_frozen_transformers_head_adds_no_random_logits(
    tmp_path, class_name, lora_rank, class_count
):
    model = save_transformers_model(tmp_path / "model", class_name, class_count)
    patterns = [model.base_model_prefix]
    runner, weights, dataset = load_inputs(
        tmp_path / "model", trainable_modules=patterns, lora_rank=lora_rank
    )

    def compute_head_outputs(model, batch):
        heads = [
            item
            for item in model.modules()
            if isinstance(item, torch.nn.Linear) and item.out_features == len(CLASS_NAMES)
        ]
        return [head(torch.ones(head.in_features)) for head in (heads[0], heads[-1])]

    batches = [dataset.load_batch(np.arange(1))]
    ((frozen, trained),) = runner.map_batches(weights, batches, compute_head_outputs)
    assert (bool(frozen.any()), bool(trained.any())) == (class_count == len(CLASS_NAMES), True)


@pytest.mark.parametrize(
    "class_name",
    [*DISTILLED_CLASS_NAMES, "DeiTForImageClassification", "LevitForImageClassification"],
)
def test_imported_classifier_has_the_original_logits(tmp_path, class_name):
    save_transformers_model(tmp_path / "model", class_name, len(CLASS_NAMES))
    model, transform, _ = load_model(tmp_path / "model", "transformers")
    runner, weights, dataset = load_inputs(tmp_path / "model")
    torch.testing.assert_close(
        compute_task_logits(runner, weights, dataset),
        compute_library_logits(model, transform, dataset),
        rtol=1e-3,
        atol=1e-3,
    )


def test_evaluation_does_not_depend_on_previous_weights(tmp_path):
    """In evaluation mode, LeViT caches its attention biases."""
    save_transformers_model(tmp_path / "model", "LevitForImageClassification", len(CLASS_NAMES))
    runner, parent, dataset = load_inputs(tmp_path / "model")
    child = parent.copy()
    child.parameters[:] += np.random.default_rng(0).normal(0, 0.01, len(child.parameters))
    expected = compute_task_logits(ModelRunner(runner.task), child, dataset)
    compute_task_logits(runner, parent, dataset)
    assert torch.equal(compute_task_logits(runner, child, dataset), expected)
