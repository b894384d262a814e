"""Runs the background load in a process of its own.

The harness's event loop carries the proxies, and so every consensus message. The load's retries
in an outage can saturate a loop for minutes, and no leader is elected through a saturated proxy
(journal/fault-injection.md).
"""

import asyncio
import contextlib
import os
import signal
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NoReturn

import msgspec

from mirelay.client.concurrency import run_until_first_exit
from mirelay.operator.administration import Operator
from mirelay.protocol.tokens import Invite
from mirelay.simulation.cluster.local import LocalCluster
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, HistoryWriter
from mirelay.simulation.json_files import load_json, save_json
from mirelay.simulation.load.background import BackgroundLoad
from mirelay.simulation.scenario import LoadSettings

_PROCESS_NAME = "load"
_CONFIG_FILE_NAME = "load.json"
_RECEIPT_PIPE_NAME = "load-receipts"
_READ_BYTES = 64 * 1024
_POLL_INTERVAL_S = 0.25


class LoadConfig(msgspec.Struct, frozen=True):
    settings: LoadSettings
    seed: int
    invite: Invite
    network_directory: str


async def run_load_process(
    config: LoadConfig, cluster: LocalCluster, directory: Path, on_receipt: Callable[[], object]
) -> NoReturn:
    """Run until cancelled. Receipts that arrive together cause one call of `on_receipt`."""
    save_json(directory / _CONFIG_FILE_NAME, config)
    with _watch_pipe(directory / _RECEIPT_PIPE_NAME, on_receipt):
        command = [sys.executable, "-m", __name__, str(directory)]
        process = cluster.start_process(_PROCESS_NAME, command)
        try:
            while True:
                cluster.raise_if_crashed(_PROCESS_NAME, process)
                await asyncio.sleep(_POLL_INTERVAL_S)
        finally:
            # Unlike SIGKILL, this records the attempts in flight, which the checker needs.
            process.terminate()
            await asyncio.to_thread(process.wait)


@contextlib.contextmanager
def _watch_pipe(path: Path, on_data: Callable[[], object]) -> Iterator[None]:
    os.mkfifo(path)
    # Also a writer, so that the pipe is not at its end while the child has not opened it.
    descriptor = os.open(path, os.O_RDWR | os.O_NONBLOCK)

    def read_pipe() -> None:
        os.read(descriptor, _READ_BYTES)
        on_data()

    loop = asyncio.get_running_loop()
    loop.add_reader(descriptor, read_pipe)
    try:
        yield
    finally:
        loop.remove_reader(descriptor)
        os.close(descriptor)
        path.unlink()


async def _generate_load(directory: Path) -> None:
    config = load_json(directory / _CONFIG_FILE_NAME, LoadConfig)
    operator = Operator.load(Path(config.network_directory))
    is_terminated = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_terminated.set)
    history = HistoryWriter(directory / HISTORY_DIRECTORY_NAME, _PROCESS_NAME)
    with contextlib.closing(history), (directory / _RECEIPT_PIPE_NAME).open("wb", 0) as pipe:
        load = BackgroundLoad(
            config.settings, config.seed, config.invite, operator, history, lambda: pipe.write(b".")
        )
        await run_until_first_exit(is_terminated.wait(), load.run())


if __name__ == "__main__":
    asyncio.run(_generate_load(Path(sys.argv[1])))
