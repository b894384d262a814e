"""Bulk downloads take what the link has left, without knowing its capacity.

As in LEDBAT (RFC 6817), the signal is queueing delay, which rises before TCP loses a packet. One
rate applies to all downloads together, because the share of per-connection congestion control
grows with the number of connections (journal/bulk-pacing.md).
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from typing import NoReturn

UPDATE_INTERVAL_S = 0.1
TARGET_DELAY_S = 0.025
INITIAL_BYTES_PER_S = 8_000_000
MIN_BYTES_PER_S = 500_000  # Each of 256 downloads still gets a block before its client hedges.
_MIN_BLOCK_BYTES = 1024
_ROUND_S = 0.2  # Blocks shrink, so that each waiting download gets one within this time.
_BURST_S = 0.02
_MIN_GRANT_INTERVAL_S = 0.004
# The controller's gains apply to the logarithm of the rate, so they suit every capacity.
_PROPORTIONAL_GAIN = 3.0  # For each second of delay.
_INTEGRAL_GAIN = 0.3  # For each second between the delay and its target, at each update.
_MIN_STEP = -0.1
_MAX_STEP = 0.06
_MAX_SEARCH_DELAY_S = 0.02  # Below this, the queue counts as empty.
_SEARCH_PAUSE_COUNT = 10  # Updates without a queue, after which the steps start to grow.
_SEARCH_ACCELERATION = 0.002
_MIN_USED_SHARE = 0.7
_TURN_ACTIVITY_S = 1.0  # A turn's download counts as in progress across such a gap.
_BLIND_SHARE = 1 / 3  # Of the rate, during a turn's download if no delay can be measured.


class RateController:
    """A PI controller of the delay. While the queue stays empty, it searches ever faster."""

    def __init__(self) -> None:
        self.bytes_per_s: float = INITIAL_BYTES_PER_S
        self._base_bytes_per_s: float = INITIAL_BYTES_PER_S  # The integral term.
        self._search_count = round(_MAX_STEP / _SEARCH_ACCELERATION)

    def update_rate(self, delay_s: float, sent_bytes_per_s: float) -> None:
        """Call it every `UPDATE_INTERVAL_S`, with the queueing delay."""
        step = _INTEGRAL_GAIN * (TARGET_DELAY_S - delay_s)
        if delay_s > _MAX_SEARCH_DELAY_S:
            self._search_count = -_SEARCH_PAUSE_COUNT
        if sent_bytes_per_s < _MIN_USED_SHARE * self.bytes_per_s:
            step = min(step, 0.0)  # An unused rate says nothing about the link.
        else:
            self._search_count += 1
            step += _SEARCH_ACCELERATION * max(self._search_count, 0)
        factor = math.exp(min(max(step, _MIN_STEP), _MAX_STEP))
        self._base_bytes_per_s = max(self._base_bytes_per_s * factor, MIN_BYTES_PER_S)
        factor = math.exp(-_PROPORTIONAL_GAIN * delay_s)
        self.bytes_per_s = max(self._base_bytes_per_s * factor, MIN_BYTES_PER_S)


class BulkPacer:
    """One token bucket for the main process and all workers."""

    def __init__(self) -> None:
        self.is_active = asyncio.Event()  # Set while there is bulk traffic.
        self.controller = RateController()
        self._waiters: deque[tuple[int, asyncio.Future[int]]] = deque()
        self._next_block_time = 0.0
        self._turn_download_time = -math.inf
        self._sent_bytes = 0
        self._is_delay_known = False

    async def acquire_bytes(self, max_bytes: int, is_bulk: bool) -> int:
        """Return how many bytes, from 1 to `max_bytes`, may be sent now."""
        if not is_bulk:
            self._turn_download_time = time.monotonic()
            return max_bytes
        self.is_active.set()
        future: asyncio.Future[int] = asyncio.Future()
        self._waiters.append((max_bytes, future))
        if len(self._waiters) == 1:  # Otherwise a timer is pending.
            self._grant_blocks()
        return await future

    async def adapt_rate(self, get_delay_s: Callable[[], float | None]) -> NoReturn:
        while True:
            await self.is_active.wait()
            start_time = time.monotonic()
            await asyncio.sleep(UPDATE_INTERVAL_S)
            delay_s, sent_bytes, self._sent_bytes = get_delay_s(), self._sent_bytes, 0
            self._is_delay_known = delay_s is not None
            if sent_bytes or self._waiters:
                sent_bytes_per_s = sent_bytes / (time.monotonic() - start_time)
                self.controller.update_rate(delay_s or 0.0, sent_bytes_per_s)
            else:
                self.is_active.clear()

    def _grant_blocks(self) -> None:
        now, bytes_per_s = time.monotonic(), self.controller.bytes_per_s
        if not self._is_delay_known and now - self._turn_download_time < _TURN_ACTIVITY_S:
            bytes_per_s *= _BLIND_SHARE
        share_bytes = bytes_per_s * min(_ROUND_S / len(self._waiters), _BURST_S)
        self._next_block_time = max(self._next_block_time, now - _BURST_S)
        while self._waiters and self._next_block_time <= now:
            max_bytes, future = self._waiters.popleft()
            if not future.done():
                size_bytes = min(max_bytes, max(int(share_bytes), _MIN_BLOCK_BYTES))
                self._next_block_time += size_bytes / bytes_per_s
                self._sent_bytes += size_bytes
                future.set_result(size_bytes)
        if self._waiters:
            delay_s = max(self._next_block_time - now, _MIN_GRANT_INTERVAL_S)
            asyncio.get_running_loop().call_later(delay_s, self._grant_blocks)
