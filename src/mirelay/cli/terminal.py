"""Keeps a closed or blocked terminal, a closed pipe and Ctrl-Z from letting a turn expire."""

import asyncio
import logging
import os
import signal
import sys
import threading
from collections.abc import AsyncIterator, Callable
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import asynccontextmanager, redirect_stderr, redirect_stdout
from typing import Any, TextIO, cast

from mirelay.cli.common import get_reserved_output
from mirelay.cli.signals import HANGUP_SIGNAL

_MAX_QUEUED_WRITE_COUNT = 10_000  # Per stream. Further output is dropped while it blocks.
_STOP_OUTPUT_TIMEOUT_S = 10.0

_logger = logging.getLogger(__name__)


class _QueuedStream:
    def __init__(self, stream: TextIO, writer: Executor) -> None:
        self._stream = stream
        self._writer = writer
        self._capacity = threading.Semaphore(_MAX_QUEUED_WRITE_COUNT)

    def __getattr__(self, name: str) -> Any:
        if name == "buffer":  # click would write to it directly.
            raise AttributeError(name)
        return getattr(self._stream, name)

    def write(self, text: str) -> int:
        if not isinstance(text, str):  # click detects a binary stream by writing bytes.
            raise TypeError(f"write() argument must be str, not {type(text).__name__}")
        if text and self._capacity.acquire(blocking=False):
            self._writer.submit(self._write_through, text)
        return len(text)

    def flush(self) -> None:
        """The writer flushes after each write."""

    def _write_through(self, text: str) -> None:
        self._capacity.release()
        try:
            self._stream.write(text)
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
        with redirect_stdout(output), redirect_stderr(errors):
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


def restrict_suspension(can_suspend: Callable[[], bool]) -> None:
    """Until the event loop closes, SIGTSTP suspends the process only if `can_suspend()`."""
    if sys.platform != "win32":

        def suspend_process() -> None:
            if can_suspend():
                signal.raise_signal(signal.SIGSTOP)
            else:
                _logger.warning("Not suspending, because your turn would expire. Ctrl-C stops.")

        asyncio.get_running_loop().add_signal_handler(signal.SIGTSTP, suspend_process)
