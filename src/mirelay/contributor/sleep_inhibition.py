"""Prevents automatic suspension while the network waits for this device."""

import asyncio
import contextlib
import threading
from collections.abc import Callable

from wakepy import keep

CHECK_INTERVAL_S = 0.5


async def inhibit_sleep(is_required: Callable[[], bool]) -> None:
    """Run until cancelled. A system without a desktop session has no idle timer to inhibit."""
    stop_event = threading.Event()

    # The calls to the power manager block, and wakepy requires one thread for both of them.
    def follow_requirement() -> None:
        while not stop_event.wait(CHECK_INTERVAL_S):
            if is_required():
                # `on_fail` covers only the activation. The release raises after a logout.
                with contextlib.suppress(RuntimeError), keep.running(on_fail="pass"):
                    while is_required() and not stop_event.wait(CHECK_INTERVAL_S):
                        pass

    try:
        await asyncio.to_thread(follow_requirement)
    finally:
        stop_event.set()
