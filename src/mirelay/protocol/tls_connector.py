"""Connections that refuse the certificate of a replaced replica, which the handshake accepts."""

import ssl
from collections.abc import Callable

import aiohttp
from aiohttp.connector import Connection
from aiohttp.tracing import Trace

from mirelay.protocol.tls import NodeIdentity, get_peer_identity


class RevocationConnector(aiohttp.TCPConnector):
    """Calls `is_current` before each request, so a revocation also ends reused connections."""

    def __init__(
        self, is_current: Callable[[NodeIdentity], bool], ssl_context: ssl.SSLContext | None = None
    ) -> None:
        super().__init__(ssl=ssl_context or True, limit=0)
        self._is_current = is_current

    async def connect(
        self, req: aiohttp.ClientRequest, traces: list[Trace], timeout: aiohttp.ClientTimeout
    ) -> Connection:
        connection = await super().connect(req, traces, timeout)
        if req.is_ssl():
            try:
                transport = connection.transport
                identity = get_peer_identity(
                    transport.get_extra_info("peercert") if transport else None
                )
                if not self._is_current(identity):
                    raise ValueError(
                        f"the certificate of generation {identity.generation} of replica "
                        f"{identity.index} is revoked; if a restore has undone that replacement, "
                        "run accept-restore"
                    )
            except ValueError as error:
                connection.close()
                raise aiohttp.ClientConnectionError(str(error)) from error
        return connection
