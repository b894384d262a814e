"""Measures the queueing delay that consensus has on this replica's link."""

import asyncio
import contextlib
import statistics
import time
from collections import deque

import aiohttp

from mirelay.consensus.peers import PeerDirectory
from mirelay.replica.serving.pacing import UPDATE_INTERVAL_S

_IDLE_INTERVAL_S = 2.0
_TIMEOUT = aiohttp.ClientTimeout(total=5)
_BASE_WINDOW_S = 60.0  # A longer route counts as congestion for at most this time.


class PathDelay:
    """The round trip to one peer, less the shortest recent one."""

    def __init__(self) -> None:
        self.probe_start_time: float | None = None  # Of the probe in flight.
        # End times and round trips, both ascending: the first is the minimum, the last the newest.
        self._samples: deque[tuple[float, float]] = deque()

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
        return max(self._samples[-1][1], pending_s) - self._samples[0][1]


class DelayProbes:
    def __init__(
        self, peers: PeerDirectory, session: aiohttp.ClientSession, is_active: asyncio.Event
    ) -> None:
        self._peers = peers
        self._session = session
        self._is_active = is_active
        self._reachable_paths: set[PathDelay] = set()

    def get_delay_s(self) -> float | None:
        """The median ignores a minority of congested peers, and a peer on the same switch."""
        now = time.monotonic()
        delays_s = [path.get_delay_s(now) for path in self._reachable_paths]
        return statistics.median_low(delays_s) if delays_s else None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for peer_id in self._peers.peer_ids:
                tasks.create_task(self._probe_peer(peer_id))

    async def _probe_peer(self, peer_id: int) -> None:
        path = PathDelay()
        while True:
            url = self._peers.get_peer(peer_id).internal_url + "/v1/replica"
            start_time = path.probe_start_time = time.monotonic()
            try:
                async with self._session.get(url, timeout=_TIMEOUT) as response:
                    await response.read()
            except (aiohttp.ClientError, OSError):
                self._reachable_paths.discard(path)
                await asyncio.sleep(_IDLE_INTERVAL_S)
                continue
            now, path.probe_start_time = time.monotonic(), None
            path.record_round_trip(now, now - start_time)
            self._reachable_paths.add(path)
            await asyncio.sleep(start_time + UPDATE_INTERVAL_S - now)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_IDLE_INTERVAL_S):
                    await self._is_active.wait()
