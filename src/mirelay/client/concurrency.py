"""Runs work beside the loop that keeps its lease."""

import asyncio
from collections.abc import Coroutine, Iterable
from concurrent.futures import Future
from typing import Any

from mirelay.protocol.types import T

abandoned_futures: set[Future[Any]] = set()  # An exit after a stop signal need not await them.


async def run_until_first_exit(*coroutines: Coroutine[Any, Any, T]) -> T:
    """Return or raise the outcome of the first coroutine to end, after cancelling the others.

    Unlike `asyncio.TaskGroup`, this does not wrap an error in an exception group.
    """
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task in done).result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def run_concurrently(coroutines: Iterable[Coroutine[Any, Any, None]]) -> None:
    """Return when all have ended, or raise the first error after cancelling the others."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        # A cancelled `gather` would cancel the tasks too, and the second cancellation below would
        # then interrupt their cleanup.
        for next_task in asyncio.as_completed(tasks):
            await next_task
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def await_abandonable_future(future: Future[T]) -> T:
    try:
        return await asyncio.wrap_future(future)
    except asyncio.CancelledError:
        abandoned_futures.add(future)
        future.add_done_callback(abandoned_futures.discard)
        raise
