"""Keeps a closed terminal, a closed pipe and Ctrl-Z from letting a turn expire."""

import asyncio
import logging
import os
import signal
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, redirect_stderr, redirect_stdout
from typing import Any, TextIO, cast

_logger = logging.getLogger(__name__)


class _GuardedStream:
    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def write(self, text: str) -> int:
        with self._handle_failure():
            self._stream.write(text)
        return len(text)

    def flush(self) -> None:
        with self._handle_failure():
            self._stream.flush()

    @contextmanager
    def _handle_failure(self) -> Iterator[None]:
        try:
            yield
        except OSError:
            null_descriptor = os.open(os.devnull, os.O_WRONLY)
            os.dup2(null_descriptor, self._stream.fileno())
            os.close(null_descriptor)
            os.kill(os.getpid(), signal.SIGHUP)


@contextmanager
def convert_output_errors() -> Iterator[None]:
    """A failed write to stdout or stderr sends SIGHUP instead of raising, and mutes the stream."""
    with (
        redirect_stdout(cast(TextIO, _GuardedStream(sys.stdout))),
        redirect_stderr(cast(TextIO, _GuardedStream(sys.stderr))),
    ):
        yield


def restrict_suspension(can_suspend: Callable[[], bool]) -> None:
    """Until the event loop closes, SIGTSTP suspends the process only if `can_suspend()`."""

    def suspend_process() -> None:
        if can_suspend():
            signal.raise_signal(signal.SIGSTOP)
        else:
            _logger.warning("Not suspending, because your turn would expire. Ctrl-C stops.")

    asyncio.get_running_loop().add_signal_handler(signal.SIGTSTP, suspend_process)
