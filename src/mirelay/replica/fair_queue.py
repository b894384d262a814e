"""Bounds the share of the event loop that the public port takes."""

import asyncio
import time
from collections import OrderedDict, deque
from collections.abc import Callable

MAX_BATCH_LENGTH = 16
_MAX_BATCH_DURATION_S = 0.004


class FairQueue:
    """Runs a small batch of callbacks per loop iteration, taking one from each key in turn.

    asyncio serves every ready socket in each iteration. Without this queue, a consensus heartbeat
    would wait for one request of every open connection (journal/input-limits.md).
    """

    def __init__(self) -> None:
        self._queues: OrderedDict[str, deque[Callable[[], object]]] = OrderedDict()
        self._is_batch_scheduled = False

    def enqueue(self, key: str, callback: Callable[[], object]) -> None:
        self._queues.setdefault(key, deque()).append(callback)
        self._schedule_batch()

    async def wait_for_turn(self, key: str) -> None:
        event = asyncio.Event()
        self.enqueue(key, event.set)
        await event.wait()

    def _schedule_batch(self) -> None:
        if self._queues and not self._is_batch_scheduled:
            self._is_batch_scheduled = True
            asyncio.get_running_loop().call_soon(self._run_batch)

    def _run_batch(self) -> None:
        end_time = time.monotonic() + _MAX_BATCH_DURATION_S
        try:
            for _ in range(MAX_BATCH_LENGTH):
                if not self._queues or time.monotonic() > end_time:
                    break
                key, queue = self._queues.popitem(last=False)
                callback = queue.popleft()
                if queue:
                    self._queues[key] = queue
                callback()
        finally:
            self._is_batch_scheduled = False
            self._schedule_batch()
