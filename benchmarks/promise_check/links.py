"""A TCP proxy whose link can be blocked, delayed, or limited in bandwidth."""

import asyncio
import contextlib
import time

_MAX_CHUNK_BYTES = 1 << 18
_PACKET_BYTES = 1500


class Link:
    """Faults can overlap, so each adds its own item to an attribute, and removes it again."""

    def __init__(self) -> None:
        self.block_count = 0
        self.delays_s: list[float] = []  # Of each chunk, in each direction.
        self.rates_bytes_per_s: list[float] = []  # For all connections and directions together.
        self._idle_time = 0.0

    async def relay_connection(
        self, address: tuple[str, int], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            peer_reader, peer_writer = await asyncio.open_connection(*address)
            await asyncio.gather(
                self._copy_stream(reader, peer_writer), self._copy_stream(peer_reader, writer)
            )

    async def _copy_stream(
        self, source: asyncio.StreamReader, target: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(target), contextlib.suppress(OSError):
            while data := await source.read(_MAX_CHUNK_BYTES):
                if self.delays_s:
                    await asyncio.sleep(max(self.delays_s))
                while data:
                    size_bytes = await self._wait_for_capacity(len(data))
                    target.write(data[:size_bytes])
                    data = data[size_bytes:]
                    await target.drain()

    async def _wait_for_capacity(self, size_bytes: int) -> int:
        """Return how many of `size_bytes` can be sent."""
        if self.rates_bytes_per_s:
            size_bytes, now = min(size_bytes, _PACKET_BYTES), time.monotonic()
            self._idle_time = max(self._idle_time, now) + size_bytes / min(self.rates_bytes_per_s)
            await asyncio.sleep(self._idle_time - now)
        while self.block_count:  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        return size_bytes
