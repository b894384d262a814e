"""Runs the requests of a channel through the routes and middlewares of its port."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncGenerator

import msgspec
from aiohttp import WSCloseCode, WSMsgType, hdrs, web

from mirelay.protocol import api, channel
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.types import decode_json
from mirelay.replica.core import ReplicaCore
from mirelay.replica.routes.middleware import add_ledger_position
from mirelay.replica.serving.connections import Connection
from mirelay.replica.serving.http import (
    CHANNEL_EXCHANGE,
    CONNECTION,
    ChannelExchange,
    create_error_response,
    create_json_response,
    create_request,
)
from mirelay.replica.serving.quotas import Quotas

MAX_EXCHANGE_COUNT = 16  # In progress on one channel. Further messages are not read meanwhile.
_CLOSE_TIMEOUT_S = 1.0
_HEAD_DECODER = msgspec.json.Decoder(channel.RequestHead)

_logger = logging.getLogger(__name__)


class ChannelApi:
    def __init__(self, core: ReplicaCore, quotas: Quotas) -> None:
        self._core = core
        self._limit = quotas.channels

    @property
    def routes(self) -> list[web.RouteDef]:
        return [web.get(channel.CHANNEL_PATH, self.serve_channel, allow_head=False)]

    async def serve_channel(self, request: web.Request) -> web.StreamResponse:
        self._core.get_proposer()
        socket = web.WebSocketResponse(
            timeout=_CLOSE_TIMEOUT_S,
            compress=False,
            max_msg_size=channel.MAX_HEAD_BYTES + channel.MAX_BODY_BYTES,
        )
        if not socket.can_prepare(request):
            raise RequestError(
                ErrorCode.MALFORMED_REQUEST,
                "The request is no WebSocket handshake. A proxy may have removed its headers.",
            )
        with contextlib.ExitStack() as stack:
            if (connection := request.get(CONNECTION)) is not None:
                # A worker process has no ledger, and gets no socket that claims to be turn traffic.
                if not (isinstance(connection, Connection) and connection.has_priority):
                    raise RequestError(
                        ErrorCode.UNAUTHORIZED,
                        f"A channel needs a current {api.PRIORITY_HEADER} header, and the ALPN "
                        "protocol of turn traffic.",
                    )
                stack.enter_context(self._limit.acquire(connection.quota_key))
            await socket.prepare(request)
            await _Channel(self._core, request, socket, connection).serve_requests()
        return socket


class _Channel:
    def __init__(
        self,
        core: ReplicaCore,
        request: web.Request,
        socket: web.WebSocketResponse,
        connection: Connection | None,
    ) -> None:
        self._core = core
        self._request = request
        self._socket = socket
        self._connection = connection
        self._tasks: set[asyncio.Task[None]] = set()
        self._poll_count = 0
        self._push_task: asyncio.Task[None] | None = None

    async def serve_requests(self) -> None:
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(channel.IDLE_TIMEOUT_S) as timeout:
                    await self._read_requests(timeout)
        finally:
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _read_requests(self, timeout: asyncio.Timeout) -> None:
        loop, connection = asyncio.get_running_loop(), self._connection
        async for message in self._socket:
            if connection is not None:
                await connection.wait_for_dispatch()
            if connection is None or connection.has_priority:
                timeout.reschedule(loop.time() + channel.IDLE_TIMEOUT_S)
            if message.type is not WSMsgType.BINARY:
                await self._close_socket("Send binary messages.")
                return
            head_json, body = channel.split_message(message.data)
            try:
                head = decode_json(head_json, _HEAD_DECODER)
            except RequestError as error:
                await self._close_socket(error.body.message)
                return
            if head.method == hdrs.METH_PUT:  # A later chunk, or the submission, needs it stored.
                await self._answer_request(head, body)
                continue
            self._tasks.add(task := asyncio.create_task(self._answer_request(head, body)))
            task.add_done_callback(self._tasks.discard)
            if len(self._tasks) >= MAX_EXCHANGE_COUNT:
                await asyncio.wait(self._tasks, return_when=asyncio.FIRST_COMPLETED)

    async def _close_socket(self, reason: str) -> None:
        text = reason.encode("ascii", "replace")[:120]  # A close frame has at most 125 bytes.
        await self._socket.close(code=WSCloseCode.UNSUPPORTED_DATA, message=text)

    async def _answer_request(self, head: channel.RequestHead, body: bytes) -> None:
        path, _, query = head.path.partition("?")
        if path == api.PRESENCE_PATH:
            self._poll_count += 1
            if self._push_task is not None:
                self._push_task.cancel()
        poll_count, exchange = self._poll_count, ChannelExchange(body)
        headers = [
            (name.encode(), value.encode())
            for name, value in head.headers.items()
            if name.lower().startswith("mirelay-")
        ]
        request = create_request(head.method, path, query, headers, self._request.protocol)
        request[CHANNEL_EXCHANGE] = exchange
        if self._connection is not None:
            request[CONNECTION] = self._connection
        await self._send_response(head.id, await self._run_handler(request))
        if exchange.later_replies is not None and poll_count == self._poll_count:
            self._push_task = asyncio.current_task()
            await self._push_replies(head.id, exchange.later_replies)

    async def _run_handler(self, request: web.Request) -> web.StreamResponse:
        app = self._request.app
        try:
            if request.path in channel.CHANNEL_ROUTES:
                response = await app._handle(request)  # aiohttp has no public name for it.
            else:
                message = f"A channel has no route {request.path[:200]}."
                response = create_error_response(RequestError(ErrorCode.NOT_FOUND, message))
        except Exception:
            _logger.exception("Cannot answer %s %r", request.method, request.path)
            response = web.Response(status=web.HTTPInternalServerError.status_code)
        return response

    async def _push_replies(
        self, exchange_id: int, replies: AsyncGenerator[api.PresenceReply, None]
    ) -> None:
        """The next poll reports a refusal."""
        with contextlib.suppress(RequestError):
            async with contextlib.aclosing(replies):
                async for reply in replies:
                    response = create_json_response(reply)
                    add_ledger_position(self._core, response, is_verified=True)
                    await self._send_response(exchange_id, response)

    async def _send_response(self, exchange_id: int, response: web.StreamResponse) -> None:
        await self._request.app.on_response_prepare.send(self._request, response)
        headers = {str(name): value for name, value in response.headers.items()}
        head = channel.ResponseHead(exchange_id, response.status, headers)
        body = response.body if isinstance(response, web.Response) else None
        with contextlib.suppress(OSError):  # `_read_requests` then ends too.
            await self._socket.send_bytes(
                channel.encode_message(head, body if isinstance(body, bytes) else b"")
            )
