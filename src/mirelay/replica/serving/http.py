"""What all HTTP handlers share: bounded bodies, JSON responses and waits for the ledger."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Awaitable, Callable
from dataclasses import dataclass
from typing import Any

import msgspec
from aiohttp import EMPTY_PAYLOAD, HttpVersion11, StreamReader, web
from aiohttp.http import RawRequestMessage
from aiohttp.http_exceptions import HttpProcessingError
from msgspec.structs import replace
from multidict import CIMultiDict, CIMultiDictProxy
from yarl import URL

from mirelay.protocol.api import MAX_WAIT_MS, PresenceReply
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.types import MAX_INTEGER
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.connections import Connection
from mirelay.replica.serving.relayed_connection import RelayedConnection

# A 1 MiB chunk arrives within this time at 0.3 Mbit/s.
BODY_TIMEOUT_S = 30
_MAX_ERROR_MESSAGE_LENGTH = 1000
_UNUSED: Any = None


@dataclass
class ChannelExchange:
    """A request that arrived as one message of a channel."""

    body: bytes
    later_replies: AsyncGenerator[PresenceReply, None] | None = None  # Pushed after the response.


CHANNEL_EXCHANGE: web.RequestKey[ChannelExchange] = web.RequestKey(
    "channel_exchange", ChannelExchange
)
# Absent on the internal port.
CONNECTION: web.RequestKey[Connection | RelayedConnection] = web.RequestKey("connection")


def create_request(
    method: str, path: str, query: str, raw_headers: list[tuple[bytes, bytes]], protocol: Any
) -> web.Request:
    """Return a request that no HTTP parser has produced. Only `read_body` finds its body."""
    headers = [(decode_text(name), decode_text(value)) for name, value in raw_headers]
    head = RawRequestMessage(
        method=method,
        path=path,
        version=HttpVersion11,
        headers=CIMultiDictProxy(CIMultiDict(headers)),
        raw_headers=tuple(raw_headers),
        should_close=False,
        compression=None,
        upgrade=False,
        chunked=False,
        url=URL.build(path=path, query_string=query, encoded=True),
    )
    return web.Request(head, EMPTY_PAYLOAD, protocol, _UNUSED, _UNUSED, asyncio.get_running_loop())


def decode_text(data: bytes) -> str:
    return data.decode("utf-8", "surrogateescape")


def create_json_response(value: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json")


def create_error_response(error: RequestError) -> web.Response:
    # A message may quote input, where aiohttp represents bytes that are not UTF-8 as surrogates.
    message = error.body.message[:_MAX_ERROR_MESSAGE_LENGTH].encode(errors="backslashreplace")
    body = replace(error.body, message=message.decode())
    return create_json_response(body, error.code.http_status)


def parse_integer(name: str, text: str, minimum: int = 0, maximum: int = MAX_INTEGER) -> int:
    if text.isascii() and text.isdecimal() and len(text) <= 16 and minimum <= int(text) <= maximum:
        return int(text)
    raise RequestError(
        ErrorCode.MALFORMED_REQUEST,
        f"{name} must be an integer from {minimum} to {maximum}, got {text[:40]!r}.",
    )


async def read_body(request: web.BaseRequest, max_bytes: int) -> bytes:
    if (request.content_length or 0) <= max_bytes:
        connection = request.get(CONNECTION)
        if exchange := request.get(CHANNEL_EXCHANGE):
            body: bytes = exchange.body
        elif isinstance(connection, RelayedConnection):
            body = await connection.read_body(max_bytes)
        else:
            body = await _read_stream(request.content, max_bytes + 1)
        if len(body) <= max_bytes:
            return body
    raise RequestError(ErrorCode.REQUEST_TOO_LARGE, f"The body exceeds {max_bytes} bytes.")


async def _read_stream(stream: StreamReader, max_bytes: int) -> bytes:
    body = bytearray()
    try:
        async with asyncio.timeout(None if stream.is_eof() else BODY_TIMEOUT_S):
            while block := await stream.readany():
                body += block
                if len(body) >= max_bytes:
                    break
    except TimeoutError:
        raise RequestError(
            ErrorCode.REQUEST_TIMEOUT, f"The body did not arrive within {BODY_TIMEOUT_S} s."
        ) from None
    except (web.RequestPayloadError, HttpProcessingError, OSError) as error:
        raise RequestError(ErrorCode.MALFORMED_REQUEST, f"Unreadable body: {error}") from error
    return bytes(body)


async def wait_until(
    runtime: ReplicaRuntime, condition: Callable[[], bool], timeout_ms: int = MAX_WAIT_MS
) -> bool:
    """Evaluate `condition` after each change of the ledger. Return whether it became true."""
    return await _wait_for_condition(runtime.wait_for_change, condition, timeout_ms)


async def wait_for_scheduler(
    runtime: ReplicaRuntime, condition: Callable[[], bool], timeout_ms: int = MAX_WAIT_MS
) -> bool:
    """Like `wait_until`, for a condition on the leader's soft state."""
    return await _wait_for_condition(
        lambda: runtime.next_scheduler_change.wait(), condition, timeout_ms
    )


def grant_priority(request: web.Request, account_id: str) -> None:
    if connection := request.get(CONNECTION):
        connection.grant_priority(account_id)


async def _wait_for_condition(
    wait_for_change: Callable[[], Awaitable[object]], condition: Callable[[], bool], timeout_ms: int
) -> bool:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_ms / 1000):
            while not condition():
                await wait_for_change()
            return True
    return False
