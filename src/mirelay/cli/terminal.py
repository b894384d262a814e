"""Keeps a closed or blocked terminal, a closed pipe and Ctrl-Z from letting a turn expire."""

import asyncio
import io
import logging
import os
import signal
import sys
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import asynccontextmanager, contextmanager, redirect_stderr, redirect_stdout
from typing import IO, Any, TextIO, cast

from mirelay.cli.common import get_reserved_output
from mirelay.cli.output_watchdog import STOP_OUTPUT_TIMEOUT_S, suspend_watchdog
from mirelay.cli.signals import HANGUP_SIGNAL

_MAX_QUEUED_WRITE_COUNT = 10_000  # Per stream. Further output is dropped while it blocks.
_STOP_OUTPUT_TIMEOUT_S = STOP_OUTPUT_TIMEOUT_S

_logger = logging.getLogger(__name__)


class _QueuedStream:
    def __init__(self, stream: IO[Any], writer: Executor) -> None:
        self._stream = stream
        self._writer = writer
        self._capacity = threading.Semaphore(_MAX_QUEUED_WRITE_COUNT)

    def __getattr__(self, name: str) -> Any:
        value = getattr(self._stream, name)
        return _QueuedStream(value, self._writer) if name == "buffer" else value

    def write(self, data: Any) -> int:
        if isinstance(self._stream, io.BufferedIOBase | io.RawIOBase):
            data = bytes(memoryview(data))
        elif not isinstance(data, str):  # click detects a binary stream by writing bytes.
            raise TypeError(f"write() argument must be str, not {type(data).__name__}")
        if data and self._capacity.acquire(blocking=False):
            self._writer.submit(self._write_through, data)
        return len(data)

    def close(self) -> None:
        """A task's own wrapper of `buffer` closes it when it is collected."""

    def flush(self) -> None:
        """The writer flushes after each write."""

    def _write_through(self, data: str | bytes) -> None:
        self._capacity.release()
        try:
            self._stream.write(data)
            self._stream.flush()
        except OSError:
            null_descriptor = os.open(os.devnull, os.O_WRONLY)
            os.dup2(null_descriptor, self._stream.fileno())
            os.close(null_descriptor)
            signal.raise_signal(HANGUP_SIGNAL)


@asynccontextmanager
async def convert_output_errors() -> AsyncIterator[TextIO]:
    """Write stdout and stderr in a thread, so that a blocked terminal delays no heartbeat.

    It yields the stream for results. A failed write sends SIGHUP instead of raising, and mutes the
    stream. After a cancellation, output that stays blocked is dropped, and the process ends.
    """
    with ThreadPoolExecutor(1, "output") as writer:
        results, output, errors = (
            cast(TextIO, _QueuedStream(stream, writer))
            for stream in (get_reserved_output() or sys.stdout, sys.stdout, sys.stderr)
        )
        with suspend_watchdog(), redirect_stdout(output), redirect_stderr(errors):
            try:
                yield results
            finally:
                await _wait_for_output(writer)


async def _wait_for_output(writer: Executor) -> None:
    last_write = writer.submit(lambda: None)
    futures = [asyncio.wrap_future(last_write)]
    try:
        if not cast(asyncio.Task[Any], asyncio.current_task()).cancelling():
            await asyncio.wait(futures)
    finally:
        try:
            await asyncio.wait(futures, timeout=_STOP_OUTPUT_TIMEOUT_S)
        finally:
            if not last_write.done():  # The interpreter cannot exit while a thread is blocked.
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
                signal.raise_signal(signal.SIGTERM)


@contextmanager
def end_on_interrupt() -> Iterator[None]:
    """Outside an event loop, end by SIGINT, since click's message and the last flush can block."""
    try:
        yield
    except KeyboardInterrupt:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        signal.raise_signal(signal.SIGINT)


def restrict_suspension(can_suspend: Callable[[], bool]) -> None:
    """Until the event loop closes, SIGTSTP suspends the process only if `can_suspend()`."""
    if sys.platform != "win32":

        def suspend_process() -> None:
            if can_suspend():
                signal.raise_signal(signal.SIGSTOP)
            else:
                _logger.warning("Not suspending, because your turn would expire. Ctrl-C stops.")

        asyncio.get_running_loop().add_signal_handler(signal.SIGTSTP, suspend_process)
