"""Descriptions of one API call and of each attempt to perform it."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any, Generic, Protocol, runtime_checkable

import msgspec

from mirelay.protocol.errors import ErrorBody, ErrorCode
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.types import Message, T

MAX_RESPONSE_BYTES = 128 * 1024 * 1024


@dataclass(frozen=True)
class Response:
    replica_id: int
    headers: Mapping[str, str]
    body: bytes
    peer_certificate: Mapping[str, Any] | None = None  # None without TLS.


@dataclass(frozen=True)
class ApiCall(Generic[T]):
    """An idempotent request, which may be sent many times and to several replicas at once."""

    method: str
    path: str
    decode: Callable[[Response], T]  # Raises ValueError for a response that must not be used.
    create_request: Callable[[], Message] | None = None  # Called once per attempt.
    data: bytes = b""  # A binary body, instead of `create_request`.
    headers: Mapping[str, str] = field(default_factory=dict)
    needs_leader: bool = False
    hold_s: float = 0.0  # A replica may hold the request this long, so silence is no failure yet.
    accepts_push: bool = False  # A reply that the leader pushes on the channel answers this poll.
    min_index: int = 0  # Above the client's own index, this makes the call a long poll.
    # The response can never be outdated, so it stays valid if a concurrent call advances the
    # client's index. Without this, heartbeats would starve every slow download.
    is_immutable: bool = False
    is_local: bool = False  # The response describes one replica, so no index applies.
    is_download: bool = False  # Any prefix of its body is a usable response.
    # Ends a download early. It gets the replica id, the prefix's size and duration, and headers.
    should_truncate: Callable[[int, int, float, Mapping[str, str]], bool] | None = None
    preferred_replica_id: int | None = None
    extra_retry_codes: frozenset[ErrorCode] = frozenset()
    max_response_bytes: int = MAX_RESPONSE_BYTES


class Attempt(msgspec.Struct, kw_only=True):
    """One HTTP exchange, as the observer receives it. Times are from `time.monotonic`."""

    method: str
    path: str
    replica_id: int
    start_time: float
    end_time: float = 0.0
    min_index: int
    request: Message | None
    status: int | None = None
    index: int | None = None
    response: object = None  # The decoded body of a success.
    error: ErrorBody | None = None  # The decoded body of a refusal.
    failure: str | None = None  # Why the client could not use the response, or received none.


Observer = Callable[[Attempt], None]


@runtime_checkable
class StartObserver(Protocol):
    """An `Observer` that also receives each attempt before any byte of it is sent."""

    def observe_start(self, attempt: Attempt) -> None: ...


def create_json_decoder(response_type: type[T]) -> Callable[[Response], T]:
    decoder = LenientDecoder(response_type)
    return lambda response: decoder.decode(response.body)
