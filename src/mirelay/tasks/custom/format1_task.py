"""The view of a custom task that a network of format 1 pins, and that nobody can edit."""

from types import SimpleNamespace
from typing import cast

from mirelay.tasks.task import Task

_MEMBER_NAMES = {
    *("recipe", "create_model", "load_dataset", "compute_losses", "pack_dataset", "head_prefix"),
    *("create_training_loss", "parse_evidence", "write_synthetic_dataset", "flip_labels"),
}


class Format1Task(SimpleNamespace):
    """Its model may share memory between tensors, and write to parameters outside an optimizer."""


def wrap_format1_task(task: Task) -> Task:
    """Hide the task's own helpers, whose names may match a protocol that its author never saw."""

    def is_exposed(name: str) -> bool:
        owner = next((item for item in type(task).__mro__ if name in vars(item)), None)
        is_inherited = owner is not None and owner.__module__.startswith("mirelay.")
        return name in _MEMBER_NAMES or (is_inherited and not name.startswith("_"))

    names = filter(is_exposed, {*dir(task), *_MEMBER_NAMES})
    members = {name: getattr(task, name) for name in names if hasattr(task, name)}
    return cast(Task, Format1Task(**members))
