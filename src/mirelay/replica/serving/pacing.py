"""Bulk downloads take what the link has left, without knowing its capacity.

As in LEDBAT (RFC 6817), the signal is queueing delay, which rises before TCP loses a packet. One
rate applies to all downloads together, because the share of per-connection congestion control
grows with the number of connections (journal/bulk-pacing.md).
"""

import asyncio
import ctypes
import math
import time
from collections import deque
from collections.abc import Callable
from typing import NoReturn

UPDATE_INTERVAL_S = 0.1
INITIAL_BYTES_PER_S = 8_000_000
MIN_BYTES_PER_S = 500_000  # Each of 256 downloads still gets a block before its client hedges.
_MIN_BLOCK_BYTES = 1024
_ROUND_S = 0.5  # Half of the silence after which a client hedges. Each block costs CPU time.
_MAX_BLOCK_S = 0.005  # The time for which one block, or one burst, may occupy the link.
# The target falls with the root of the rate, so a path's jitter lowers the rate only to a point.
_MAX_TARGET_DELAY_S = 0.04
_MIN_TARGET_DELAY_S = 0.003
# Jitter affects single samples, and a queue affects all, so the minimum of this many counts.
_FILTER_LENGTH = 4
_MAX_JITTER_S = 0.025  # The part of a sample above this counts at once.
# The controller's gains apply to the logarithm of the rate, so they suit every capacity.
_PROPORTIONAL_GAIN = 3.0  # For each second of delay.
_INTEGRAL_GAIN = 0.8  # For each second between the delay and its target, at each update.
_MIN_STEP = -0.1
_MAX_STEP = 0.06
_SEARCH_PAUSE_COUNT = 30  # Updates without a queue, after which the steps start to grow.
_SEARCH_MARGIN_S = 0.005
_SEARCH_ACCELERATION = 0.001
_MAX_SEARCH_COUNT = round(_MAX_STEP / _SEARCH_ACCELERATION)
_DECAY_FACTOR = 0.99  # At each update without a paced download.
_MIN_USED_SHARE = 0.85
# The event loop's CPU time above this share counts as delay, so downloads yield the CPU too.
_MAX_LOOP_UTILIZATION = 0.55
_MAX_UNPACED_SHARE = 0.9  # Of the rate. The rest keeps paced downloads from timing out.
_UNPACED_ACTIVITY_S = 1.0  # An unpaced download counts as in progress across such a gap.
_UNMEASURED_SHARE = 1 / 3  # Of the rate, during such a download if no peer is reachable.


class RateController:
    """A PI controller of the delay. While the queue stays empty, it searches ever faster."""

    def __init__(self) -> None:
        self.bytes_per_s: float = INITIAL_BYTES_PER_S
        self._base_bytes_per_s: float = INITIAL_BYTES_PER_S  # The integral term.
        self._search_count = _MAX_SEARCH_COUNT
        self._delays_s: deque[float] = deque(maxlen=_FILTER_LENGTH)

    def update_rate(self, delay_s: float, sent_bytes_per_s: float) -> None:
        """Call it every `UPDATE_INTERVAL_S`, with the queueing delay."""
        target_s = _MAX_TARGET_DELAY_S * math.sqrt(MIN_BYTES_PER_S / self._base_bytes_per_s)
        target_s = max(target_s, _MIN_TARGET_DELAY_S)
        self._delays_s.append(delay_s)
        queue_s = max(min(self._delays_s), delay_s - _MAX_JITTER_S)
        step = _INTEGRAL_GAIN * (target_s - queue_s)
        if queue_s > target_s + _SEARCH_MARGIN_S:
            # One outlier only slows the search, and a lasting queue ends it.
            self._search_count = max(self._search_count, 0) - _SEARCH_PAUSE_COUNT
        elif sent_bytes_per_s < _MIN_USED_SHARE * self.bytes_per_s:
            step = min(step, 0.0)  # An unused rate says nothing about the link.
        else:
            self._search_count = min(self._search_count + 1, _MAX_SEARCH_COUNT)
            step += _SEARCH_ACCELERATION * max(self._search_count, 0)
        factor = math.exp(min(max(step, _MIN_STEP), _MAX_STEP))
        self._base_bytes_per_s = max(self._base_bytes_per_s * factor, MIN_BYTES_PER_S)
        factor = math.exp(-_PROPORTIONAL_GAIN * delay_s)
        self.bytes_per_s = max(self._base_bytes_per_s * factor, MIN_BYTES_PER_S)

    def decay_rate(self) -> None:
        """Forget an unused rate, as in RFC 7661. The link may have less capacity later."""
        if self._base_bytes_per_s > INITIAL_BYTES_PER_S:
            self._base_bytes_per_s *= _DECAY_FACTOR
        self.bytes_per_s = self._base_bytes_per_s
        self._search_count = min(self._search_count + 1, _MAX_SEARCH_COUNT)


