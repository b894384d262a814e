"""Downloads the file that a network's task needs besides its weights."""

import asyncio
from pathlib import Path

import msgspec

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import download_blob
from mirelay.protocol.network import TaskSpecification
from mirelay.storage.files import create_directory


async def fetch_task(client: NetworkClient, directory: Path) -> TaskSpecification:
    """Return the network's task. If it has a processor, its options name a copy in `directory`."""
    task = (await client.get_genesis()).task
    if task.processor is msgspec.UNSET:
        return task
    await asyncio.to_thread(create_directory, directory)
    await download_blob(client, task.processor, path := directory / "processor.json")
    options = msgspec.json.decode(task.options_json) | {"processor_file": str(path.absolute())}
    return msgspec.structs.replace(task, options_json=msgspec.json.encode(options).decode())
