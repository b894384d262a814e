"""Collects reference cycles by time (journal/bugs/F1562-closed-connections-grow-memory.md)."""

import asyncio
import gc
import time
from typing import NoReturn

from mirelay.tasks.compute.heap import release_freed_memory

_MIN_INTERVAL_S = 15.0
_MAX_TIME_SHARE = 0.003  # With 15,000 connections, one collection blocks for 0.5 s.


async def collect_garbage_periodically() -> NoReturn:
    """A closed TLS connection has few objects but large buffers, so no threshold detects it."""
    while True:
        start_s = time.thread_time()
        gc.collect()
        duration_s = time.thread_time() - start_s
        await asyncio.to_thread(release_freed_memory)  # Small live blocks fragment the heap.
        await asyncio.sleep(max(duration_s / _MAX_TIME_SHARE, _MIN_INTERVAL_S))
