"""Binds the two ports, and refuses what is not well-formed HTTP."""

import asyncio
import contextlib
import ipaddress
import logging
import resource
import ssl
import sys
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import Any

from aiohttp import hdrs, web
from aiohttp.http_exceptions import HttpProcessingError

from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.replica.serving.admission import Admission, SocketHandover
from mirelay.replica.serving.connections import Connection, ConnectionTable
from mirelay.replica.serving.http import CONNECTION, create_error_response
from mirelay.replica.serving.request_parser import (
    MAX_QUEUED_REQUEST_COUNT,
    READ_BUFFER_BYTES,
    RequestParser,
)
from mirelay.replica.serving.traffic import MAX_READ_DELAY_S

# With twice as many, a full garbage collection or a reset of all connections takes as long as an
# election timeout (journal/input-limits.md).
MAX_CONNECTIONS = 8192
# For peers, validators, the log, blobs, downloads and sockets that await admission or eviction.
_RESERVED_FILE_DESCRIPTORS = 3072
_MACOS_OPEN_MAX = 10_240
_TLS_BUFFER_BYTES = 64 * 1024  # asyncio buffers 256 KiB of input and 512 KiB of output by default.
# How long the rest of a refused body is discarded, so that the client can read the refusal.
_LINGERING_TIME_S = 2.0

# aiohttp closes only the connections whose TLS handshake has ended.
_closed_servers: weakref.WeakSet[web.Server] = weakref.WeakSet()

_logger = logging.getLogger(__name__)

RequestHandler = Callable[[web.BaseRequest], Awaitable[web.StreamResponse]]


def get_max_file_descriptor_limit() -> int:
    """macOS reports no hard limit, but its setrlimit(2) may refuse a soft one above OPEN_MAX."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    return min(hard_limit, _MACOS_OPEN_MAX) if sys.platform == "darwin" else hard_limit


def raise_file_descriptor_limit() -> int:
    """Return how many connections the public port may then have."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = min(MAX_CONNECTIONS + _RESERVED_FILE_DESCRIPTORS, get_max_file_descriptor_limit())
    if soft_limit < limit:
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
    return max(limit - _RESERVED_FILE_DESCRIPTORS, limit // 2)


class _HttpProtocol(web.RequestHandler):
    def __init__(self, server: web.Server) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            read_bufsize=READ_BUFFER_BYTES,
            lingering_time=_LINGERING_TIME_S,
        )
        # aiohttp has no option for the length of its queue of pipelined requests.
        self._parser = RequestParser(self)
        self._max_msg_queue_size = MAX_QUEUED_REQUEST_COUNT
        self._msg_queue_resume_size = MAX_QUEUED_REQUEST_COUNT // 2
        # Weak, because this object is in a cycle with its parser. Otherwise the TLS buffers of
        # closed connections would accumulate until one long garbage collection.
        self.get_connection: Callable[[], Connection | None] = lambda: None

    def connection_made(self, transport: Any) -> None:
        if self.get_connection() is not None:
            transport.set_read_buffer_limits(_TLS_BUFFER_BYTES)
            transport.set_write_buffer_limits(_TLS_BUFFER_BYTES)
        super().connection_made(transport)
        if self._manager in _closed_servers:
            self.close()
            transport.abort()

    async def shutdown(self, timeout: float | None = None) -> None:
        """Cancel the handler at once. Its client retries at another replica.

        aiohttp logs an `InvalidStateError` for a handler that ends just as `timeout` does.
        """
        if self._task_handler is not None:
            self._task_handler.cancel()
        await super().shutdown(timeout)

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """aiohttp answers a parser error in plain text, and logs a traceback for it."""
        if not isinstance(exc, HttpProcessingError):
            return super().handle_error(request, status, exc, message)
        error = RequestError(ErrorCode.MALFORMED_REQUEST, f"Invalid HTTP: {exc.message}")
        response = create_error_response(error)
        response.force_close()
        return response


def create_admission(
    server: web.Server,
    context: ssl.SSLContext,
    table: ConnectionTable,
    hand_over_socket: SocketHandover | None = None,
) -> Admission:
    """Apply the limits of the public port to `server`, and return the entry for its sockets."""
    # Outside the application, which answers `Expect` before any middleware runs.
    server.request_handler = partial(_handle_public_request, server.request_handler)

    def create_connection() -> Connection:
        protocol = _HttpProtocol(server)
        connection = Connection(table, protocol, context)
        protocol.get_connection = weakref.ref(connection)
        return connection

    return Admission(create_connection, hand_over_socket)


