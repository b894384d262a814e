"""Limits the rate of a contributor's connections and delays them, in the fault injector's proxy."""

import asyncio
import contextlib
import time
from collections.abc import AsyncGenerator, Callable, Sequence

from mirelay.simulation.faults.links import Chunk, Link
from mirelay.simulation.performance.hardware import LinkProfile

_PACKET_BYTES = 1460
_SLICE_S = 0.002  # Connections alternate in slices of this transmission time.
# The link's buffer. It keeps the link busy when the event loop wakes late.
_BUFFER_S = 0.02
_MAX_IN_FLIGHT_SLICE_COUNT = 8192


class Channel:
    """One direction of an access link: a first-in, first-out queue that all connections share."""

    def __init__(self, rate_bytes_s: float, delay_s: float) -> None:
        self._rate_bytes_s = rate_bytes_s
        self._delay_s = delay_s
        self._slice_bytes = max(_PACKET_BYTES, int(rate_bytes_s * _SLICE_S))
        self._idle_s = 0.0  # When the last queued byte will have been transmitted.

    async def read_chunks(self, reader: asyncio.StreamReader) -> AsyncGenerator[bytes, None]:
        """Yield the data of `reader` when it would arrive at the other end."""
        in_flight: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(_MAX_IN_FLIGHT_SLICE_COUNT)
        transmission = asyncio.create_task(self._transmit_stream(reader, in_flight))
        try:
            while True:
                arrival_s, data = await in_flight.get()
                await asyncio.sleep(arrival_s - time.monotonic())
                if not data:
                    return
                yield data
        finally:
            transmission.cancel()

    async def _transmit_stream(
        self, reader: asyncio.StreamReader, in_flight: asyncio.Queue[tuple[float, bytes]]
    ) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(self._slice_bytes):
                self._idle_s = max(self._idle_s, time.monotonic()) + len(data) / self._rate_bytes_s
                await in_flight.put((self._idle_s + self._delay_s, data))
                await asyncio.sleep(self._idle_s - _BUFFER_S - time.monotonic())
        await in_flight.put((time.monotonic() + self._delay_s, b""))


class AccessLink:
    """The proxies of one client, one for each replica. `byte_count` sums both directions."""

    def __init__(self, profile: LinkProfile) -> None:
        self.byte_count = self.download_byte_count = 0
        self.round_trip_s = profile.round_trip_s
        self.downlink = Channel(profile.downlink_bytes_s, profile.round_trip_s / 2)
        self.uplink = Channel(profile.uplink_bytes_s, profile.round_trip_s / 2)
        self._proxies: list[Link] = []

    async def start_proxies(self, urls: Sequence[str]) -> tuple[str, ...]:
        """Return the URLs to use instead of `urls`."""
        self._proxies = [ShapedLink(self, "client", url, url, self._count_chunk) for url in urls]
        for proxy in self._proxies:
            await proxy.start()
        return tuple(proxy.url for proxy in self._proxies)

    async def close(self) -> None:
        for proxy in self._proxies:
            await proxy.close()

    def _count_chunk(self, chunk: Chunk) -> bool:
        self.byte_count += chunk.size_bytes
        self.download_byte_count += chunk.is_reply * chunk.size_bytes
        return False


class ShapedLink(Link):
    def __init__(
        self,
        access: AccessLink,
        source: str,
        destination: str,
        url: str,
        on_chunk: Callable[[Chunk], bool],
    ) -> None:
        super().__init__(source, destination, url, on_chunk)
        self._access = access

    async def read_chunks(
        self, reader: asyncio.StreamReader, is_reply: bool
    ) -> AsyncGenerator[bytes, None]:
        if not is_reply:
            await asyncio.sleep(self._access.round_trip_s)  # The TCP handshake.
        channel = self._access.downlink if is_reply else self._access.uplink
        async with contextlib.aclosing(channel.read_chunks(reader)) as chunks:
            async for data in chunks:
                yield data
