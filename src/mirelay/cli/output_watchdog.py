"""Ends a command that has received a stop signal while its output is blocked."""

import _thread
import asyncio
import os
import select
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import TextIO

SIGNAL_EXIT_CODE_BASE = 128
STOP_OUTPUT_TIMEOUT_S = 10.0

_CHECK_INTERVAL_S = 0.1
_is_suspended = threading.Event()


@contextmanager
def suspend_watchdog() -> Iterator[None]:
    """For a command that queues its output, and may still have to deliver a turn's result."""
    _is_suspended.set()
    try:
        yield
    finally:
        _is_suspended.clear()


def create_watchdog_handler(loop: asyncio.AbstractEventLoop) -> Callable[[int, object], None]:
    """Return a signal handler. The watchdog that it starts runs until `loop` closes."""
    start_lock, process_id = threading.Lock(), os.getpid()

    def start_watchdog(signal_number: int, frame: object) -> None:
        if os.getpid() == process_id and start_lock.acquire(blocking=False):
            # `Thread.start` needs locks that the interrupted code may hold.
            _thread.start_new_thread(_watch_output, (loop, signal_number))

    return start_watchdog


def exit_if_output_is_blocked(signal_number: int, *other_streams: TextIO | None) -> None:
    """Outside an event loop, this avoids click's last message and the last flush."""
    if _is_output_blocked(*other_streams):
        os._exit(SIGNAL_EXIT_CODE_BASE + signal_number)


def _watch_output(loop: asyncio.AbstractEventLoop, signal_number: int) -> None:
    """Discarding the output instead would let `withdraw` treat its result as reported."""
    writable_time = time.monotonic()
    while not loop.is_closed():
        if _is_suspended.is_set() or not _is_output_blocked():
            writable_time = time.monotonic()
        elif time.monotonic() - writable_time >= STOP_OUTPUT_TIMEOUT_S:
            exit_if_output_is_blocked(signal_number)
        time.sleep(_CHECK_INTERVAL_S)


def _is_output_blocked(*other_streams: TextIO | None) -> bool:
    for stream in filter(None, (sys.__stdout__, sys.__stderr__, *other_streams)):
        with suppress(OSError, ValueError):  # It is closed, or the system is Windows.
            if not select.select([], [stream], [], 0)[1]:
                return True
    return False
