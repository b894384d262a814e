"""Converts between a library's model directory and a network's task options and weights."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any, cast

import msgspec
import safetensors.torch
import torch
from PIL import Image

from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.checkpoint import MATCHED_CLASSES_KEY
from mirelay.tasks.memory_guard import limit_model_memory
from mirelay.tasks.photos.backbones.extras import import_extra
from mirelay.tasks.photos.backbones.libraries import LIBRARIES, PretrainedModel
from mirelay.tasks.photos.backbones.task import BackboneTask, hash_tensor_shapes
from mirelay.tasks.photos.backbones.tuning import clear_unused_adapters, configure_tuning
from mirelay.tasks.photos.options import Backbone, PhotoClassOptions
from mirelay.tasks.pinning import load_pinned_task
from mirelay.tasks.pretrained.errors import report_library_errors
from mirelay.tasks.pretrained.verification import (
    check_equal_outputs,
    reject_adapter,
    sample_indices,
)
from mirelay.tasks.random_state import GlobalRandomState
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError, parse_options


def download_model(repository: str) -> Path:
    """Return a directory in the hub's cache. Neither code nor pickles are downloaded."""
    try:
        hub = import_extra("huggingface_hub")
    except TaskError as error:
        raise TaskError(
            f"pretrained_model={repository!r} requires Mirelay's extra `timm` or `transformers`."
        ) from error
    with report_library_errors(f"Cannot download pretrained_model={repository!r}"):
        return Path(hub.snapshot_download(repository, allow_patterns=["*.json", "*.safetensors"]))


def import_model(
    directory: Path,
    name: str,
    task_options: Mapping[str, Any],
    checkpoint: Path,
    seed: int,
    training_data: Path,
) -> dict[str, Any]:
    """Write `checkpoint`, and return options that build its model without `directory`."""
    reject_adapter(directory)
    size = task_options.get("image_size")
    action = f"Cannot load {name}" + (f" at image_size={size}" if size else "")
    with report_library_errors(action), GlobalRandomState(seed).activate():
        config = json.loads((directory / "config.json").read_bytes())
        backbone = Backbone(
            name=name, library="timm" if "architecture" in config else "transformers"
        )
        fields = {**task_options, "backbone": msgspec.to_builtins(backbone)}
        options = parse_options("photo-classes", fields, PhotoClassOptions)
        pretrained = LIBRARIES[backbone.library].load_model(directory, options)
        size = fields["image_size"] = pretrained.image_size
        fields["backbone"].update(
            library_version=import_extra(backbone.library).__version__,
            config=pretrained.config,
            shapes_hash=hash_tensor_shapes(pretrained.model),
            mean=[round(value, 6) for value in pretrained.mean],
            std=[round(value, 6) for value in pretrained.std],
        )
        images = torch.zeros(1, 3, size, size)
        with report_library_errors(f"{name} does not support image_size={size}"), torch.no_grad():
            pretrained.model.eval()(images)
        model = configure_tuning(pretrained.model, options).eval()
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


def load_backbone_task(specification: TaskSpecification) -> BackboneTask:
    if specification.name == "photo-classes":
        task = load_pinned_task(specification, None)
        if isinstance(task, BackboneTask):
            return task
    raise TaskError("--model-directory requires a network with a timm or transformers model.")


def export_model(
    task: BackboneTask, weights_path: Path, directory: Path, final_directory: Path
) -> None:
    """Write `directory`, which the caller renames to `final_directory`.

    Adapters are merged into the model, and also written to `adapter`, beside their `base`.
    """
    library = LIBRARIES[task.backbone.library]

    def load_model() -> Any:
        with limit_model_memory():
            model = task.create_model()
        safetensors.torch.load_model(model, weights_path)
        if task.options.lora_rank is not None:
            clear_unused_adapters(model, task.options.resolve_preset().image_size)
        return model

    model = load_model()
    if task.options.lora_rank is not None:
        model.active_peft_config.base_model_name_or_path = str(final_directory.resolve() / "base")
        # The default would look for the base model on the hub.
        model.save_pretrained(directory / "adapter", save_embedding_layers=False)
        library.save_model(model.unload(), task.backbone, task.options, directory / "base")
        model = load_model().merge_and_unload()
    library.save_model(model, task.backbone, task.options, directory)