class BulkPacer(ctypes.Structure):
    """One token bucket in memory that the main process and all workers share.

    It has no lock, which a paused worker could hold. A lost update only sends a few blocks early.
    """

    _fields_ = (
        ("bytes_per_s", ctypes.c_double),
        ("_block_bytes", ctypes.c_int64),
        ("_sent_bytes", ctypes.c_int64),
        ("_unpaced_bytes", ctypes.c_int64),
        # Offsets in the sequence of all blocks: its end, and what may be sent by `_update_time`.
        ("_reserved_offset", ctypes.c_double),
        ("_allowed_offset", ctypes.c_double),
        ("_update_time", ctypes.c_double),
        ("_unpaced_end_time", ctypes.c_double),
    )
    bytes_per_s: float
    _block_bytes: int
    _sent_bytes: int
    _unpaced_bytes: int
    _reserved_offset: float
    _allowed_offset: float
    _update_time: float

    def set_rate(self, bytes_per_s: float, download_count: int) -> None:
        """Start an update interval. Blocks shrink, so that each download sends one per round."""
        bulk_bytes_per_s = bytes_per_s - self._get_charged_bytes() / UPDATE_INTERVAL_S
        block_s = min(_ROUND_S / max(download_count, 1), _MAX_BLOCK_S)
        self._block_bytes = max(int(bulk_bytes_per_s * block_s), _MIN_BLOCK_BYTES)
        # In this order, a worker that reads between the writes underestimates the offset.
        self._update_time, self._allowed_offset = time.monotonic(), self._get_allowed_offset()
        self._sent_bytes = self._unpaced_bytes = 0
        self.bytes_per_s = bytes_per_s

    def estimate_share_bytes_per_s(self) -> int:
        """Return the rate of one more download. Each waiting one has reserved one block."""
        backlog_bytes = max(self._reserved_offset - self._get_allowed_offset(), 0)
        bulk_bytes_per_s = self.bytes_per_s - self._get_charged_bytes() / UPDATE_INTERVAL_S
        return round(bulk_bytes_per_s / (1 + backlog_bytes / self._block_bytes))

    def record_unpaced_bytes(self, size_bytes: int) -> None:
        """Delay paced blocks at once. The controller would react only after a short transfer."""
        self._unpaced_bytes += size_bytes
        self._unpaced_end_time = time.monotonic() + _UNPACED_ACTIVITY_S

    async def acquire_bytes(self, max_bytes: int) -> int:
        """Return how many bytes, from 1 to `max_bytes`, may be sent now."""
        size_bytes, burst_bytes = min(max_bytes, self._block_bytes), self.bytes_per_s * _MAX_BLOCK_S
        offset = max(self._reserved_offset, self._get_allowed_offset() - burst_bytes)
        self._reserved_offset = offset + size_bytes
        while (missing_bytes := offset - self._get_allowed_offset()) > 0:
            delay_s = missing_bytes / self.bytes_per_s
            await asyncio.sleep(min(delay_s, UPDATE_INTERVAL_S))  # The rate may change meanwhile.
        self._sent_bytes += size_bytes
        return size_bytes

    async def adapt_rate(
        self, get_delay_s: Callable[[], float | None], count_downloads: Callable[[], int]
    ) -> NoReturn:
        """Run in the main process."""
        controller = RateController()
        while True:
            start_cpu_s = time.thread_time()
            await asyncio.sleep(UPDATE_INTERVAL_S)
            delay_s, elapsed_s = get_delay_s(), time.monotonic() - self._update_time
            if self._sent_bytes:
                utilization = (time.thread_time() - start_cpu_s) / elapsed_s
                loop_delay_s = (utilization - _MAX_LOOP_UTILIZATION) * UPDATE_INTERVAL_S
                sent_bytes = self._sent_bytes + self._get_charged_bytes()
                controller.update_rate(max(delay_s or 0.0, loop_delay_s), sent_bytes / elapsed_s)
            else:
                controller.decay_rate()
            is_reduced = delay_s is None and time.monotonic() < self._unpaced_end_time
            share = _UNMEASURED_SHARE if is_reduced else 1
            self.set_rate(share * controller.bytes_per_s, count_downloads())

    def _get_charged_bytes(self) -> float:
        return min(self._unpaced_bytes, _MAX_UNPACED_SHARE * self.bytes_per_s * UPDATE_INTERVAL_S)

    def _get_allowed_offset(self) -> float:
        offset = self._allowed_offset + (time.monotonic() - self._update_time) * self.bytes_per_s
        return offset - self._get_charged_bytes()
