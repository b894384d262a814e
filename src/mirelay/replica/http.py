"""What all HTTP handlers share: bounded bodies, JSON responses, errors and monotonic reads."""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from mirelay.protocol.api import INDEX_HEADER, MAX_WAIT_MS, MIN_INDEX_HEADER
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.types import MAX_INTEGER
from mirelay.replica.runtime import ReplicaRuntime

# A 1 MiB chunk arrives within this time at 0.3 Mbit/s.
BODY_TIMEOUT_S = 30

_ROUTING_ERROR_CODES = {404: ErrorCode.NOT_FOUND, 405: ErrorCode.METHOD_NOT_ALLOWED}


def create_json_response(value: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json")


def parse_integer(name: str, text: str, minimum: int = 0, maximum: int = MAX_INTEGER) -> int:
    if text.isascii() and text.isdecimal() and len(text) <= 16 and minimum <= int(text) <= maximum:
        return int(text)
    raise RequestError(
        ErrorCode.MALFORMED_REQUEST,
        f"{name} must be an integer from {minimum} to {maximum}, got {text[:40]!r}.",
    )


async def read_body(request: web.Request, max_bytes: int) -> bytes:
    too_large = RequestError(ErrorCode.REQUEST_TOO_LARGE, f"The body exceeds {max_bytes} bytes.")
    if (request.content_length or 0) > max_bytes:
        raise too_large
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            # aiohttp treats a limit of 0 as no limit, so the exact limit is checked below.
            body = await request.clone(client_max_size=max_bytes + 1).read()
    except web.HTTPRequestEntityTooLarge:
        raise too_large from None
    except TimeoutError:
        raise RequestError(
            ErrorCode.REQUEST_TIMEOUT, f"The body did not arrive within {BODY_TIMEOUT_S} s."
        ) from None
    except (web.RequestPayloadError, ConnectionError) as error:
        raise RequestError(ErrorCode.MALFORMED_REQUEST, f"Unreadable body: {error}") from error
    if len(body) > max_bytes:
        raise too_large
    return body


async def wait_until(
    runtime: ReplicaRuntime, condition: Callable[[], bool], timeout_ms: int = MAX_WAIT_MS
) -> bool:
    """Evaluate `condition` after each change of the ledger. Return whether it became true."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_ms / 1000):
            while not condition():
                await runtime.wait_for_change()
            return True
    return False


def create_protocol_middleware(runtime: ReplicaRuntime) -> Middleware:
    core = runtime.core

    async def wait_for_client_index(request: web.Request) -> None:
        min_index = parse_integer(MIN_INDEX_HEADER, request.headers.get(MIN_INDEX_HEADER, "0"))
        if core.applied_index >= min_index or not core.is_serving:
            return  # The handlers that need the ledger refuse during recovery.
        if not await wait_until(runtime, lambda: core.applied_index >= min_index):
            raise RequestError(
                ErrorCode.REPLICA_BEHIND,
                f"This replica is at ledger index {core.applied_index}, below {min_index}.",
            )

    @web.middleware
    async def handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            if request.path != "/v1/replica":
                await wait_for_client_index(request)
            response = await handler(request)
        except RequestError as error:
            response = create_json_response(error.body, error.code.http_status)
        except web.HTTPClientError as error:
            code = _ROUTING_ERROR_CODES.get(error.status, ErrorCode.MALFORMED_REQUEST)
            message = f"{request.method} {request.path[:200]}: {error.reason}."
            response = create_json_response(RequestError(code, message).body, code.http_status)
        if core.is_serving and not response.prepared:
            response.headers[INDEX_HEADER] = str(core.applied_index)
        return response

    return handle_request
