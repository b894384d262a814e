"""Resolves task names. Torch is imported only when a task is loaded."""

import inspect
import os
import pkgutil
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from mirelay.tasks.custom.source import TaskSource, read_file_source, read_module_source
from mirelay.tasks.task import Task, TaskError, TrainingRecipe

TEXT_TASK_NAME = "next-byte"
BUILT_IN_TASKS = {
    "synthetic-images": "mirelay.tasks.synthetic.images:create_task",
    "masked-tokens": "mirelay.tasks.synthetic.tokens:create_task",
    "masked-photos": "mirelay.tasks.photos.tasks:create_masked_task",
    "photo-classes": "mirelay.tasks.photos.tasks:create_class_task",
    "chat": "mirelay.tasks.chat.task:create_task",
    "speech": "mirelay.tasks.speech.task:create_task",
    TEXT_TASK_NAME: "mirelay.tasks.text.task:create_task",
}
# Each converts a library's model directory to the task's options and a checkpoint.
MODEL_IMPORTERS = {
    "photo-classes": "mirelay.tasks.photos.backbones.conversion:import_model",
    "chat": "mirelay.tasks.chat.conversion:import_model",
    "speech": "mirelay.tasks.speech.conversion:import_model",
}


def is_import_path(name: str) -> bool:
    return ":" in name


def load_task(name: str, options: Mapping[str, Any], task_file: Path | None = None) -> Task:
    """Create a built-in task, the one at the import path `name`, or the one in `task_file`."""
    return create_task(name, options, find_task_source(name, task_file))


def find_task_source(name: str, task_file: Path | None) -> TaskSource | None:
    """Read the task's code without running it. Return None for a built-in task."""
    if task_file is not None:
        if name in BUILT_IN_TASKS or is_import_path(name):
            raise TaskError(
                f"task {name!r} is built in or an import path, so it cannot name the task file "
                f"{task_file}"
            )
        return read_file_source(task_file)
    if is_import_path(name):
        return read_module_source(name)
    if name not in BUILT_IN_TASKS:
        raise TaskError(
            f"unknown task {name!r}; expected one of {', '.join(BUILT_IN_TASKS)}, "
            "an import path of the form 'module:attribute', or a task_file"
        )
    return None


def create_task(name: str, options: Mapping[str, Any], source: TaskSource | None) -> Task:
    """Run the task's code, and call its factory with `options` as keyword arguments."""
    # Torch reads this at its first allocation. Without huge pages, the page faults of new
    # gradients take up to half of a large model's step (journal/stream-plan.md).
    os.environ.setdefault("THP_MEM_ALLOC_ENABLE", "1")
    factory = source.load_factory() if source else pkgutil.resolve_name(BUILT_IN_TASKS[name])
    try:
        inspect.signature(factory).bind(**options)
    except TypeError as error:
        raise TaskError(f"cannot create task {name!r} from its options: {error}") from error
    task = factory(**options)
    if not hasattr(task, "recipe") and isinstance(getattr(task, "__dict__", None), dict):
        vars(task)["recipe"] = TrainingRecipe()
    if not isinstance(task, Task):
        raise TaskError(
            f"task {name!r} is a {type(task).__name__}; expected an object with recipe, "
            "create_model, load_dataset and compute_losses"
        )
    return task
