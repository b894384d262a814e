"""Loads pretrained weights from a safetensors file. Importing this module imports torch."""

import logging
from collections.abc import Mapping, Sequence
from pathlib import Path

import safetensors.torch
from safetensors import SafetensorError
from torch import Tensor

from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import CheckpointAdaptingTask, ReplaceableHeadTask, TaskError
from mirelay.weights.manifest import TensorSpec
from mirelay.weights.model_weights import Weights

_MAX_LISTED_PROBLEM_COUNT = 5

_logger = logging.getLogger(__name__)


def load_checkpoint(runner: ModelRunner, path: Path, seed: int) -> Weights:
    """Require exactly the model's tensors, in any precision. A tied tensor needs only one name.

    If the head of a `ReplaceableHeadTask` does not match, it is initialized from `seed`.
    """
    try:
        tensors = safetensors.torch.load_file(path)
    except (OSError, SafetensorError) as error:
        raise TaskError(f"cannot read checkpoint {path} as a safetensors file: {error}") from error
    # torch can neither compare 8-bit floats nor test them for NaN.
    tensors = {
        name: item.float() if item.is_floating_point() and item.itemsize == 1 else item
        for name, item in tensors.items()
    }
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
    if len(specs) < len(runner.manifest.tensors):
        _logger.warning("The head in %s does not match the task, so it is reinitialized.", path)
    weights = runner.create_initial_weights(seed)
    views = weights.get_tensors()
    for spec in specs:
        tensor = tensors[_list_present_names(spec, tensors)[0]]
        # NumPy has no bfloat16.
        views[spec.name][...] = (tensor.double() if tensor.is_floating_point() else tensor).numpy()
    return weights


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
        elif not tensors[names[0]].isfinite().all():
            problems.append(f"{names[0]} contains NaN or infinity")
        elif not all(tensors[name].equal(tensors[names[0]]) for name in names[1:]):
            problems.append(f"{' and '.join(names)} differ, but the model ties them")
    return problems + [f"{name} is not in the model" for name in sorted(unknown_names)]
