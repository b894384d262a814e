"""Converts the operator's inputs to the files that other machines receive."""

from pathlib import Path

import msgspec

from mirelay.operator import layout as names
from mirelay.operator.initial_model import load_specified_task
from mirelay.operator.specification import NetworkSpecification
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.source import read_file_source
from mirelay.tasks.task import PackingTask, Task, TaskError


def stage_inputs(specification: NetworkSpecification, directory: Path) -> NetworkSpecification:
    """Return a specification whose task file and secret dataset are copies in `directory`.

    Calibration then uses exactly what is pinned and distributed, even if the originals change.
    """
    if specification.task_file is not None:
        task_file = directory / names.TASK_FILE
        task_file.write_bytes(read_file_source(specification.task_file).content)
        specification = msgspec.structs.replace(specification, task_file=task_file)
    task = load_specified_task(specification)
    return msgspec.structs.replace(
        specification,
        secret_data=pack_directory(task, specification.secret_data, directory / "secret_data"),
    )


def pack_directory(task: Task, source: Path, destination: Path) -> Path:
    """Return `destination`, or `source` if it is a file or the task cannot pack it."""
    if not (source.is_dir() and isinstance(task, PackingTask)):
        return source
    try:
        task.pack_dataset(source, destination)
    except TaskError as error:
        raise ConfigError(f"{destination.name} is invalid: {error}") from error
    return destination
