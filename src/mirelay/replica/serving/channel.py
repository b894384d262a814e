"""The messages between a replica's main process and one of its workers."""

import asyncio
import itertools
from collections.abc import Callable
from typing import TypeVar, cast

import msgspec

from mirelay.protocol.errors import ErrorBody
from mirelay.protocol.tls_contexts import TrafficClass

HEARTBEAT_INTERVAL_S = 0.5
_LENGTH_BYTES = 4


class _Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class WorkerReady(_Message):
    """Repeated every `HEARTBEAT_INTERVAL_S`."""


class RequestBody(_Message):
    content: bytes | ErrorBody


class RelayedRequest(_Message):
    """The reply is a `BodyQuery`, a `RelayedResponse` or a `RequestShed`."""

    method: str
    path: bytes
    query: bytes
    headers: list[tuple[bytes, bytes]]
    body: RequestBody | None  # None until the handler reads it.
    passed_checks: list[bytes]  # For `check_cache.add_passed_checks`.
    quota_key: str
    claimed_class: TrafficClass
    has_priority: bool
    is_overloaded: bool


class BodyQuery(_Message):
    """The reply is a `RequestBody`."""

    max_bytes: int


class FileRange(_Message):
    path: bytes
    start: int
    stop: int
    checksums: bytes  # Of the blocks that the range overlaps.


class RelayedResponse(_Message):
    """With `download`, the reply is a `DownloadEnded`. Otherwise there is none."""

    status: int
    headers: dict[str, str]
    body: bytes | None
    download: list[bytes | FileRange] | None
    closes_connection: bool
    priority_account_id: str
    next_request_delay_s: float


class RequestShed(_Message):
    pass


class DownloadEnded(_Message):
    pass


ChannelMessage = (
    WorkerReady
    | RelayedRequest
    | BodyQuery
    | RequestBody
    | RelayedResponse
    | RequestShed
    | DownloadEnded
)
_Reply = TypeVar("_Reply", bound=_Message)
_FRAME_DECODER = msgspec.msgpack.Decoder(list[tuple[int, ChannelMessage]])


class ChannelClosedError(ConnectionError):
    """The other process has ended."""


class Channel(asyncio.Protocol):
    """A worker starts each exchange, in which the two sides then alternate.

    The messages of one loop iteration form one frame, so their cost falls as the load rises.
    """

    def __init__(self, on_exchange: Callable[["Channel", int, ChannelMessage], None]) -> None:
        self.closed = asyncio.Event()
        self.exchange_ids = itertools.count()
        self._loop = asyncio.get_running_loop()
        self._on_exchange = on_exchange
        self._input = bytearray()
        self._output: list[tuple[int, ChannelMessage]] = []
        self._replies: dict[int, asyncio.Future[ChannelMessage | None]] = {}

    def send_message(self, exchange_id: int, message: ChannelMessage) -> None:
        if not self._output:
            self._loop.call_soon(self._send_frame)
        self._output.append((exchange_id, message))

    async def fetch_reply(
        self, exchange_id: int, message: ChannelMessage, *reply_types: type[_Reply]
    ) -> _Reply:
        if self.closed.is_set():
            raise ChannelClosedError
        future = self._replies[exchange_id] = self._loop.create_future()
        self.send_message(exchange_id, message)
        if (reply := await future) is None:
            raise ChannelClosedError
        if not isinstance(reply, reply_types):
            raise TypeError(f"Expected a reply of {reply_types}, got {type(reply)}.")
        return reply

    def close(self) -> None:
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()
        for future in self._replies.values():
            if not future.done():
                future.set_result(None)

    def data_received(self, data: bytes) -> None:
        buffer = self._input
        buffer += data
        while len(buffer) >= (stop := _LENGTH_BYTES + int.from_bytes(buffer[:_LENGTH_BYTES])):
            for exchange_id, message in _FRAME_DECODER.decode(buffer[_LENGTH_BYTES:stop]):
                if (future := self._replies.pop(exchange_id, None)) is None:
                    self._on_exchange(self, exchange_id, message)
                elif not future.done():
                    future.set_result(message)
            del buffer[:stop]

    def _send_frame(self) -> None:
        messages, self._output = self._output, []
        if not self._transport.is_closing():
            frame = msgspec.msgpack.encode(messages)
            self._transport.write(len(frame).to_bytes(_LENGTH_BYTES) + frame)
