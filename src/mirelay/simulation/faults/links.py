"""A TCP proxy for each pair of a source and a replica. TLS passes through it unchanged."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Callable, Iterator
from dataclasses import dataclass
from urllib.parse import urlsplit

from mirelay.operator.configuration.specification import LOOPBACK_HOST

_READ_BYTES = 64 * 1024
# Long enough for a triggered fault to start while the rest of a chunk is withheld.
_INTERRUPTION_S = 0.05
# In TLS 1.3, the client's second flight ends the handshake and can carry the first request.
_HANDSHAKE_FLIGHT_COUNT = 1


@dataclass(frozen=True)
class Chunk:
    source: str
    is_reply: bool
    size_bytes: int
    request_bytes: int  # What the client has sent since the previous reply.


@dataclass
class _Connection:
    flight_count: int = 0  # Runs of client data that no reply interrupts.
    request_bytes: int = 0
    has_lost_reply: bool = False


class Link:
    """Carries the connections that `source` opens to `destination`.

    If `on_chunk` returns True, the link stalls briefly in the middle of that chunk. A subclass
    adds a delay or a rate limit in `read_chunks`.
    """

    def __init__(
        self, source: str, destination: str, url: str, on_chunk: Callable[[Chunk], bool]
    ) -> None:
        self.source = source
        self.destination = destination
        self.affected_count = 0  # Chunks that a fault has withheld or discarded.
        self._address = urlsplit(url)
        self._on_chunk = on_chunk
        self._block_count = 0
        self._reply_loss_count = 0
        self._is_open = asyncio.Event()
        self._is_open.set()
        self._connections: dict[asyncio.Task[None], _Connection] = {}

    @property
    def is_blocked(self) -> bool:
        return self._block_count > 0

    async def start(self) -> None:
        self._server = await asyncio.start_server(self._accept_connection, LOOPBACK_HOST, 0)
        self.url = f"https://{LOOPBACK_HOST}:{self._server.sockets[0].getsockname()[1]}"

    async def close(self) -> None:
        self._server.close()
        for task in self._connections:
            task.cancel()
        await asyncio.gather(*self._connections, return_exceptions=True)

    @contextlib.contextmanager
    def block_traffic(self) -> Iterator[None]:
        """Withhold all data. It arrives afterwards, as TCP would retransmit it."""
        self._block_count += 1
        self._is_open.clear()
        try:
            yield
        finally:
            self._block_count -= 1
            if not self._block_count:
                self._is_open.set()

    @contextlib.contextmanager
    def drop_replies(self) -> Iterator[None]:
        """Deliver requests and discard their replies. Afterwards, reset those connections."""
        self._reply_loss_count += 1
        try:
            yield
        finally:
            self._reply_loss_count -= 1
            for task, connection in self._connections.items():
                if connection.has_lost_reply:
                    task.cancel()

    async def read_chunks(
        self, reader: asyncio.StreamReader, is_reply: bool
    ) -> AsyncGenerator[bytes, None]:
        while data := await reader.read(_READ_BYTES):
            yield data

    def _accept_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        connection = _Connection()
        task = asyncio.create_task(self._serve_connection(connection, reader, writer))
        self._connections[task] = connection
        task.add_done_callback(self._connections.pop)
        task.add_done_callback(lambda _: writer.close())

    async def _serve_connection(
        self, connection: _Connection, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        await self._wait_until_open()
        try:
            server_reader, server_writer = await asyncio.open_connection(
                self._address.hostname, self._address.port
            )
        except ConnectionError:
            return
        with contextlib.closing(server_writer):
            await asyncio.gather(
                self._copy_stream(connection, reader, server_writer, is_reply=False),
                self._copy_stream(connection, server_reader, writer, is_reply=True),
            )

    async def _copy_stream(
        self,
        connection: _Connection,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        *,
        is_reply: bool,
    ) -> None:
        with contextlib.suppress(OSError):
            async with contextlib.aclosing(self.read_chunks(reader, is_reply)) as chunks:
                async for data in chunks:
                    await self._forward_chunk(connection, writer, data, is_reply)
        await self._is_open.wait()  # A partition withholds the end of the stream too.
        writer.close()

    async def _forward_chunk(
        self, connection: _Connection, writer: asyncio.StreamWriter, data: bytes, is_reply: bool
    ) -> None:
        if not is_reply:
            connection.flight_count += connection.request_bytes == 0
            connection.request_bytes += len(data)
        chunk = Chunk(self.source, is_reply, len(data), connection.request_bytes)
        if is_reply:
            connection.request_bytes = 0
        if self._on_chunk(chunk):
            await self._send_data(connection, writer, data[: len(data) // 2], is_reply)
            await asyncio.sleep(_INTERRUPTION_S)
            data = data[len(data) // 2 :]
        await self._send_data(connection, writer, data, is_reply)

    async def _send_data(
        self, connection: _Connection, writer: asyncio.StreamWriter, data: bytes, is_reply: bool
    ) -> None:
        await self._wait_until_open()
        is_established = connection.flight_count > _HANDSHAKE_FLIGHT_COUNT
        if is_reply and is_established and self._reply_loss_count:
            connection.has_lost_reply = True
            self.affected_count += 1
        elif not writer.is_closing():
            writer.write(data)
            await writer.drain()

    async def _wait_until_open(self) -> None:
        self.affected_count += self.is_blocked
        while self.is_blocked:
            await self._is_open.wait()
