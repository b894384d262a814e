"""Runs a crowd's work only when the event loop has nothing else to run (journal/crowds-at-rate.md).

A handoff takes over a hundred iterations of the leader's loop. If each of them also ran a batch of
every queue, the handoff would wait for all those batches.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from weakref import WeakKeyDictionary

_MAX_DEFERRAL_S = 0.01  # One callback runs in each such interval, however busy the loop is.

_Callbacks = deque[Callable[[], object]]
_callbacks_by_loop: WeakKeyDictionary[asyncio.AbstractEventLoop, _Callbacks] = WeakKeyDictionary()


def call_when_idle(callback: Callable[[], object]) -> None:
    """Callbacks run in order, each after the tasks that its predecessor resumed have blocked."""
    loop = asyncio.get_running_loop()
    callbacks = _callbacks_by_loop.setdefault(loop, deque())
    callbacks.append(callback)
    if len(callbacks) == 1:
        loop.call_soon(_run_first_callback, callbacks, time.monotonic())


async def wait_until_idle() -> None:
    event = asyncio.Event()
    call_when_idle(event.set)
    await event.wait()


def _run_first_callback(callbacks: _Callbacks, start_time: float) -> None:
    loop = asyncio.get_running_loop()
    # asyncio has no public name for its runnable callbacks, which include those of ready sockets.
    if loop._ready and time.monotonic() - start_time < _MAX_DEFERRAL_S:  # type: ignore[attr-defined]
        loop.call_soon(_run_first_callback, callbacks, start_time)
        return
    try:
        callbacks[0]()
    finally:
        callbacks.popleft()
        if callbacks:
            loop.call_soon(_run_first_callback, callbacks, time.monotonic())
