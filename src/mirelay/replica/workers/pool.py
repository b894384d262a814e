"""Starts the workers when a crowd appears, replaces those that exit, and hands sockets to them."""

import asyncio
import contextlib
import logging
import os
import socket
import sys
from collections import deque

import msgspec

from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.channel import (
    HEARTBEAT_INTERVAL_S,
    Channel,
    ChannelMessage,
    WorkerReady,
)
from mirelay.replica.serving.connections import ConnectionTable
from mirelay.replica.serving.listeners import RequestHandler
from mirelay.replica.workers.dispatcher import Dispatcher
from mirelay.replica.workers.process import WorkerArguments
from mirelay.replica.workers.shared_state import map_shared_state

# Below this, the main process serves everyone, and a small network needs no further memory.
MIN_CONNECTION_COUNT = 32
_MAX_WORKER_COUNT = 8  # More would only wait for the main process (journal/serving-workers.md).
_RESTART_DELAY_S = 1.0
# Intervals are counted instead of time, because a pause of this process is no fault of a worker.
_MAX_MISSED_HEARTBEAT_COUNT = 16

_logger = logging.getLogger(__name__)


def get_worker_count() -> int:
    """On macOS, a socket in transit needs an acknowledgment (bpo-14669), so it has none."""
    core_count = len(os.sched_getaffinity(0)) if sys.platform == "linux" else 1
    return min(core_count - 1, _MAX_WORKER_COUNT)


class WorkerPool:
    def __init__(
        self,
        config: ReplicaConfig,
        table: ConnectionTable,
        runtime: ReplicaRuntime,
        state_descriptor: int,
    ) -> None:
        self._runtime = runtime
        self._config = config
        self._table = table
        self._state_descriptor = state_descriptor
        self._shared_state = map_shared_state(state_descriptor)
        self._is_needed = asyncio.Event()
        self._worker_count = get_worker_count()
        if config.worker_count is not None:
            self._worker_count = config.worker_count
            self._is_needed.set()
        self._handovers: deque[socket.socket] = deque()  # Of the workers that are ready.

    def hand_over_socket(self, client: socket.socket, waiting_count: int) -> bool:
        """Return whether a worker has received a duplicate of `client`."""
        if self._table.connection_count + waiting_count >= MIN_CONNECTION_COUNT:
            self._is_needed.set()
        self._handovers.rotate()
        for handover in self._handovers:
            with contextlib.suppress(OSError):  # The worker has exited, or its queue is full.
                socket.send_fds(handover, [b"\0"], [client.fileno()])
                return True
        return False

    async def run(self, handler: RequestHandler) -> None:
        await self._is_needed.wait()
        self._publish_index()
        self._runtime.entry_observers.append(self._publish_index)
        dispatcher = Dispatcher(handler, self._table.queues)
        try:
            async with asyncio.TaskGroup() as tasks:
                for index in range(self._worker_count):
                    tasks.create_task(self._supervise_worker(index, dispatcher))
        finally:
            await dispatcher.cancel_requests()

    def _publish_index(self, entries: object = ()) -> None:
        self._shared_state.applied_index = self._runtime.core.applied_index

    async def _supervise_worker(self, index: int, dispatcher: Dispatcher) -> None:
        while True:
            try:
                exit_code = await self._run_worker(index, dispatcher)
                _logger.warning("Worker %d exited with code %d", index, exit_code)
            except OSError as error:
                _logger.warning("Cannot start worker %d: %s", index, error)
            await asyncio.sleep(_RESTART_DELAY_S)

    async def _run_worker(self, index: int, dispatcher: Dispatcher) -> int:
        missed_count = 0

        def start_exchange(channel: Channel, exchange_id: int, message: ChannelMessage) -> None:
            nonlocal missed_count
            missed_count = 0
            if not isinstance(message, WorkerReady):
                dispatcher.start_exchange(channel, exchange_id, message)
            elif handover not in self._handovers:
                self._handovers.append(handover)
                _logger.info("Worker %d is ready as process %d", index, process.pid)

        async def wait_for_failure(channel: Channel) -> None:
            nonlocal missed_count
            while missed_count < _MAX_MISSED_HEARTBEAT_COUNT:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(HEARTBEAT_INTERVAL_S):
                        await channel.closed.wait()
                    return
                missed_count += handover in self._handovers
            _logger.warning("Worker %d missed %d heartbeats", index, missed_count)

        with contextlib.ExitStack() as stack:
            channel_socket, worker_channel = map(stack.enter_context, socket.socketpair())
            handover, worker_handover = map(stack.enter_context, socket.socketpair())
            handover.setblocking(False)
            with worker_channel, worker_handover:
                process = await self._start_process(
                    worker_channel.fileno(), worker_handover.fileno(), self._state_descriptor
                )
            try:
                _, channel = await asyncio.get_running_loop().connect_accepted_socket(
                    lambda: Channel(start_exchange), channel_socket
                )
                with contextlib.closing(channel):
                    await wait_for_failure(channel)
            finally:
                if handover in self._handovers:
                    self._handovers.remove(handover)
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
                exit_code = await process.wait()
        return exit_code

    async def _start_process(self, *descriptors: int) -> asyncio.subprocess.Process:
        arguments = WorkerArguments(
            self._config.network_id,
            os.fsencode(self._config.certificate_file),
            os.fsencode(self._config.tls_key_file),
            self._table.capacity // self._worker_count,
            *descriptors,
        )
        # -P keeps the working directory out of the module search path.
        command = [sys.executable, "-P", "-m", WorkerArguments.__module__]
        return await asyncio.create_subprocess_exec(
            *command, msgspec.json.encode(arguments), pass_fds=descriptors
        )
