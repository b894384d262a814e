"""Loads pretrained weights into the model of a task. Importing this module imports torch."""

import logging
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec
import torch
from safetensors import SafetensorError, safe_open
from torch import Tensor

from mirelay.tasks.models.frozen_parameters import convert_tensor
from mirelay.tasks.models.random_state import GlobalRandomState
from mirelay.tasks.pretrained.custom_models import (
    LibraryCheckpoint,
    find_library_module,
    find_model_directory,
)
from mirelay.tasks.pretrained.verification import check_class_order
from mirelay.tasks.task import (
    CheckpointAdaptingTask,
    ClassifierTask,
    Dataset,
    ReplaceableHeadTask,
    TaskError,
)
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.manifest import TensorRole, TensorSpec
from mirelay.weights.model_weights import Array, Weights, create_weights, narrow_tensor

MATCHED_CLASSES_KEY = "mirelay_matched_classes"
"""In a checkpoint's metadata: its output layer is new, or was matched to `class_names` by name."""

_MAX_LISTED_PROBLEM_COUNT = 5
_INDEX_NAME = "model.safetensors.index.json"

_logger = logging.getLogger(__name__)


def load_checkpoint(
    runner: ModelRunner, path: Path, seed: int, load_dataset: Callable[[], Dataset] | None = None
) -> Weights:
    """Require exactly the model's tensors, in any precision. A tied tensor needs only one name.

    If the head of a `ReplaceableHeadTask` does not match, it is initialized from `seed`. With
    `load_dataset`, the result is also checked on examples.
    """
    if (path / _INDEX_NAME).is_file() and find_model_directory(path) is None:
        path /= _INDEX_NAME
    tensors, metadata = ({}, {}) if path.is_dir() else _read_file(path)
    if library_checkpoint := _load_library_checkpoint(runner, path, tensors, seed):
        tensors = library_checkpoint.convert_tensors()
    weights, has_new_head = _create_weights(runner, path, tensors, seed)
    if load_dataset is None:
        return weights
    if library_checkpoint:
        library_checkpoint.check_losses(runner.task, weights, load_dataset())
    is_order_known = has_new_head or MATCHED_CLASSES_KEY in metadata
    if isinstance(runner.task, ClassifierTask) and not is_order_known:
        check_class_order(runner, runner.task, weights, load_dataset())
    return weights


class _ShardIndex(msgspec.Struct):
    weight_map: dict[str, str]


def _read_shards(path: Path) -> dict[str, Tensor]:
    try:
        file_names = msgspec.json.decode(path.read_bytes(), type=_ShardIndex).weight_map
    except (OSError, msgspec.DecodeError) as error:
        raise TaskError(f"cannot read checkpoint {path} as an index of shards: {error}") from error
    return {
        name: tensor
        for file_name in set(file_names.values())
        for name, tensor in _read_safetensors(path.parent / file_name)[0].items()
        if file_names.get(name) == file_name
    }


def _read_file(path: Path) -> tuple[dict[str, Tensor], dict[str, str]]:
    return (_read_shards(path), {}) if path.suffix == ".json" else _read_safetensors(path)


def _read_safetensors(path: Path) -> tuple[dict[str, Tensor], dict[str, str]]:
    try:
        with safe_open(path, "pt") as file:
            tensors, metadata = file.get_tensors(), file.metadata() or {}
    except (OSError, SafetensorError) as error:
        raise TaskError(f"cannot read checkpoint {path} as a safetensors file: {error}") from error
    # torch can neither compare 8-bit floats nor test them for NaN.
    return {
        name: item.float() if item.is_floating_point() and item.itemsize == 1 else item
        for name, item in tensors.items()
    }, metadata


