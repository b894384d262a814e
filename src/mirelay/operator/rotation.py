"""Replaces the secret dataset of a running network. Requires torch."""

import asyncio
import tempfile
from pathlib import Path

from mirelay.client.transfers import download_blob
from mirelay.operator.administration import Operator
from mirelay.operator.layout import CONFIG_FILE, SECRET_DATA_NAME
from mirelay.operator.node_files import copy_private_data
from mirelay.operator.staged_inputs import pack_directory
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.types import Message
from mirelay.tasks.example_ids import count_shared_examples
from mirelay.tasks.pinning import load_pinned_task
from mirelay.tasks.task import Task
from mirelay.validation.output_cache import MIN_SECRET_EXAMPLE_COUNT
from mirelay.validator.secret_data import get_rotated_path


class Rotation(Message, frozen=True):
    secret_data_hash: str
    file_name: str  # Each validator needs the dataset under this name, beside its current one.
    copied_paths: tuple[str, ...]


async def rotate_secret_data(directory: Path, secret_data: Path) -> Rotation:
    """Copy the dataset to the validators in `directory`, then commit its hash. It is repeatable."""
    operator = Operator.load(directory)
    async with operator.connect() as client:
        specification = (await client.get_genesis()).task
        task = await asyncio.to_thread(load_pinned_task, specification, operator.find_task_file())
        with tempfile.TemporaryDirectory(dir=operator.directory) as name:
            pack_path = Path(name) / "secret_data"
            source = await asyncio.to_thread(pack_directory, task, secret_data, pack_path)
            public_data = None
            if specification.public_data is not None:
                public_data = Path(name) / "public-data"
                await download_blob(client, specification.public_data, public_data)
            secret_data_hash = await asyncio.to_thread(
                _check_secret_data, task, secret_data, public_data
            )
            paths = await asyncio.to_thread(
                _copy_to_validators, directory, source, secret_data_hash
            )
        if (await client.get_status()).secret_data_hash != secret_data_hash:
            await operator.rotate_secret(secret_data_hash)
    default_path = get_rotated_path(Path(SECRET_DATA_NAME + source.suffix), secret_data_hash)
    return Rotation(secret_data_hash, (paths or [default_path])[0].name, tuple(map(str, paths)))


def _check_secret_data(task: Task, path: Path, public_path: Path | None) -> str:
    dataset = task.load_dataset(path)
    if len(dataset) < MIN_SECRET_EXAMPLE_COUNT:
        raise ConfigError(
            f"{path} has {len(dataset)} examples; at least {MIN_SECRET_EXAMPLE_COUNT} are needed."
        )
    if public_path and (count := count_shared_examples(dataset, task.load_dataset(public_path))):
        raise ConfigError(f"{path} shares {count} examples with the network's public dataset.")
    return dataset.compute_fingerprint()


def _copy_to_validators(directory: Path, source: Path, secret_data_hash: str) -> list[Path]:
    paths = [
        get_rotated_path(load_config(config_path, ValidatorConfig).secret_data, secret_data_hash)
        for config_path in sorted(directory.glob(f"{Role.VALIDATOR}-*/{CONFIG_FILE}"))
    ]
    for path in paths:
        copy_private_data(source, path)
    return paths
