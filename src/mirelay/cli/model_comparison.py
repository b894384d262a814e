"""`mirelay model run`: compare version 0 with the exported model on one input."""

import asyncio
import unicodedata
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import click
import filelock
import msgspec
import platformdirs

from mirelay.cli.client_options import create_reading_client, directory_option, invite_option
from mirelay.cli.common import exclusive_json_option, print_result, run_command
from mirelay.client.exports import create_current_export
from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.client.task_files import fetch_task
from mirelay.contributor.state import StateDirectory


class Comparison(msgspec.Struct, frozen=True):
    version: int
    initial_output: str
    exported_output: str


@click.command("run")
@click.argument("user_input", metavar="INPUT")
@invite_option
@directory_option
@exclusive_json_option
def run_model(
    user_input: str, invite: str | None, directory: StateDirectory, as_json: bool
) -> None:
    """Compare version 0 with the exported model on a prompt, or on a photo's or recording's path.

    INPUT stays on this machine.
    """

    async def run_comparison() -> Comparison:
        async with create_reading_client(directory, invite) as client:
            return await _compare_versions(client, user_input)

    result = run_command(run_comparison())
    outputs = {0: result.initial_output, result.version: result.exported_output}
    text = "\n\n".join(f"Version {version}:\n{output}" for version, output in outputs.items())
    # Strangers trained the model, so its output must not control the terminal.
    text = "".join(item for item in text if item in "\n\t" or unicodedata.category(item) != "Cc")
    print_result(result, as_json, text)


@asynccontextmanager
async def lock_model_cache(client: NetworkClient) -> AsyncIterator[Path]:
    """Yield a directory for downloads. A running contributor owns that of the state directory."""
    directory = platformdirs.user_cache_path("mirelay") / "models" / client.network_id[:16]
    async with filelock.AsyncFileLock(directory.with_suffix(".lock")):
        yield directory


async def _compare_versions(client: NetworkClient, user_input: str) -> Comparison:
    from mirelay.tasks.prediction import Predictor  # It loads torch.

    async with lock_model_cache(client) as directory:
        task = await fetch_task(client, directory)
        predictor = await asyncio.to_thread(Predictor, task, user_input)
        synchronizer = WeightsSynchronizer(client, directory)
        initial = await asyncio.to_thread(predictor.run_model, await synchronizer.get_weights(0))
        weights, export = await create_current_export(client, synchronizer, directory)
        output = await asyncio.to_thread(predictor.run_model, weights)
        return Comparison(export.version, initial, output)
