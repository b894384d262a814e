"""Turns a cancellation into an orderly stop, which first delivers a finished result."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine
from typing import Any

from mirelay.client.concurrency import run_until_first_exit


async def run_with_orderly_stop(
    work: Coroutine[Any, Any, None], prepare_stop: Callable[[], Coroutine[Any, Any, None]]
) -> None:
    """After a cancellation, `work` continues until `prepare_stop` returns or a second one arrives.

    No cancellation interrupts the cleanup of `work`, which must therefore have a timeout.
    """
    task = asyncio.create_task(work)

    async def wait_for_work() -> None:
        await asyncio.wait([task])

    try:
        await wait_for_work()
    except asyncio.CancelledError:
        await run_until_first_exit(prepare_stop(), wait_for_work())
        raise
    finally:
        task.cancel()
        while not task.done():
            with contextlib.suppress(asyncio.CancelledError):
                await wait_for_work()
        if not task.cancelled():
            task.result()