def create_overload_response() -> web.Response:
    message = f"Requests wait for more than {MAX_READ_DELAY_S} s. Retry later."
    return create_error_response(RequestError(ErrorCode.OVERLOADED, message))


@contextlib.asynccontextmanager
async def serve_public_port(
    app: web.Application,
    host: str,
    port: int,
    context: ssl.SSLContext,
    table: ConnectionTable,
    hand_over_socket: SocketHandover | None = None,
) -> AsyncIterator[RequestHandler]:
    """Yield the handler of `app`, for the requests of the sockets that were handed over."""
    async with _create_http_server(app) as server:
        handler = server.request_handler
        # asyncio only resolves `host` and binds the sockets.
        binder = await asyncio.get_running_loop().create_server(
            asyncio.Protocol, _list_hosts(host), port, start_serving=False
        )
        _warn_about_loopback(host, [item.getsockname()[0] for item in binder.sockets])
        admission = create_admission(server, context, table, hand_over_socket)
        with contextlib.closing(admission):
            with contextlib.closing(binder):
                for socket in binder.sockets:
                    admission.listen(socket.dup())
            yield handler


@contextlib.asynccontextmanager
async def serve_internal_port(
    app: web.Application, host: str, port: int, context: ssl.SSLContext
) -> AsyncIterator[None]:
    async with _create_http_server(app) as server:
        listener = await asyncio.get_running_loop().create_server(
            partial(_HttpProtocol, server), _list_hosts(host), port, ssl=context
        )
        with contextlib.closing(listener):
            yield


def _list_hosts(host: str) -> list[str]:
    """asyncio sets `IPV6_V6ONLY`, so the IPv6 wildcard needs a second socket for IPv4."""
    with contextlib.suppress(ValueError):
        if ipaddress.IPv6Address(host).is_unspecified:
            return [host, "0.0.0.0"]
    return [host]


def _warn_about_loopback(host: str, addresses: list[str]) -> None:
    """/etc/hosts of Debian and Ubuntu maps the machine's own name to 127.0.1.1."""
    if host in addresses or host.lower().rstrip(".").rpartition(".")[2] == "localhost":
        return
    if loopback := [item for item in addresses if ipaddress.ip_address(item).is_loopback]:
        _logger.warning(
            "host=%r resolves to the loopback address %s here, which no other machine can reach. "
            'Set host = "::" or "0.0.0.0" in the replica\'s configuration '
            "(bind_host in network.toml).",
            host,
            loopback[0],
        )


@contextlib.asynccontextmanager
async def _create_http_server(app: web.Application) -> AsyncIterator[web.Server]:
    runner = web.AppRunner(app, shutdown_timeout=2.0)
    await runner.setup()
    if (server := runner.server) is None:
        raise RuntimeError("AppRunner.setup created no server.")
    try:
        yield server
    finally:
        _closed_servers.add(server)
        await runner.cleanup()


async def _handle_public_request(
    handler: RequestHandler, request: web.BaseRequest
) -> web.StreamResponse:
    protocol = request.protocol
    if not isinstance(protocol, _HttpProtocol) or not (connection := protocol.get_connection()):
        raise web.HTTPRequestTimeout  # Nobody receives it: the connection is closed.
    request[CONNECTION] = connection
    if is_chunked := hdrs.TRANSFER_ENCODING in request.headers:
        protocol.close()  # Stops the parser, for which one-byte chunks are expensive.
    with connection.suspend_timeout():
        await connection.wait_for_dispatch()
        if is_chunked:
            message = "Send Content-Length; Transfer-Encoding is not supported."
            response = create_error_response(RequestError(ErrorCode.LENGTH_REQUIRED, message))
            response.force_close()
            return response
        if request.transport is None:  # The client gave up while it waited.
            raise web.HTTPRequestTimeout
        # Writes have their own limits, and a late poll is answered with a longer interval.
        if request.method == hdrs.METH_GET and connection.should_shed_read():
            return create_overload_response()
        if (value := request.headers.get(hdrs.EXPECT, "100-continue")).lower() != "100-continue":
            message = f"The header Expect is {value!r}; only '100-continue' is supported."
            return create_error_response(RequestError(ErrorCode.MALFORMED_REQUEST, message))
        try:
            return await handler(request)
        except ConnectionResetError:  # The client left before the answer to `Expect`.
            if request.transport is not None and not request.transport.is_closing():
                raise
            raise web.HTTPRequestTimeout from None
