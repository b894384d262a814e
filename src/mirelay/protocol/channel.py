"""The messages of a channel: a WebSocket that carries concurrent requests and their responses.

Each binary message is a line of JSON, followed by the body that the HTTP message would have.
"""

from typing import Annotated, Literal

import msgspec

from mirelay.protocol import api
from mirelay.protocol.types import Message, Natural

CHANNEL_PATH = "/v1/channel"
CHANNEL_ROUTES = frozenset(
    {api.PRESENCE_PATH, api.REQUESTS_PATH, api.SEGMENTS_PATH, api.JOBS_PATH, api.UPLOADS_PATH}
)
MAX_BODY_BYTES = api.MAX_REQUEST_BYTES  # Of a request.
MAX_HEAD_BYTES = 16 * 1024
IDLE_TIMEOUT_S = 30.0


class RequestHead(Message, frozen=True):
    id: Natural  # Chosen by the client. Every response repeats it.
    method: Literal["POST", "PUT"]
    path: str  # With its query.
    headers: Annotated[dict[str, str], msgspec.Meta(max_length=32)]


class ResponseHead(Message, frozen=True):
    id: Natural
    status: int
    headers: dict[str, str]


def encode_message(head: RequestHead | ResponseHead, body: bytes) -> bytes:
    return b"\n".join((msgspec.json.encode(head), body))


def split_message(message: bytes) -> tuple[bytes, bytes]:
    """Return the JSON of the head, and the body."""
    head, _, body = message.partition(b"\n")
    return head, body
