"""Loads what `save_pretrained` wrote into the transformers model of a custom task."""

import copy
import re
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn

from mirelay.tasks.models.model_state import write_weights
from mirelay.tasks.models.random_state import GlobalRandomState
from mirelay.tasks.pretrained.configs import list_class_names, list_missing_names
from mirelay.tasks.pretrained.errors import report_library_errors
from mirelay.tasks.pretrained.verification import (
    check_equal_outputs,
    reject_adapter,
    sample_indices,
)
from mirelay.tasks.task import ClassifierTask, Dataset, Task, TaskError
from mirelay.weights.model_weights import Weights

_PEFT_INFIX_PATTERN = re.compile(r"\.(base_layer|original_module|modules_to_save\.\w+)(?=\.)")


def find_library_module(model: nn.Module) -> tuple[str, Any] | None:
    """Return the first transformers model in `model`, which may be `model`, with its name."""
    if (module := sys.modules.get("transformers.modeling_utils")) is None:
        return None
    modules = model.named_modules()
    return next((item for item in modules if isinstance(item[1], module.PreTrainedModel)), None)


def find_model_directory(path: Path) -> Path | None:
    """Return the directory of `save_pretrained` that is `path`, or whose weights it is."""
    is_weights_file = path.name in ("model.safetensors", "model.safetensors.index.json")
    directory = path.parent if is_weights_file else path
    return directory if (directory / "config.json").is_file() else None


class LibraryCheckpoint:
    """The checkpoint as transformers loads it, which renames and merges tensors of older releases.

    `tensors` is the content of `path`, if that is a file.
    """

    def __init__(
        self, module_name: str, module: Any, path: Path, tensors: Mapping[str, Tensor]
    ) -> None:
        self._module_name, self._module, self._path = module_name, module, path
        if directory := find_model_directory(path):
            reject_adapter(directory)
            source: dict[str, Any] = {"use_safetensors": True}
        else:
            source = {"config": copy.deepcopy(module.config), "state_dict": dict(tensors)}
        with report_library_errors(f"Cannot load {path}"):
            self._original, report = type(module).from_pretrained(
                directory,
                **source,
                dtype=torch.float32,
                ignore_mismatched_sizes=True,
                output_loading_info=True,
            )
        self._missing_names = list_missing_names(report)

    def convert_tensors(self) -> dict[str, Tensor]:
        """Return the tensors by their names in the task's model. LoRA adapters are new."""
        loaded, tensors = self._original.state_dict(), {}
        for name, tensor in self._module.state_dict().items():
            source_name = _PEFT_INFIX_PATTERN.sub("", name)
            full_name = f"{self._module_name}.{name}".removeprefix(".")
            if ".lora_" in name:
                tensors[full_name] = tensor
            elif source_name in loaded and source_name not in self._missing_names:
                tensors[full_name] = loaded[source_name]
        return tensors

    @torch.no_grad()
    def check_losses(self, task: Task, weights: Weights, dataset: Dataset) -> None:
        """Require equal losses from the task's architecture and from the checkpoint's."""
        labels = list_class_names(self._original.config)
        names = list(task.class_names) if isinstance(task, ClassifierTask) else labels
        if names != labels and sorted(names) == sorted(labels):
            raise TaskError(f"The task has class_names={names}, but {self._path} has {labels}.")
        model = task.create_model().eval()
        write_weights(model, weights)
        batch = dataset.load_batch(sample_indices(dataset))

        def compute_losses() -> Tensor:
            with GlobalRandomState(0).activate():
                return task.compute_losses(model, batch, torch.Generator().manual_seed(0))

        actual = compute_losses()
        originals = dict(self._original.named_modules())
        # This keeps the task's hooks, and its own modules, such as a new output layer.
        for name, module in model.get_submodule(self._module_name).named_modules():
            if name in originals and _has_equal_tensors(module, originals[name]):
                module.forward = originals[name].forward
        cause = "`create_model` must use the settings of the checkpoint's config.json."
        with report_library_errors(f"Cannot evaluate {self._path} in its own library"):
            check_equal_outputs(actual, compute_losses(), str(self._path), cause)


def _has_equal_tensors(module: nn.Module, original: nn.Module) -> bool:
    """Tensors that only one of them has are ignored, so that the comparison reveals them."""
    tensors = original.state_dict()
    return all(
        tensors.get(_PEFT_INFIX_PATTERN.sub("", f".{name}")[1:], tensor).equal(tensor)
        for name, tensor in module.state_dict().items()
    )
