"""Runs a task's blocking code so that a stop signal does not wait for it."""

import asyncio
import ctypes
import threading
from collections.abc import Callable
from concurrent.futures import Future

from mirelay.protocol.types import T

_UNWIND_TIMEOUT_S = 2.0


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
    thread.start()
    try:
        return await asyncio.wrap_future(result)
    except asyncio.CancelledError:
        if thread.ident is not None and not result.done():
            ctypes.pythonapi.PyThreadState_SetAsyncExc(
                ctypes.c_ulong(thread.ident), ctypes.py_object(SystemExit)
            )
            # The caller's cleanup may delete a directory to which `function` writes.
            thread.join(_UNWIND_TIMEOUT_S)
        raise
