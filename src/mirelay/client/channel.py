"""The lasting connection of a called device, a member or a validator to the leader."""

import asyncio
import itertools
import time
from collections import deque
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import aiohttp
import msgspec
from multidict import CIMultiDict

from mirelay.protocol import channel
from mirelay.protocol.api import INDEX_HEADER, PRESENCE_PATH
from mirelay.protocol.lenient_json import LenientDecoder

_OPENING_TIMEOUT_S = 10.0
_PING_COUNT = 4  # In sequence, after the opening. The fastest measures the round trip.
_MAX_MESSAGE_BYTES = 16 * 1024 * 1024
_MAX_PUSH_AGE_S = 0.25  # A reply on another route may have followed an older one.
_RECENT_POLL_COUNT = 16
_HEAD_DECODER = LenientDecoder(channel.ResponseHead)


class ChannelResponse(NamedTuple):
    status: int
    headers: Mapping[str, str]
    body: bytes


class _Revision(msgspec.Struct):
    revision: str | None = None


_REVISION_DECODER = msgspec.json.Decoder(_Revision)
_Waiter = asyncio.Future[ChannelResponse | None]  # None if the channel has closed.


class Channel:
    """It is usable from the end of its handshake until it is retired or closed."""

    def __init__(self, url: str, get_min_index: Callable[[], int]) -> None:
        """A pushed reply is used only if it reflects the ledger index `get_min_index()`."""
        self.url = url
        self.peer_certificate: Mapping[str, Any] | None = None
        self.round_trip_s: float | None = None
        self.is_retired = False
        self._get_min_index = get_min_index
        self._socket: aiohttp.ClientWebSocketResponse | None = None
        self._exchange_ids = itertools.count()
        self._waiters: dict[int, _Waiter] = {}
        self._poll_ids: deque[int] = deque(maxlen=_RECENT_POLL_COUNT)
        self._push_waiter: _Waiter | None = None
        self._push: tuple[float, ChannelResponse] | None = None  # With its arrival time.
        self._revision: str | None = None  # Of the newest reply to a poll.
        self._timeout: asyncio.Timeout | None = None

    @property
    def is_open(self) -> bool:
        return self._socket is not None and not self.is_retired

    async def run_connection(self, session: aiohttp.ClientSession, **options: Any) -> bool:
        """Return at the end of the channel whether it was refused. This closes `session`."""
        try:
            async with session, asyncio.timeout(_OPENING_TIMEOUT_S) as self._timeout:
                try:
                    self._socket = socket = await session.ws_connect(
                        self.url.rstrip("/") + channel.CHANNEL_PATH,
                        max_msg_size=_MAX_MESSAGE_BYTES,
                        autoping=False,
                        **options,
                    )
                    self.peer_certificate = socket.get_extra_info("peercert")
                    self._update_timeout()
                    await self._receive_messages(socket)
                finally:
                    self.is_retired, self._timeout = True, None
                    for waiter in self._waiters.values():
                        _resolve_waiter(waiter, None)
        except aiohttp.WSServerHandshakeError:
            return True
        except (aiohttp.ClientError, OSError, ValueError):
            pass  # Each request reports its own failure, and the next ones use HTTP.
        return False

    def retire(self) -> None:
        """Take no further request, and close after those in flight."""
        self.is_retired = True
        self._update_timeout()

    async def send_request(
        self, method: Any, path: str, headers: dict[str, str], body: bytes, *, accepts_push: bool
    ) -> ChannelResponse:
        """With `accepts_push`, a changed reply to an earlier poll also answers this one."""
        if self._socket is None or self.is_retired:
            raise aiohttp.ServerDisconnectedError
        exchange_id = next(self._exchange_ids)
        waiter = self._waiters[exchange_id] = _Waiter()
        if path == PRESENCE_PATH:
            self._poll_ids.append(exchange_id)
            self._push_waiter = waiter if accepts_push else None
            self._deliver_push()
        self._update_timeout()
        try:
            head = channel.RequestHead(exchange_id, method, path, headers)
            await self._socket.send_bytes(channel.encode_message(head, body))
            if (response := await waiter) is None:
                raise aiohttp.ServerDisconnectedError
            return response
        finally:
            waiter.cancel()
            del self._waiters[exchange_id]
            self._update_timeout()

    def _update_timeout(self) -> None:
        """An idle channel closes before the replica would close it under a request."""
        if self._timeout is not None and not self._timeout.expired():
            delay_s = 0 if self.is_retired else channel.IDLE_TIMEOUT_S / 2
            end_time = asyncio.get_running_loop().time() + delay_s
            self._timeout.reschedule(None if self._waiters else end_time)

    async def _receive_messages(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        ping_time, ping_count = time.monotonic(), 1
        await socket.ping()
        async for message in socket:
            if message.type is aiohttp.WSMsgType.BINARY:
                self._receive_response(message.data)
            elif message.type is aiohttp.WSMsgType.PING:
                await socket.pong(message.data)
            elif message.type is aiohttp.WSMsgType.PONG:
                duration_s = time.monotonic() - ping_time
                self.round_trip_s = min(duration_s, self.round_trip_s or duration_s)
                if ping_count < _PING_COUNT:
                    ping_time, ping_count = time.monotonic(), ping_count + 1
                    await socket.ping()
            else:
                return

    def _receive_response(self, message: bytes) -> None:
        head_json, body = channel.split_message(message)
        head = _HEAD_DECODER.decode(head_json)
        response = ChannelResponse(head.status, CIMultiDict(head.headers), body)
        is_delivered = _resolve_waiter(self._waiters.get(head.id), response)
        if head.id in self._poll_ids and head.status == 200:
            previous_revision = self._revision
            self._revision = _REVISION_DECODER.decode(body).revision
            if is_delivered:
                self._push = None
            elif self._revision != previous_revision:
                self._push = time.monotonic(), response
                self._deliver_push()

    def _deliver_push(self) -> None:
        if self._push is not None:
            arrival_time, response = self._push
            is_current = (
                time.monotonic() - arrival_time < _MAX_PUSH_AGE_S
                and int(response.headers.get(INDEX_HEADER, 0)) >= self._get_min_index()
            )
            if not is_current or _resolve_waiter(self._push_waiter, response):
                self._push = None


def _resolve_waiter(waiter: _Waiter | None, response: ChannelResponse | None) -> bool:
    """Return False if nobody waits."""
    if waiter is None or waiter.done():
        return False
    waiter.set_result(response)
    return True
