"""Single exchanges with one replica, over HTTP or on the channel."""

import asyncio
import os
import socket
import ssl
import time
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from dataclasses import replace
from http import HTTPStatus
from typing import cast

import aiohttp
import msgspec
from yarl import URL

from mirelay.client.calls import ApiCall, Attempt, Observer, Response, StartObserver
from mirelay.client.channel import Channel
from mirelay.client.connection_pool import CertifiedResponse, ConnectionPool
from mirelay.client.errors import InvalidResponseError
from mirelay.client.history_tracker import HistoryTracker
from mirelay.client.proxies import find_proxy
from mirelay.client.retry_policy import RetryPolicy
from mirelay.protocol.api import (
    INDEX_HEADER,
    JOBS_PATH,
    MIN_INDEX_HEADER,
    PRESENCE_PATH,
    PRIORITY_HEADER,
    REPLACEMENTS_HEADER,
    UNREACHABLE_HEADER,
    PresenceReply,
)
from mirelay.protocol.channel import CHANNEL_ROUTES, MAX_BODY_BYTES
from mirelay.protocol.checkpoints import CHECKPOINT_HEADER, HASH_HEADER, LedgerPosition
from mirelay.protocol.errors import ErrorBody, ErrorCode, RequestError
from mirelay.protocol.types import Hash, Positive, T

# Upload progress is not observable, so a request body extends the timeout at this rate.
_MIN_UPLOAD_BYTES_PER_S = 64 * 1024
_ERROR_DECODER = msgspec.json.Decoder(ErrorBody)


class AttemptError(Exception):
    """An attempt ended without a usable response. `__cause__` is the original error."""

    @property
    def is_shed(self) -> bool:
        """Whether the replica accepted the socket and then reset it, as it does under overload."""
        cause = self.__cause__
        return isinstance(cause, aiohttp.ClientConnectorError) and isinstance(
            cause.os_error, ConnectionResetError
        )


