"""Bounds the share of the event loop that one class of the public port's work takes."""

import asyncio
import math
import time
from collections import OrderedDict, deque
from collections.abc import Callable

from mirelay.replica.serving.idle_priority import call_when_idle

MIN_BACKLOG_LENGTH = 64


class FairQueue:
    """Runs a small batch of callbacks per loop iteration, taking one from each key, round-robin.

    asyncio serves every ready socket in each iteration. Without this queue, a consensus heartbeat
    would wait for one request of every open connection (journal/input-limits.md).
    """

    def __init__(
        self, max_batch_length: int, max_batch_duration_s: float, *, is_deferrable: bool = False
    ) -> None:
        """The batches of a queue that `is_deferrable` wait until the loop is idle."""
        self._is_deferrable = is_deferrable
        self._batch_length = self._max_batch_length = max_batch_length
        self._max_batch_duration_s = max_batch_duration_s
        self._queues: OrderedDict[str, deque[Callable[[], object]]] = OrderedDict()
        self.length = 0
        self._measurement_start_time = 0.0
        self._is_batch_scheduled = False

    def __contains__(self, key: str) -> bool:
        return key in self._queues

    @property
    def has_backlog(self) -> bool:
        """Distinguishes overload from a pause of the process, which also delays callbacks."""
        return self.length >= MIN_BACKLOG_LENGTH

    def enqueue(self, key: str, callback: Callable[[], object]) -> None:
        """A callback that returns False does not count toward the length of its batch."""
        self._queues.setdefault(key, deque()).append(callback)
        self.length += 1
        self._schedule_batch()

    async def wait_for_dispatch(self, key: str) -> None:
        event = asyncio.Event()
        self.enqueue(key, event.set)
        await event.wait()

    def _schedule_batch(self) -> None:
        if self._queues and not self._is_batch_scheduled:
            self._is_batch_scheduled = True
            if self._is_deferrable:
                call_when_idle(self._run_batch)
            else:
                asyncio.get_running_loop().call_soon(self._run_batch)

    def _run_batch(self) -> None:
        loop, end_time = asyncio.get_running_loop(), time.monotonic() + self._max_batch_duration_s
        loop.call_soon(self._start_measurement)
        run_count = 0
        try:
            while self._queues and run_count < self._batch_length and time.monotonic() <= end_time:
                key, queue = self._queues.popitem(last=False)
                callback = queue.popleft()
                self.length -= 1
                if queue:
                    self._queues[key] = queue
                run_count += callback() is not False
        finally:
            loop.call_soon(self._adapt_batch_length, run_count)
            self._is_batch_scheduled = False
            self._schedule_batch()

    def _start_measurement(self) -> None:
        self._measurement_start_time = time.perf_counter()

    def _adapt_batch_length(self, run_count: int) -> None:
        """Fit the next batch to the time of the tasks that the last one started or resumed.

        The loop runs callbacks in order, so exactly those have run since `_start_measurement`.
        """
        if run_count and (duration_s := time.perf_counter() - self._measurement_start_time):
            length = math.ceil(run_count * self._max_batch_duration_s / duration_s)
            self._batch_length = min(length, 2 * self._batch_length, self._max_batch_length)
