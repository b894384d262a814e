"""Reusable connections that can be given up together."""

import asyncio
import ssl
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping
from contextlib import asynccontextmanager
from typing import Any

import aiohttp
from aiohttp.connector import Connection

from mirelay.client.channel import Channel
from mirelay.protocol.tls import NodeIdentity, get_peer_identity
from mirelay.protocol.tls_connector import RevocationConnector
from mirelay.protocol.tls_contexts import TrafficClass, get_public_client_context
from mirelay.protocol.types import T

_REOPENING_DELAY_S = 1.0  # From one opening of a channel to the next, at one URL.
_REFUSED_CHANNEL_DELAY_S = 15.0  # A proxy may lack WebSockets.


class CertifiedResponse(aiohttp.ClientResponse):
    """Keeps the server's certificate, since a short response releases its connection at once."""

    peer_certificate: Mapping[str, Any] | None = None

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        if connection.transport is None:
            raise aiohttp.ServerDisconnectedError
        self.peer_certificate = connection.transport.get_extra_info("peercert")
        return await super().start(connection)


class ConnectionPool:
    """After a change of address all idle connections are dead, and each would cost a timeout."""

    def __init__(
        self,
        ca_pem: str,
        ssl_context: ssl.SSLContext | None,
        is_current: Callable[[NodeIdentity], bool],
    ) -> None:
        """A given `ssl_context` is used for all traffic."""
        self._ca_pem = ca_pem
        self._is_current = is_current
        self._ssl_context = ssl_context
        self.get_ssl_context(TrafficClass.DEFAULT)  # An invalid `ca_pem` is refused here.
        self._session = self._create_session()
        self._user_counts: Counter[aiohttp.ClientSession] = Counter()
        self._channel: Channel | None = None
        self._tasks: set[asyncio.Task[Any]] = set()
        self._opening_times: dict[str, float] = {}  # The earliest of the next channel, by URL.

    def get_ssl_context(self, traffic_class: TrafficClass) -> ssl.SSLContext:
        """A session keeps separate connections for each context."""
        return self._ssl_context or get_public_client_context(self._ca_pem, traffic_class)

    @asynccontextmanager
    async def use_session(self) -> AsyncIterator[aiohttp.ClientSession]:
        session = self._session
        self._user_counts[session] += 1
        try:
            yield session
        finally:
            self._user_counts[session] -= 1
            if session is not self._session and not self._user_counts[session]:
                del self._user_counts[session]
                await session.close()

    def find_channel(self, url: str) -> Channel | None:
        """Return the open channel to `url`, unless that replica's certificate is revoked."""
        channel = self._channel
        if channel is None or channel.url != url or not channel.is_open:
            return None
        certificate = channel.peer_certificate
        if certificate and not self._is_current(get_peer_identity(certificate)):
            channel.retire()
            return None
        return channel

    def open_channel(self, url: str, get_min_index: Callable[[], int], **options: Any) -> None:
        """Start to replace the channel by one to `url`. `options` are those of `ws_connect`."""
        if (previous := self._channel) is not None:
            if previous.url == url and not previous.is_retired:
                return
            previous.retire()
        if time.monotonic() < self._opening_times.get(url, 0):
            return
        self._opening_times[url] = time.monotonic() + _REOPENING_DELAY_S
        self._channel = channel = Channel(url, get_min_index)

        async def run_channel() -> None:
            ssl_context = self.get_ssl_context(TrafficClass.TURN)
            if await channel.run_connection(self._create_session(), ssl=ssl_context, **options):
                self._opening_times[url] = time.monotonic() + _REFUSED_CHANNEL_DELAY_S

        self.start_task(run_channel())

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Run a transfer that outlasts its caller, at most until `close`."""
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)
        return task

    async def discard_connections(self) -> None:
        """Make later requests open new connections. Requests in flight continue."""
        if self._channel is not None:
            self._channel.retire()
        async with self.use_session():
            self._session = self._create_session()

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        for session in {self._session, *self._user_counts}:
            await session.close()

    def _create_session(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=RevocationConnector(self._is_current),
            response_class=CertifiedResponse,
            timeout=aiohttp.ClientTimeout(),
            auto_decompress=False,
            skip_auto_headers=("Accept-Encoding",),
        )
