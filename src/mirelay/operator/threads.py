"""Runs a task's blocking code so that a stop signal does not wait for it."""

import asyncio
import atexit
import ctypes
import os
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager, suppress

from mirelay.client.concurrency import abandoned_futures
from mirelay.protocol.types import T

_UNWIND_TIMEOUT_S = 2.0

_SIGNAL_EXIT_CODES = range(129, 160)

_abandoned_threads: set[threading.Thread] = set()


@contextmanager
def skip_unsafe_finalization() -> Iterator[None]:
    """Wrap a program's entry point. If it abandons a thread, exit after the `atexit` functions.

    A daemon thread that returns from C++ during the interpreter's finalization causes SIGABRT.
    """
    exit_code = 1

    def exit_process() -> None:
        for stream in filter(None, (sys.stdout, sys.stderr)):
            with suppress(OSError, ValueError):
                stream.flush()
        os._exit(exit_code)

    def exit_if_computing() -> None:
        if wait(list(abandoned_futures), _UNWIND_TIMEOUT_S).not_done:
            exit_process()

    previous_threads = set(_abandoned_threads)
    atexit.register(exit_process)  # It runs after the functions that the program registers.
    try:
        yield
    except SystemExit as error:
        if isinstance(error.code, int):
            exit_code = error.code
        if exit_code in _SIGNAL_EXIT_CODES and abandoned_futures:
            # Unlike `atexit`, it runs before the interpreter joins the threads of executors.
            threading._register_atexit(exit_if_computing)  # type: ignore[attr-defined]
        raise
    finally:
        if _abandoned_threads <= previous_threads:
            atexit.unregister(exit_process)


async def run_cancellable_thread(function: Callable[..., T], *arguments: object) -> T:
    """Like `asyncio.to_thread`, but a cancellation raises `SystemExit` in `function`.

    A native call delays that exception. After `_UNWIND_TIMEOUT_S`, the process may exit without it.
    """
    result: Future[T] = Future()
    result.set_running_or_notify_cancel()  # Only the thread completes it.

    def run_function() -> None:
        try:
            result.set_result(function(*arguments))
        except BaseException as error:  # noqa: BLE001  The caller receives it.
            if not result.done():
                result.set_exception(error)

    thread = threading.Thread(target=run_function, daemon=True)
    _abandoned_threads.add(thread)  # Until it has ended: a signal handler can raise at any line.
    try:
        thread.start()
        return await asyncio.wrap_future(result)
    finally:
        if thread.ident is not None and thread.is_alive():
            if not result.done():
                ctypes.pythonapi.PyThreadState_SetAsyncExc(
                    ctypes.c_ulong(thread.ident), ctypes.py_object(SystemExit)
                )
            # The caller's cleanup may delete a directory to which `function` writes.
            thread.join(_UNWIND_TIMEOUT_S)
        if result.done() and not thread.is_alive():
            _abandoned_threads.remove(thread)