class Transport:
    def __init__(
        self,
        urls: Sequence[str],
        connections: ConnectionPool,
        policy: RetryPolicy,
        history: HistoryTracker,
        observer: Observer | None,
        on_replacement_count: Callable[[int], None],
    ) -> None:
        self.urls = list(urls)
        self._history = history
        self._observer = observer
        self._start_observer = observer if isinstance(observer, StartObserver) else None
        self._on_replacement_count = on_replacement_count
        self.connections = connections
        self.policy = policy
        # Of each exchange in flight: when it started, or last received data.
        self._activity_times: dict[asyncio.Timeout, float] = {}

    @property
    def index(self) -> int:
        return self._history.index

    def expire_silent_attempts(self, start_time: float) -> None:
        """Time out the attempts that have been waiting for data since before `start_time`."""
        for timeout, activity_time in self._activity_times.items():
            if activity_time < start_time and not timeout.expired():
                timeout.reschedule(asyncio.get_running_loop().time())

    async def send_attempt(
        self,
        call: ApiCall[T],
        replica_id: int,
        silence_timeout_s: float,
        on_progress: Callable[[int], None] = lambda byte_count: None,
    ) -> T:
        """Return the decoded response, or raise `RequestError` or `AttemptError`.

        `HistoryDivergedError` means that no replica will ever answer this client.
        """
        if not call.is_local and (checkpoints := self._history.load_checkpoints()):
            headers = {**call.headers, CHECKPOINT_HEADER: ",".join(map(str, checkpoints))}
            call = replace(call, headers=headers)
        proxy = find_proxy(self.urls[replica_id])
        attempt = Attempt(
            method=call.method,
            path=call.path,
            replica_id=replica_id,
            start_time=time.monotonic(),
            min_index=0 if call.is_local else max(self.index, call.min_index),
            request=call.create_request() if call.create_request else None,
        )
        if self._start_observer is not None:
            self._start_observer.observe_start(attempt)
        try:
            try:
                response = await self._send_request(
                    call, attempt, proxy, silence_timeout_s, on_progress
                )
                result = self._decode_response(call, attempt, response)
            except (aiohttp.ClientError, OSError, ValueError) as error:
                attempt.failure = describe_error(error)
                if isinstance(error, TimeoutError):
                    await self.connections.discard_connections()
                raise AttemptError(attempt.failure) from error
            try:
                if attempt.index is not None:
                    checkpoint = LedgerPosition(attempt.index, response.headers[HASH_HEADER])
                    is_urgent = self.policy.priority_token is not None
                    await self._history.record_checkpoint(checkpoint, is_urgent=is_urgent)
            except OSError as error:
                attempt.failure = str(error)  # The caller never sees this response.
                raise
            try:
                self._check_index(call, attempt)  # A newer response may have passed meanwhile.
            except InvalidResponseError as error:
                attempt.failure = str(error)
                raise AttemptError(attempt.failure) from error
            if isinstance(result, ErrorBody):
                if result.code is ErrorCode.HISTORY_DIVERGED:
                    raise self._history.create_divergence_error(result.message)
                raise RequestError.from_body(result)
            if call.path in (PRESENCE_PATH, JOBS_PATH) and UNREACHABLE_HEADER not in call.headers:
                self._open_channel(self.urls[replica_id], proxy, result)
            return result
        except asyncio.CancelledError:
            attempt.failure = "cancelled"
            raise
        finally:
            attempt.end_time = time.monotonic()
            if self._observer is not None:
                self._observer(attempt)

    def find_channel(self, replica_id: int) -> Channel | None:
        is_permitted = self.policy.is_turn_traffic
        return self.connections.find_channel(self.urls[replica_id]) if is_permitted else None

    def _open_channel(self, url: str, proxy: URL | None, poll_result: object) -> None:
        """Only the leader gives a priority token, or answers a validator's poll."""
        headers = {}
        if isinstance(poll_result, PresenceReply):
            if poll_result.priority_token is None:
                return
            headers[PRIORITY_HEADER] = poll_result.priority_token
        self.connections.open_channel(url, lambda: self.index, headers=headers, proxy=proxy)

    @asynccontextmanager
    async def _start_timeout(self, timeout_s: float) -> AsyncIterator[asyncio.Timeout]:
        async with asyncio.timeout(timeout_s) as timeout:
            self._activity_times[timeout] = time.monotonic()
            try:
                yield timeout
            finally:
                del self._activity_times[timeout]

    async def _send_request(
        self,
        call: ApiCall[T],
        attempt: Attempt,
        proxy: URL | None,
        silence_timeout_s: float,
        on_progress: Callable[[int], None],
    ) -> Response:
        headers = {**call.headers, MIN_INDEX_HEADER: str(attempt.min_index)}
        if (token := self.policy.priority_token) and not call.needs_leader:
            headers[PRIORITY_HEADER] = token
        data = call.data
        if attempt.request is not None:
            data = msgspec.json.encode(attempt.request)
            headers["Content-Type"] = "application/json"
        is_channel_request = (
            call.path.partition("?")[0] in CHANNEL_ROUTES
            and len(data) <= MAX_BODY_BYTES
            and UNREACHABLE_HEADER not in headers
        )
        if not (is_channel_request and (channel := self.find_channel(attempt.replica_id))):
            return await self._send_http_request(
                call, attempt, proxy, headers, data, silence_timeout_s, on_progress
            )
        async with self._start_timeout(silence_timeout_s + len(data) / _MIN_UPLOAD_BYTES_PER_S):
            status, response_headers, body = await channel.send_request(
                call.method, call.path, headers, data, accepts_push=call.accepts_push
            )
        self._read_response_head(call, attempt, status, response_headers)
        return Response(attempt.replica_id, response_headers, body, channel.peer_certificate)

    def _read_response_head(
        self, call: ApiCall[T], attempt: Attempt, status: int, headers: Mapping[str, str]
    ) -> None:
        attempt.status = status
        # Without the hash, the index may belong to another history.
        if HASH_HEADER in headers and not call.is_local:
            msgspec.convert(headers[HASH_HEADER], Hash)
            attempt.index = msgspec.convert(headers.get(INDEX_HEADER), Positive, strict=False)
        self._on_replacement_count(int(headers.get(REPLACEMENTS_HEADER, 0)))

    async def _send_http_request(
        self,
        call: ApiCall[T],
        attempt: Attempt,
        proxy: URL | None,
        headers: dict[str, str],
        data: bytes,
        silence_timeout_s: float,
        on_progress: Callable[[int], None],
    ) -> Response:
        url = self.urls[attempt.replica_id].rstrip("/") + call.path
        body = bytearray()
        async with (
            self._start_timeout(silence_timeout_s + len(data) / _MIN_UPLOAD_BYTES_PER_S) as timeout,
            self.connections.use_session() as session,
            session.request(
                call.method,
                url,
                data=data or None,
                headers=headers,
                allow_redirects=False,
                proxy=proxy,
                ssl=self.connections.get_ssl_context(self.policy.traffic_class),
            ) as response,
        ):
            self._read_response_head(call, attempt, response.status, response.headers)
            is_range = call.is_download and response.status == HTTPStatus.PARTIAL_CONTENT
            header_time = self._activity_times[timeout] = time.monotonic()
            async for block in (_iterate_prefix if is_range else iterate_blocks)(response):
                body += block
                now = self._activity_times[timeout] = time.monotonic()
                if len(body) > call.max_response_bytes:
                    raise InvalidResponseError(f"body exceeds {call.max_response_bytes} bytes")
                if not timeout.expired():
                    timeout.reschedule(asyncio.get_running_loop().time() + silence_timeout_s)
                if response.ok and not response.content.at_eof():
                    on_progress(len(body))
                    if call.should_truncate and call.should_truncate(
                        attempt.replica_id, len(body), now - header_time, response.headers
                    ):
                        response.close()
                        break
        certificate = cast(CertifiedResponse, response).peer_certificate
        return Response(attempt.replica_id, response.headers, bytes(body), certificate)

    def _decode_response(
        self, call: ApiCall[T], attempt: Attempt, response: Response
    ) -> T | ErrorBody:
        if attempt.status not in (200, 206):
            attempt.error = _ERROR_DECODER.decode(response.body)
            self._check_index(call, attempt)
            return attempt.error
        result = call.decode(response)
        attempt.response = result
        self._check_index(call, attempt)
        return result

    def _check_index(self, call: ApiCall[T], attempt: Attempt) -> None:
        error = attempt.error
        if call.is_local or (error and (attempt.index is None or error.code.is_retryable)):
            return
        required = attempt.min_index if call.is_immutable else max(attempt.min_index, self.index)
        if attempt.index is None:
            raise InvalidResponseError(f"response has no {HASH_HEADER} header")
        if attempt.index < required:
            raise InvalidResponseError(f"ledger index {attempt.index} is below {required}")


