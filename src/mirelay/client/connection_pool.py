"""Reusable connections that can be given up together."""

import ssl
from collections import Counter
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager
from typing import Any

import aiohttp
from aiohttp.connector import Connection

from mirelay.protocol.tls import NodeIdentity
from mirelay.protocol.tls_connector import RevocationConnector
from mirelay.protocol.tls_contexts import TrafficClass, get_public_client_context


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

    async def discard_connections(self) -> None:
        """Make later requests open new connections. Requests in flight continue."""
        async with self.use_session():
            self._session = self._create_session()

    async def close(self) -> None:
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
