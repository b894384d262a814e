"""Writes a network's weights as a directory that the model's own library loads."""

import html
from pathlib import Path
from typing import Any

import msgspec
import safetensors.torch
import torch
from torch import Tensor, nn

from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.custom.pinning import load_pinned_task
from mirelay.tasks.models.memory_guard import create_without_values, limit_model_memory
from mirelay.tasks.pretrained.task import PretrainedTask
from mirelay.tasks.registry import MODEL_IMPORTERS
from mirelay.tasks.task import TaskError

_MODEL_CARD = """---
library_name: {library}
base_model: {base_models}
---

This model is <code>{base}</code>, fine-tuned by the contributors of a Mirelay network.
The base model's license applies.

{usage}{provenance}
"""


def load_pretrained_task(specification: TaskSpecification) -> PretrainedTask:
    if specification.name in MODEL_IMPORTERS:
        task = load_pinned_task(specification, None)
        if isinstance(task, PretrainedTask):
            return task
    raise TaskError("--model-directory requires a built-in task with a timm or transformers model.")


def export_model(
    task: PretrainedTask, weights_path: Path, directory: Path, final_directory: Path
) -> None:
    """Write `directory`, which the caller renames to `final_directory`.

    Adapters are merged into the model, and also written to `adapter`, beside their `base`.
    """

    def load_model() -> Any:
        with limit_model_memory():
            model = create_without_values(task.create_model)
        _assign_tensors(model, safetensors.torch.load_file(weights_path), bool(task.lora_rank))
        if task.lora_rank is not None:
            _clear_unused_adapters(task, model)
        return model

    model = load_model()
    if task.lora_rank is not None:
        model.active_peft_config.base_model_name_or_path = str(final_directory.resolve() / "base")
        # The default would look for the base model on the hub.
        model.save_pretrained(directory / "adapter", save_embedding_layers=False)
        task.save_model(model.unload(), directory / "base")
        model = load_model().merge_and_unload()
    task.save_model(model, directory)


def write_model_card(task: PretrainedTask, directory: Path, provenance: str) -> None:
    backbone = task.backbone
    base = "@".join(filter(None, (backbone.name, backbone.revision)))
    text = _MODEL_CARD.format(
        library=backbone.library,
        base_models=msgspec.json.encode([backbone.name] if backbone.revision else []).decode(),
        base=html.escape(" ".join(base.split())).replace("[", "&#91;"),
        usage=task.describe_usage(),
        provenance=provenance,
    )
    (directory / "README.md").write_text(text, "utf-8")


def _assign_tensors(model: nn.Module, tensors: dict[str, Tensor], has_adapters: bool) -> None:
    """Frozen tensors stay mapped in their own precision, unless adapters are merged into them."""
    values: dict[int, Tensor] = {}  # Tied names get one parameter.
    state = model.state_dict(keep_vars=True)
    for name, placeholder in state.items():
        value = tensors[name].to(placeholder.dtype) if has_adapters else tensors[name]
        is_parameter = isinstance(placeholder, nn.Parameter)
        values.setdefault(id(placeholder), nn.Parameter(value, False) if is_parameter else value)
    model.load_state_dict({name: values[id(item)] for name, item in state.items()}, assign=True)


@torch.no_grad()
def _clear_unused_adapters(task: PretrainedTask, model: nn.Module) -> None:
    """Zero each adapter that evaluation bypasses. No validator has seen what merging it does."""
    unused = {item for name, item in model.named_modules() if name.endswith(".lora_B.default")}
    handles = [
        item.register_forward_hook(lambda layer, *_: unused.discard(layer)) for item in unused
    ]
    task.run_probe(model.eval())
    for handle in handles:
        handle.remove()
    for layer in unused:
        layer.get_parameter("weight").zero_()
