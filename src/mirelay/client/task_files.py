"""Downloads the file that a network's task needs besides its weights."""

import asyncio
from pathlib import Path

import msgspec

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import download_blob
from mirelay.protocol.network import TaskSpecification
from mirelay.storage.blobs import has_file_hash
from mirelay.storage.files import create_directory

_PROCESSOR_NAME = "processor.json"


async def fetch_task(client: NetworkClient, directory: Path) -> TaskSpecification:
    """Return the network's task. If it has a processor, its options name a copy in `directory`."""
    task = (await client.get_genesis()).task
    if task.processor is not msgspec.UNSET:
        await asyncio.to_thread(create_directory, directory)
        await download_blob(client, task.processor, directory / _PROCESSOR_NAME)
    return _add_processor_path(task, directory)


def find_downloaded_task(task: TaskSpecification, directory: Path) -> TaskSpecification | None:
    """Return the result of an earlier `fetch_task`, or None if that needs a download."""
    path = directory / _PROCESSOR_NAME
    is_complete = task.processor is msgspec.UNSET or (
        path.exists() and has_file_hash(path, task.processor.hash)
    )
    return _add_processor_path(task, directory) if is_complete else None


def _add_processor_path(task: TaskSpecification, directory: Path) -> TaskSpecification:
    if task.processor is msgspec.UNSET:
        return task
    path = (directory / _PROCESSOR_NAME).absolute()
    options = msgspec.json.decode(task.options_json) | {"processor_file": str(path)}
    return msgspec.structs.replace(task, options_json=msgspec.json.encode(options).decode())
