"""Runs a network's custom task only from a local copy with the hash in the genesis record."""

from pathlib import Path

import msgspec

from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.custom.format1_task import wrap_format1_task
from mirelay.tasks.custom.source import TaskSource
from mirelay.tasks.custom.source_imports import check_import_hashes
from mirelay.tasks.registry import BUILT_IN_TASKS, create_task, find_task_source, is_import_path
from mirelay.tasks.task import Task, TaskError


def find_trusted_task_file(
    specification: TaskSpecification, trusted_task: str | None
) -> Path | None:
    """Check a contributor's `--task` without running the task, and return it if it is a file.

    The network chooses the name, so the name alone never selects a file or a module.
    """
    name = specification.name
    is_file = name not in BUILT_IN_TASKS and not is_import_path(name)
    if trusted_task is None and name not in BUILT_IN_TASKS:
        action = "your copy of its file" if is_file else "the same name"
        raise TaskError(
            f"The network's task {name!r} (SHA-256 {specification.source_hash}) is not built in, "
            f"and loading it runs its code. If you trust that code, pass {action} with --task."
        )
    if not is_file and trusted_task not in (None, name):
        raise TaskError(f"--task is {trusted_task!r}, but the network's task is {name!r}.")
    task_file = Path(trusted_task) if is_file and trusted_task is not None else None
    if task_file is not None and not task_file.is_file():
        raise TaskError(
            f"--task {trusted_task!r} is not a file; expected that of the task {name!r}."
        )
    _read_pinned_source(specification, task_file)
    return task_file


def load_pinned_task(specification: TaskSpecification, task_file: Path | None) -> Task:
    """The caller must trust `task_file`, or `specification.name` if it is an import path."""
    source = _read_pinned_source(specification, task_file)
    task = create_task(specification.name, msgspec.json.decode(specification.options_json), source)
    if source and specification.import_hashes:
        check_import_hashes(specification.name, source, specification.import_hashes, has_run=True)
    return wrap_format1_task(task) if source and specification.recipe_json is None else task


def _read_pinned_source(
    specification: TaskSpecification, task_file: Path | None
) -> TaskSource | None:
    source = find_task_source(specification.name, task_file)
    if source is None:
        return None
    if source.compute_hash() != specification.source_hash:
        raise TaskError(
            f"{source.path} has SHA-256 {source.compute_hash()}, but the network pins the task "
            f"{specification.name!r} to {specification.source_hash}. It was not run. "
            "Obtain the pinned version from the operator."
        )
    if specification.import_hashes:
        check_import_hashes(specification.name, source, specification.import_hashes)
    return source
