"""A distilled timm model has two output layers, of which one can be frozen."""

import pytest
import torch

from tests.tasks.backbone_models import CLASS_NAMES, import_library
from tests.tasks.test_backbones import compute_task_logits, load_inputs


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
