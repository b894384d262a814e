"""Runs the background load in a process of its own.

The harness's event loop carries the proxies, and so every consensus message. The load's retries
in an outage can saturate a loop for minutes, and no leader is elected through a saturated proxy
(journal/fault-injection.md).
"""

import asyncio
import functools
import signal
from collections.abc import Callable
from pathlib import Path

import msgspec

from mirelay.client.concurrency import run_until_first_exit
from mirelay.operator.administration import Operator
from mirelay.protocol.tokens import Invite
from mirelay.simulation.cluster.client_process import run_client
from mirelay.simulation.cluster.pipes import watch_pipe, write_line
from mirelay.simulation.cluster.recorded import RecordedCluster
from mirelay.simulation.history import HistoryWriter
from mirelay.simulation.load.background import BackgroundLoad
from mirelay.simulation.scenario import LoadSettings

_PROCESS_NAME = "load"
_RECEIPT_PIPE_NAME = "load-receipts"


class LoadConfig(msgspec.Struct, frozen=True):
    settings: LoadSettings
    seed: int
    invite: Invite
    network_directory: str
    receipt_pipe_path: str


async def run_load_process(
    cluster: RecordedCluster, invite: Invite, on_receipt: Callable[[], object]
) -> None:
    """Run until cancelled. Receipts that arrive together cause one call of `on_receipt`."""
    scenario, pipe_path = cluster.scenario, cluster.directory / _RECEIPT_PIPE_NAME
    config = LoadConfig(
        scenario.load, scenario.seed, invite, str(cluster.layout.directory), str(pipe_path)
    )
    with watch_pipe(pipe_path, lambda _: on_receipt()):
        cluster.start_client(_PROCESS_NAME, __name__, config)
        process = cluster.named_processes[_PROCESS_NAME]
        try:
            await asyncio.Event().wait()
        finally:
            # Unlike SIGKILL, this records the attempts in flight, which the checker needs.
            process.terminate()
            await asyncio.to_thread(process.wait)


async def _generate_load(config: LoadConfig, history: HistoryWriter) -> None:
    operator = Operator.load(Path(config.network_directory))
    is_terminated = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_terminated.set)
    on_receipt = functools.partial(write_line, config.receipt_pipe_path)
    load = BackgroundLoad(
        config.settings, config.seed, config.invite, operator, history, on_receipt
    )
    await run_until_first_exit(is_terminated.wait(), load.run())


if __name__ == "__main__":
    run_client(_generate_load, LoadConfig)