def describe_error(error: Exception) -> str:
    """aiohttp's text has the `repr` of the SSL context, and omits the name of the errno."""
    if isinstance(error, aiohttp.ClientHttpProxyError):  # Its text can have the proxy's password.
        return f"the proxy refused the connection with status {error.status}"
    if isinstance(error, aiohttp.ClientResponseError):  # So can the text of its base class.
        return f"invalid response: {error.message}"
    if not isinstance(error, aiohttp.ClientConnectorError):
        return str(error) or type(error).__name__
    cause, prefix = error.os_error, "cannot connect"
    if isinstance(error, aiohttp.ClientProxyConnectionError):
        prefix += f" to the proxy {error.host}:{error.port}"
    # The errno of a TLS or DNS error is not one of the operating system.
    if cause.errno and not isinstance(cause, ssl.SSLError | socket.gaierror):
        return f"{prefix}: {os.strerror(cause.errno)}"
    return f"{prefix}: {str(cause) or type(cause).__name__}"


async def _iterate_prefix(response: aiohttp.ClientResponse) -> AsyncIterator[bytes]:
    """Like `iterate_blocks`, but a connection that is lost after the first block is no error."""
    has_data = False
    try:
        async for block in iterate_blocks(response):
            has_data = True
            yield block
    except (aiohttp.ClientError, OSError):
        if not has_data:
            raise


async def iterate_blocks(response: aiohttp.ClientResponse) -> AsyncIterator[bytes]:
    try:
        async for block in response.content.iter_any():
            yield block
    except RuntimeError as error:
        # aiohttp raises this if the connection was lost while its reading was paused.
        raise aiohttp.ClientPayloadError(str(error)) from error
