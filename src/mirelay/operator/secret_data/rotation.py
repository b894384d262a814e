"""Replaces the secret dataset of a running network. Requires torch."""

import glob
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.client.task_files import fetch_task
from mirelay.client.transfers import download_blob
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import CONFIG_FILE, SECRET_DATA_NAME
from mirelay.operator.configuration.node_files import copy_private_data
from mirelay.operator.secret_data.secret_check import load_secret_file, stage_secret_file
from mirelay.operator.secret_data.used_examples import UsedExamples
from mirelay.operator.threads import run_cancellable_thread
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.types import Message
from mirelay.storage.directories import (
    create_temporary_directory,
    record_temporary_paths,
    stage_directory,
)
from mirelay.tasks.custom.pinning import load_pinned_task
from mirelay.tasks.data.example_ids import count_shared_examples
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.exclusions import find_exclusion
from mirelay.tasks.photos.options import PHOTO_OPTION_TYPES
from mirelay.tasks.photos.scanning import scan_directory
from mirelay.tasks.sequences.dataset import SequenceDataset
from mirelay.tasks.task import Dataset, Task
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validator.secret_data import get_rotated_path


class Rotation(Message, frozen=True):
    secret_data_hash: str
    file_name: str  # Each validator needs the dataset under this name, beside its current one.
    copied_paths: tuple[str, ...]


async def rotate_secret_data(
    directory: Path,
    secret_data: Path,
    *,
    is_extension: bool = False,
    report_data: Callable[[str, dict[str, Any], Path], None] = lambda *arguments: None,
) -> Rotation:
    """Copy the dataset to the validators in `directory`, then commit its hash. It is repeatable.

    With `is_extension`, it has the current examples too. `report_data` gets the task's name, its
    options and `secret_data`.
    """
    operator = Operator.load(directory)
    configured_paths = [
        load_config(config_path, ValidatorConfig).secret_data
        for config_path in _list_validator_configs(directory)
    ]
    used = UsedExamples(operator.directory)
    with create_temporary_directory(operator.directory) as temporary_directory:
        public_path = temporary_directory / "public-data"
        async with operator.connect() as client:
            specification = await fetch_task(client, temporary_directory)
            status = await client.get_status()
            head = await WeightsSynchronizer(client, temporary_directory).get_weights(
                status.version
            )
            if specification.public_data is not None:
                await download_blob(client, specification.public_data, public_path)
        used.confirm_record(status.secret_data_hash)

        def distribute_dataset() -> Rotation:
            task = load_pinned_task(specification, operator.find_task_file())
            options = msgspec.json.decode(specification.options_json)
            if specification.name in PHOTO_OPTION_TYPES and secret_data.is_dir():
                _require_known_classes(secret_data, options.get("class_names", ()))
            report_data(specification.name, options, secret_data)
            runner, source = (
                ModelRunner(task),
                stage_secret_file(task, secret_data, temporary_directory),
            )
            names = configured_paths or [Path(SECRET_DATA_NAME + source.suffix)]
            secret_data_hash = ""
            for suffix in sorted({path.suffix for path in names}):  # A task may depend on it.
                source = source.rename(source.with_suffix(suffix))
                dataset, secret_data_hash = load_secret_file(
                    runner, head, source, secret_data_hash or None, operator.directory
                )
            # The ledger decides about a hash that it had before, since a restore can lose it.
            if not used.is_confirmed(secret_data_hash):
                included_names = set[str]()
                if secret_data_hash != status.secret_data_hash:
                    if specification.public_data is not None:
                        _check_public_overlap(dataset, task.load_dataset(public_path))
                    _record_validator_files(used, task, configured_paths, secret_data_hash)
                    if is_extension:
                        included_names = used.require_extension(dataset, status.secret_data_hash)
                    used.require_unused(dataset, *included_names)
                    if isinstance(dataset, SequenceDataset):  # Its pack lacks the ids of 0.4.0.
                        used.require_unused(task.load_dataset(secret_data), *included_names)
                used.save_record(
                    secret_data_hash, dataset, is_pending=True, included_names=included_names
                )
            paths = [get_rotated_path(path, secret_data_hash) for path in configured_paths]
            for path in paths:
                _copy_dataset(source, path, operator.directory)
            file_name = get_rotated_path(names[0], secret_data_hash).name
            return Rotation(secret_data_hash, file_name, tuple(map(str, paths)))

        rotation = await run_cancellable_thread(distribute_dataset)
    async with operator.connect() as client:
        if (await client.get_status()).secret_data_hash != rotation.secret_data_hash:
            await operator.rotate_secret(rotation.secret_data_hash)
    used.confirm_record(rotation.secret_data_hash)
    return rotation


def _require_known_classes(directory: Path, class_names: list[str]) -> None:
    paths = [
        directory / os.fsdecode(item.path)
        for item in scan_directory(directory, class_names).skipped_paths
        if item.reason is SkipReason.UNKNOWN_CLASS
    ]
    if names := [path.name for path in paths if path.is_dir() and not find_exclusion(path)]:
        raise ConfigError(
            f"{directory} has the subdirectories {names}, which are not in the network's "
            "class_names. A network's classes cannot change: rename or remove them."
        )


def _copy_dataset(source: Path, path: Path, record_directory: Path) -> None:
    """After a kill, the next command deletes the incomplete copy."""
    if source.is_dir() and not path.exists():
        with stage_directory(path, record_directory=record_directory) as staging_directory:
            copy_private_data(source, staging_directory)
    else:
        with record_temporary_paths(record_directory, path.with_name(f".{path.name}.")):
            copy_private_data(source, path)


def _list_validator_configs(directory: Path) -> list[Path]:
    return sorted(directory.glob(f"{Role.VALIDATOR}-*/{CONFIG_FILE}"))


def _check_public_overlap(dataset: Dataset, public_data: Dataset) -> None:
    if count := count_shared_examples(dataset, public_data):
        raise ConfigError(f"secret_data shares {count} examples with the network's public dataset.")


def _record_validator_files(
    used: UsedExamples, task: Task, configured_paths: list[Path], new_hash: str
) -> None:
    """Record the datasets that an earlier release or another operator directory has distributed."""

    def is_unrecorded_rotation(configured_path: Path, path: Path) -> bool:
        """Decide by name, because an interrupted copy of a directory has another fingerprint."""
        hash_prefix = path.stem[-16:]
        return path == get_rotated_path(configured_path, hash_prefix) and not (
            new_hash.startswith(hash_prefix) or used.has_record(hash_prefix)
        )

    paths = {
        path.name: path
        for item in configured_paths
        for path in item.parent.glob(f"{glob.escape(item.stem)}*")
        if path == item or is_unrecorded_rotation(item, path)
    }
    for path in paths.values():
        try:
            dataset = task.load_dataset(path)
            if (name := dataset.compute_fingerprint()) != new_hash and not used.has_record(name):
                used.save_record(name, dataset)
        except OSError:
            raise
        except Exception as error:  # A custom task can raise any type.
            raise ConfigError(
                f"Cannot compare the new dataset with {path}: {error}. Restore or delete that file."
            ) from error
