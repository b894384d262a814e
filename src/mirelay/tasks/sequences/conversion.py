"""The steps that the imports of `chat` and `speech` share."""

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from torch import Tensor

from mirelay.tasks.models.frozen_parameters import convert_array, convert_tensor
from mirelay.tasks.models.memory_guard import create_without_values
from mirelay.tasks.pretrained.configs import describe_architecture, list_missing_names
from mirelay.tasks.pretrained.extras import import_extra
from mirelay.tasks.pretrained.sources import ModelSource
from mirelay.tasks.pretrained.task import describe_backbone
from mirelay.tasks.pretrained.tuning import configure_tuning, select_default_modules
from mirelay.tasks.pretrained.verification import (
    check_equal_outputs,
    reject_adapter,
    sample_indices,
)
from mirelay.tasks.sequences.cross_entropy import compute_cross_entropy
from mirelay.tasks.sequences.task import SequenceTask
from mirelay.tasks.task import Batch
from mirelay.weights.model_weights import narrow_tensor


def load_original_model(source: ModelSource, auto_class_name: str) -> Any:
    reject_adapter(source.directory)
    model, report = getattr(import_extra("transformers"), auto_class_name).from_pretrained(
        source.directory,
        dtype=torch.float32,
        output_loading_info=True,
        use_safetensors=True,
        trust_remote_code=False,
    )
    if missing_names := list_missing_names(report):
        raise ValueError(f"the tensor {min(missing_names)} is missing")
    return model


def check_tokenizer(tokenizer: Any, model: Any) -> None:
    """Without the tokenizer's files, transformers returns one that has only special tokens."""
    if len(tokenizer) <= len(tokenizer.added_tokens_decoder):
        raise ValueError("its directory has no tokenizer; add it with `save_pretrained`")
    if tokenizer.vocab_size > (row_count := len(model.get_input_embeddings().weight)):
        raise ValueError(f"its tokenizer has {len(tokenizer)} tokens, but the model {row_count}")


def derive_options(
    source: ModelSource, model: Any, task_options: Mapping[str, Any], checkpoint: Path
) -> dict[str, Any]:
    """Return the fields of `SequenceOptions`, with the operator's other options."""
    config = describe_architecture(model.config)
    return {
        "trainable_modules": select_default_modules(model, task_options.get("lora_rank")),
        **task_options,
        "backbone": describe_backbone(source, "transformers", config, model),
        "processor_file": str(checkpoint.with_name("processor.json")),
    }


@torch.no_grad()
def write_verified_checkpoint(
    task: SequenceTask,
    original: Any,
    compute_original_logits: Callable[[Batch], Tensor],
    training_data: Path,
    checkpoint: Path,
) -> None:
    """Build the model as other machines do, and require the losses of the consumed `original`."""
    model = create_without_values(task.create_base_model)
    model.load_state_dict(original.state_dict(keep_vars=True), assign=True)
    model = configure_tuning(model, task.trainable_modules, task.lora_rank).eval()
    indices = sample_indices(dataset := task.load_dataset(training_data))
    expected = []
    for batch in map(dataset.load_batch, indices[:, None]):  # One example needs no padding.
        logits = compute_original_logits(batch)[:, :-1][batch["is_target"][:, 1:]]
        expected.append(compute_cross_entropy(logits, batch["tokens"][batch["is_target"]]).mean())
    actual = task.compute_losses(model, dataset.load_batch(indices), torch.Generator())
    cause = f"The task {task.name!r} does not support its architecture or configuration."
    check_equal_outputs(actual, torch.stack(expected), task.backbone.name, cause)
    for parameter in model.parameters():
        parameter.data = convert_array(narrow_tensor(convert_tensor(parameter)))
    safetensors.torch.save_model(model, str(checkpoint))
