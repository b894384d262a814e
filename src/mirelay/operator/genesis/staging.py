"""Converts the operator's inputs to the files that other machines receive."""

import logging
import os
import pkgutil
import secrets
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from mirelay.operator.configuration.layout import TASK_FILE, get_initialization_record_directory
from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.defaults import complete_specification
from mirelay.operator.genesis.inputs import load_dataset, load_specified_task
from mirelay.protocol.config_files import ConfigError
from mirelay.storage.directories import record_temporary_paths
from mirelay.tasks.custom.source import read_file_source
from mirelay.tasks.data.packs import convert_write_error
from mirelay.tasks.pretrained.sources import ModelSource, download_model
from mirelay.tasks.registry import MODEL_IMPORTERS
from mirelay.tasks.task import PackingTask, Task, TaskError
from mirelay.tasks.training.recipe import create_recipe

_logger = logging.getLogger(__name__)


def find_cache_directory() -> Path | None:
    """A service account can have no writable home directory."""
    directory = get_initialization_record_directory()
    existing = next(filter(os.path.exists, (directory, *directory.parents)))
    return directory if os.access(existing, os.W_OK) else None


@contextmanager
def create_work_directory() -> Iterator[str]:
    """After a kill, the next `network` command deletes it. It can hold a whole model."""
    prefix = f"mirelay-init-{secrets.token_hex(4)}"
    with ExitStack() as stack:
        if cache_directory := find_cache_directory():
            path = Path(tempfile.gettempdir(), prefix)
            stack.enter_context(record_temporary_paths(cache_directory, path))
        yield stack.enter_context(tempfile.TemporaryDirectory(prefix=prefix))


@contextmanager
def stage_inputs(specification: NetworkSpecification) -> Iterator[NetworkSpecification]:
    """Yield a specification with a temporary task file and a converted pretrained model.

    Training then uses exactly what is pinned and distributed, even if the originals change.
    """
    specification.check_data_paths()
    with create_work_directory() as name:
        if specification.task_file is not None:
            task_file = Path(name, TASK_FILE)
            task_file.write_bytes(read_file_source(specification.task_file).content)
            specification = replace(specification, task_file=task_file)
        yield import_pretrained_model(specification, Path(name, "checkpoint.safetensors"))


def import_pretrained_model(
    specification: NetworkSpecification, checkpoint: Path
) -> NetworkSpecification:
    if specification.pretrained_model is not None:
        source = download_model(specification.pretrained_model.strip())
    elif (directory := specification.checkpoint) and directory.is_dir():
        source = ModelSource(directory, directory.name)
    else:
        return complete_specification(specification, None)
    specification = complete_specification(specification, source)
    if specification.task not in MODEL_IMPORTERS:
        return replace(specification, pretrained_model=None, checkpoint=source.directory)
    import_model = pkgutil.resolve_name(MODEL_IMPORTERS[specification.task])
    arguments = checkpoint, specification.seed, specification.training_data
    options = import_model(source, specification.task_options, *arguments)
    if not specification.task_options.keys() & {"trainable_modules", "lora_rank"}:
        options |= (selected := _select_options(specification, options))
        if "lora_rank" in selected:  # Only adapters change the checkpoint's tensors.
            options = import_model(source, specification.task_options | selected, *arguments)
    return replace(
        specification, pretrained_model=None, checkpoint=checkpoint, task_options=options
    )


def _select_options(specification: NetworkSpecification, options: dict[str, Any]) -> dict[str, Any]:
    from mirelay.operator.genesis import trained_modules  # It imports torch.

    task = load_specified_task(replace(specification, task_options=options))
    dataset = load_dataset(task, specification, "training_data")
    if not (costs := trained_modules.measure_block_costs(task, dataset)):
        return {}
    batch_size = create_recipe(task, specification.recipe, is_pretrained=True).batch_size
    selection = trained_modules.select_trained_modules(specification, costs, batch_size)
    _logger.info("%s", selection.explanation)
    return selection.task_options


def pack_directory(task: Task, source: Path, destination: Path) -> Path:
    """Return `destination`, or `source` if the task cannot pack it."""
    is_packable = source.is_dir() or getattr(task, "packs_files", False)
    if not (is_packable and isinstance(task, PackingTask)):
        return source
    try:
        with convert_write_error(destination):
            task.pack_dataset(source, destination)
    except TaskError as error:
        raise ConfigError(f"{destination.name} is invalid: {error}") from error
    return destination
