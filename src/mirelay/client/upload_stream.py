"""Sends the chunks of a segment on the channel, without waiting for each reply."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

from mirelay.client.calls import ApiCall
from mirelay.client.failover import SILENCE_TIMEOUT_S
from mirelay.client.link import RateMeter
from mirelay.client.transport import AttemptError, Transport
from mirelay.protocol.api import UploadStatus
from mirelay.protocol.channel import MAX_BODY_BYTES
from mirelay.protocol.errors import RequestError

# The unconfirmed bytes take this much longer than a round trip. Polls wait behind them.
QUEUEING_DELAY_S = 0.15
_MIN_CHUNK_BYTES = 16 * 1024
_UNMEASURED_BYTES_PER_S = 256 * 1024
# A reply is late after this multiple of its duration at the measured rate, plus the margin.
DURATION_FACTOR = 1.5
MARGIN_S = 0.5


class UploadStream:
    """One attempt without failover. It ends at the first late, failed or unexpected reply."""

    def __init__(
        self,
        transport: Transport,
        replica_id: int,
        round_trip_s: float,
        uplink: RateMeter,
        create_call: Callable[[int, bytes], ApiCall[UploadStatus]],
    ) -> None:
        self.is_sent = asyncio.Event()  # The last chunk precedes every later request.
        self._transport = transport
        self._replica_id = replica_id
        self._round_trip_s = round_trip_s
        self._uplink = uplink
        self._create_call = create_call
        self._expected_bytes_per_s = uplink.bytes_per_s or _UNMEASURED_BYTES_PER_S
        self._start_time = time.monotonic()
        self._sent_bytes = self._confirmed_bytes = 0
        self._chunks: deque[tuple[asyncio.Task[UploadStatus], int]] = deque()  # With their ends.

    async def send_segment(self, segment: bytes, on_progress: Callable[[int], None]) -> int:
        """Return the offset at which the upload continues. It is the size after a success."""
        try:
            while self._confirmed_bytes < len(segment):
                await self._fill_window(segment)
                task, end = self._chunks[0]
                async with asyncio.timeout(self._compute_timeout_s(end)):
                    received_bytes = (await task).received_bytes
                on_progress(received_bytes)
                if received_bytes != end:
                    return received_bytes
                self._chunks.popleft()
                self._confirmed_bytes = end
        except (AttemptError, RequestError, TimeoutError):
            pass  # The next attempt reports a final refusal.
        finally:
            self._uplink.record_transfer(self._confirmed_bytes, time.monotonic() - self._start_time)
            for task, _ in self._chunks:
                task.cancel()
            await asyncio.gather(*(task for task, _ in self._chunks), return_exceptions=True)
        return self._confirmed_bytes

    async def _fill_window(self, segment: bytes) -> None:
        bytes_per_s = self._expected_bytes_per_s
        if (sending_s := time.monotonic() - self._start_time - self._round_trip_s) > 0:
            # The measured rate includes round trips, so it is too low.
            bytes_per_s = max(bytes_per_s, self._confirmed_bytes / max(sending_s, QUEUEING_DELAY_S))
        window_bytes = bytes_per_s * (self._round_trip_s + QUEUEING_DELAY_S)
        chunk_bytes = min(max(int(window_bytes) // 4, _MIN_CHUNK_BYTES), MAX_BODY_BYTES)
        while (offset := self._sent_bytes) < len(segment):
            if offset - self._confirmed_bytes >= window_bytes:
                return
            chunk = segment[offset : offset + chunk_bytes]
            self._uplink.charge_allowance(len(chunk), await self._uplink.wait_for_allowance())
            call = self._create_call(offset, chunk)
            attempt = self._transport.send_attempt(call, self._replica_id, SILENCE_TIMEOUT_S)
            self._sent_bytes += len(chunk)
            self._chunks.append((asyncio.create_task(attempt), self._sent_bytes))
        self.is_sent.set()

    def _compute_timeout_s(self, end: int) -> float:
        """The first limit detects a silent leader, and the second a slow link to it."""
        s_per_byte = DURATION_FACTOR / self._expected_bytes_per_s
        elapsed_s = time.monotonic() - self._start_time
        duration_s = min((end - self._confirmed_bytes) * s_per_byte, end * s_per_byte - elapsed_s)
        return duration_s + self._round_trip_s + MARGIN_S
