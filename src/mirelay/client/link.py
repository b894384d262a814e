"""The measured rates of a client's link, and the limits that its user sets."""

import asyncio
import math
import time
from collections import deque

_SAMPLE_COUNT = 16
_LIMITED_CHUNK_S = 0.5  # Under a limit, the longest burst at the link's own rate.
_MIN_LIMITED_CHUNK_BYTES = 16 * 1024


class RateMeter:
    """The rate of one direction, including the round trip that each chunk waits for."""

    def __init__(self) -> None:
        self.total_bytes = 0
        self.bytes_per_s: float | None = None  # Never above `max_bytes_per_s`.
        self.max_bytes_per_s: float | None = None
        self._allowance_time = 0.0
        self._samples: deque[tuple[float, int]] = deque(maxlen=_SAMPLE_COUNT)

    @property
    def is_measured(self) -> bool:
        return bool(self._samples)

    def discard_samples(self) -> None:
        """Assume the limit, if there is one, until the next sample."""
        self.bytes_per_s = self.max_bytes_per_s
        self._samples.clear()

    def record_transfer(self, byte_count: int, duration_s: float) -> None:
        """Update the rate to the median by bytes, which ignores a failover and a short chunk."""
        if byte_count == 0 or duration_s <= 0:
            return
        self.total_bytes += byte_count
        self._samples.append((byte_count / duration_s, byte_count))
        remaining_bytes = sum(size for _, size in self._samples) / 2
        for bytes_per_s, size in sorted(self._samples):
            remaining_bytes -= size
            if remaining_bytes < 0:
                self.bytes_per_s = min(bytes_per_s, self.max_bytes_per_s or math.inf)
                return

    def limit_chunk_bytes(self, byte_count: int) -> int:
        if self.max_bytes_per_s is None:
            return byte_count
        burst_bytes = int(self.max_bytes_per_s * _LIMITED_CHUNK_S)
        return min(byte_count, max(burst_bytes, _MIN_LIMITED_CHUNK_BYTES))

    async def wait_for_allowance(self) -> float:
        """Return the time at which the limit lets the next chunk start."""
        if (delay_s := self._allowance_time - time.monotonic()) > 0:
            await asyncio.sleep(delay_s)
        return time.monotonic()

    def charge_allowance(self, byte_count: int, start_time: float) -> None:
        """Delay the next chunk instead of this one, so that the last chunk is never held."""
        if self.max_bytes_per_s is not None:
            duration_s = byte_count / self.max_bytes_per_s
            self._allowance_time = max(self._allowance_time, start_time) + duration_s


class Link:
    """`client.transfers` records every chunk here."""

    def __init__(self) -> None:
        self.downlink = RateMeter()
        self.uplink = RateMeter()