def _load_library_checkpoint(
    runner: ModelRunner, path: Path, tensors: Mapping[str, Tensor], seed: int
) -> LibraryCheckpoint | None:
    """Return None for a plain `state_dict()` of the task's model."""
    directory, specs = find_model_directory(path), runner.manifest.tensors
    if directory is None and not _list_problems(specs, tensors):
        return None
    with GlobalRandomState(seed).activate():
        name, module = find_library_module(runner.task.create_model()) or ("", None)
    if path.is_dir() and (module is None or directory is None):
        raise TaskError(
            f"checkpoint {path} is a directory, which requires a config.json in it, and a task "
            "with a transformers model; otherwise, name a safetensors file or its index"
        )
    has_wrapper_names = name and any(
        spec.name.startswith(f"{name}.") and spec.name in tensors for spec in specs
    )
    if module is None or has_wrapper_names or any(".lora_" in key for key in tensors):
        return None
    return LibraryCheckpoint(name, module, path, tensors)


def _create_weights(
    runner: ModelRunner, path: Path, tensors: dict[str, Tensor], seed: int
) -> tuple[Weights, bool]:
    """Also return whether the head is new."""
    if isinstance(task := runner.task, CheckpointAdaptingTask):
        tensors = {name: task.adapt_checkpoint_tensor(name, item) for name, item in tensors.items()}
    specs = list(runner.manifest.tensors)
    problems = _list_problems(specs, tensors)
    if problems and isinstance(runner.task, ReplaceableHeadTask):
        prefix = runner.task.head_prefix
        specs = [spec for spec in specs if not spec.name.startswith(prefix)]
        tensors = {name: item for name, item in tensors.items() if not name.startswith(prefix)}
        problems = _list_problems(specs, tensors)
    if problems:
        raise TaskError(
            f"checkpoint {path} does not match the task's model; check task_options. "
            f"Mismatched tensors: {len(problems)}, including: "
            + "; ".join(problems[:_MAX_LISTED_PROBLEM_COUNT])
        )
    if has_new_head := len(specs) < len(runner.manifest.tensors):
        _logger.warning("The head in %s does not match the task, so it is reinitialized.", path)
    arrays = runner.create_initial_weights(seed).get_tensors() if has_new_head else {}
    for spec in specs:
        arrays[spec.name] = _convert_tensor(spec, tensors[_list_present_names(spec, tensors)[0]])
    return create_weights(runner.manifest, arrays), has_new_head


def _convert_tensor(spec: TensorSpec, tensor: Tensor) -> Array:
    """A frozen matrix keeps its original precision, even if a library has converted it."""
    is_narrowable = spec.role is TensorRole.FROZEN and spec.dtype == "float32" and tensor.ndim > 1
    if is_narrowable and tensor.dtype in (torch.bfloat16, torch.float16):
        return convert_tensor(tensor.clone())
    array = convert_tensor(tensor.to(getattr(torch, spec.dtype), copy=True))
    return narrow_tensor(array) if is_narrowable else array


def _is_finite(tensor: Tensor) -> bool:
    """The extremes propagate NaN, and need no temporary of the tensor's size."""
    is_trivial = not (tensor.numel() and tensor.is_floating_point())
    return is_trivial or all(value.isfinite() for value in tensor.aminmax())


def _list_present_names(spec: TensorSpec, tensors: Mapping[str, Tensor]) -> list[str]:
    return [name for name in (spec.name, *spec.aliases) if name in tensors]


def _list_problems(specs: Sequence[TensorSpec], tensors: Mapping[str, Tensor]) -> list[str]:
    problems, unknown_names = [], set(tensors)
    for spec in specs:
        names = _list_present_names(spec, tensors)
        unknown_names -= set(names)
        if not names:
            problems.append(f"{spec.name} is missing")
        elif (shape := tuple(tensors[names[0]].shape)) != spec.shape:
            problems.append(f"{names[0]} has shape {shape}, expected {spec.shape}")
        elif not _is_finite(tensors[names[0]]):
            problems.append(f"{names[0]} contains NaN or infinity")
        elif not all(tensors[name].equal(tensors[names[0]]) for name in names[1:]):
            problems.append(f"{' and '.join(names)} differ, but the model ties them")
    return problems + [f"{name} is not in the model" for name in sorted(unknown_names)]
