"""Converts a library's model directory to a network's task options and weights."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any, cast

import safetensors.torch
import torch
from PIL import Image

from mirelay.tasks.models.checkpoint import MATCHED_CLASSES_KEY
from mirelay.tasks.models.random_state import GlobalRandomState
from mirelay.tasks.photos.backbones.libraries import LIBRARIES, PretrainedModel
from mirelay.tasks.photos.backbones.task import BackboneTask
from mirelay.tasks.photos.options import PhotoClassOptions
from mirelay.tasks.pretrained.errors import report_library_errors
from mirelay.tasks.pretrained.sources import ModelSource
from mirelay.tasks.pretrained.task import describe_backbone
from mirelay.tasks.pretrained.tuning import configure_tuning, select_default_modules
from mirelay.tasks.pretrained.verification import (
    check_equal_outputs,
    reject_adapter,
    sample_indices,
)
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import parse_options


def import_model(
    source: ModelSource,
    task_options: Mapping[str, Any],
    checkpoint: Path,
    seed: int,
    training_data: Path,
) -> dict[str, Any]:
    """Write `checkpoint`, and return options that build its model without `directory`."""
    directory, name = source.directory, source.name
    reject_adapter(directory)
    size = task_options.get("image_size")
    action = f"Cannot load {name}" + (f" at image_size={size}" if size else "")
    with report_library_errors(action), GlobalRandomState(seed).activate():
        config = json.loads((directory / "config.json").read_bytes())
        library = "timm" if "architecture" in config else "transformers"
        # The placeholder, which freezes everything, applies until the model's blocks are known.
        fields: dict[str, Any] = {
            "trainable_modules": (),
            "view_count": 1,
            "pixel_format": "library",
        }
        fields |= task_options
        fields["backbone"] = {"name": name, "library": library}
        options = parse_options("photo-classes", fields, PhotoClassOptions)
        pretrained = LIBRARIES[library].load_model(directory, options)
        size = fields["image_size"] = pretrained.image_size
        if "trainable_modules" not in task_options:
            fields["trainable_modules"] = select_default_modules(
                pretrained.model, options.lora_rank
            )
        fields["backbone"].update(
            describe_backbone(source, library, pretrained.config, pretrained.model),
            mean=[round(value, 6) for value in pretrained.mean],
            std=[round(value, 6) for value in pretrained.std],
        )
        images = torch.zeros(1, 3, size, size)
        with report_library_errors(f"{name} does not support image_size={size}"), torch.no_grad():
            pretrained.model.eval()(images)
        model = configure_tuning(
            pretrained.model, fields["trainable_modules"], options.lora_rank, trains_head=True
        ).eval()
    if rank := options.lora_rank:
        action = f"{name} does not support lora_rank={rank}; omit it. With adapters, it raises"
        with report_library_errors(action), torch.no_grad():
            model(images)
    _compare_with_original(model, pretrained, name, fields, training_data)
    metadata = {MATCHED_CLASSES_KEY: "true"} if pretrained.is_order_known else None
    safetensors.torch.save_model(model, str(checkpoint), metadata)
    return fields


@torch.no_grad()
def _compare_with_original(
    converted: torch.nn.Module,
    pretrained: PretrainedModel,
    name: str,
    task_options: Mapping[str, Any],
    training_data: Path,
) -> None:
    """Build the model as other machines do. Both models receive the same central squares."""
    task = cast(BackboneTask, load_task("photo-classes", task_options))
    model = task.create_model().eval()
    model.load_state_dict(converted.state_dict())
    dataset = task.load_dataset(training_data)
    batch = dataset.load_batch(sample_indices(dataset))
    with report_library_errors(f"Cannot evaluate {name} in its own library"):
        images = [Image.fromarray(pixels) for pixels in batch["images"].numpy()]
        expected = pretrained.compute_original_logits(images)
    cause = "Omit image_size. Otherwise, a setting of the model or its processor is unsupported."
    check_equal_outputs(task.compute_logits(model, batch), expected, name, cause)
