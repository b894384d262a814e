"""Measures the queueing delay that consensus has on this replica's link.

A probe is a TCP handshake with a peer. Kernels answer and time it, so neither replica's event loop
adds to the result (journal/bulk-pacing.md).
"""

import asyncio
import socket
import statistics
import struct
import sys
import time
from collections import deque
from collections.abc import Callable

from yarl import URL

from mirelay.consensus.peers import PeerDirectory
from mirelay.replica.serving.pacing import UPDATE_INTERVAL_S

_IDLE_INTERVAL_S = 2.0
_TIMEOUT_S = 5.0
_LOSS_DELAY_S = 0.1  # A probe with this delay is lost. The kernel would repeat it only after 1 s.
_MAX_LOSS_COUNT = 2  # After this many consecutive losses, a probe waits for `_TIMEOUT_S`.
_SHORT_ROUND_TRIP_S, _LONG_ROUND_TRIP_S = 0.01, 0.08  # journal/state-transfer.md
_BASE_WINDOW_S = 60.0  # A longer route counts as congestion for at most this time.
_OVERDUE_MARGIN_S = 0.1  # A busy event loop may not have noticed yet that a probe has ended.
_TCP_INFO_RTT = struct.Struct("68xI")  # `tcpi_rtt` in Linux's `struct tcp_info`, in microseconds.
_NO_LINGER = struct.pack("ii", 1, 0)  # Closing resets the connection, and leaves no TIME_WAIT.


class PathDelay:
    """The round trip to one peer, less the shortest recent one."""

    def __init__(self) -> None:
        self.probe_start_time: float | None = None  # Of the probe in flight.
        # End times and round trips, both ascending: the first is the minimum, the last the newest.
        self._samples: deque[tuple[float, float]] = deque()

    @property
    def min_round_trip_s(self) -> float:
        return self._samples[0][1]

    @property
    def weight(self) -> float:
        return max(_LONG_ROUND_TRIP_S / max(self.min_round_trip_s, _SHORT_ROUND_TRIP_S), 1)

    def record_round_trip(self, now: float, round_trip_s: float) -> None:
        samples = self._samples
        while samples and samples[-1][1] >= round_trip_s:
            samples.pop()
        samples.append((now, round_trip_s))
        while samples[0][0] < now - _BASE_WINDOW_S:
            samples.popleft()

    def get_delay_s(self, now: float) -> float:
        """An overdue probe counts at once, since a full queue delays its own measurement."""
        pending_s = 0.0 if self.probe_start_time is None else now - self.probe_start_time
        return max(self._samples[-1][1], pending_s) - self.min_round_trip_s


class DelayProbes:
    def __init__(self, peers: PeerDirectory, count_downloads: Callable[[], int]) -> None:
        self._peers = peers
        self._count_downloads = count_downloads
        self._reachable_paths: set[PathDelay] = set()

    def get_delay_s(self, *, is_weighted: bool = False) -> float | None:
        """The median ignores a minority of congested peers, and a peer on the same switch.

        `is_weighted` multiplies the delay of short paths, whose commits a queue slows the most.
        """
        overdue_time = time.monotonic() - _OVERDUE_MARGIN_S
        delays_s = [
            path.get_delay_s(overdue_time) * (path.weight if is_weighted else 1)
            for path in self._reachable_paths
        ]
        return statistics.median_low(delays_s) if delays_s else None

    async def run(self) -> None:
        await self._peers.run_for_each_peer(self._probe_peer)

    async def _probe_peer(self, peer_id: int) -> None:
        path = PathDelay()
        while True:
            try:
                await self._probe_until_replaced(peer_id, path)
            except OSError:
                self._reachable_paths.discard(path)
                await asyncio.sleep(_IDLE_INTERVAL_S)
            except asyncio.CancelledError:  # The peer was removed.
                self._reachable_paths.discard(path)
                raise

    async def _probe_until_replaced(self, peer_id: int, path: PathDelay) -> None:
        peer = self._peers.get_peer(peer_id)
        url = URL(peer.internal_url)
        host, loss_count = url.raw_host or "", 0
        while self._peers.get_peer(peer_id) == peer:
            start_time = path.probe_start_time = time.monotonic()
            is_responsive = path in self._reachable_paths and loss_count < _MAX_LOSS_COUNT
            timeout_s = path.min_round_trip_s + _LOSS_DELAY_S if is_responsive else _TIMEOUT_S
            try:
                async with asyncio.timeout(timeout_s):
                    round_trip_s, host = await measure_handshake(host, url.port or 0)
                loss_count = 0
            except TimeoutError:
                if not is_responsive:
                    raise
                round_trip_s, loss_count = timeout_s, loss_count + 1
            path.probe_start_time = None
            path.record_round_trip(time.monotonic(), round_trip_s)
            self._reachable_paths.add(path)
            await asyncio.sleep(start_time + UPDATE_INTERVAL_S - time.monotonic())
            for _ in range(round(_IDLE_INTERVAL_S / UPDATE_INTERVAL_S)):
                if self._count_downloads():
                    break
                await asyncio.sleep(UPDATE_INTERVAL_S)


async def measure_handshake(host: str, port: int) -> tuple[float, str]:
    """Return the round trip in seconds, and the address of `host`, which saves the next lookup."""
    start_time = time.monotonic()
    transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, host, port)
    try:
        client: socket.socket = transport.get_extra_info("socket")
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
        round_trip_s = time.monotonic() - start_time
        if sys.platform == "linux":
            info = client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_RTT.size)
            # It is 0 after a retransmission, if TCP timestamps are disabled.
            round_trip_s = _TCP_INFO_RTT.unpack(info)[0] / 1e6 or round_trip_s
        return round_trip_s, client.getpeername()[0]
    finally:
        transport.abort()
