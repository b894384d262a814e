"""The requests of a state transfer, and the frames that answer them.

A frame is a length, a checksum and a MessagePack body. An empty body ends a complete response.
"""

from collections.abc import AsyncIterator, Callable, Iterable
from typing import Self

import aiohttp
import msgspec
from blake3 import blake3

from mirelay.consensus.log_format import LogTail, extend_tail
from mirelay.consensus.log_store import VerifiedPrefix
from mirelay.consensus.messages import Entry
from mirelay.protocol.api import UploadCursor
from mirelay.protocol.types import BlobReference, Positive, T

TRANSFER_PATH = "/internal/v1/transfer"
_LENGTH_BYTES = 4
_CHECKSUM_BYTES = 16


class TransferError(Exception):
    """A peer cannot supply a transfer, or its bytes are wrong."""


class StateRequest(msgspec.Struct, tag=True):
    """For frames of `StateItems`. The first has only the root."""


class LogRequest(msgspec.Struct, tag=True):
    """For the `LogBatch`es of `prefix` from `start_index`. Only a log with its commit answers."""

    prefix: VerifiedPrefix
    start_index: Positive


class BlobRequest(msgspec.Struct, tag=True):
    """For the `BlobPart`s of those blobs that the peer stores."""

    cursors: list[UploadCursor]


TransferRequest = StateRequest | LogRequest | BlobRequest
StateItems = dict[bytes, bytes]


class BlobPart(msgspec.Struct, array_like=True):
    blob: BlobReference
    offset: int
    data: bytes


class LogBatch(msgspec.Struct, array_like=True):
    previous: LogTail
    tail: LogTail
    encoded_entries: list[msgspec.Raw]

    @classmethod
    def create(cls, previous: LogTail, tail: LogTail, entries: Iterable[Entry]) -> Self:
        return cls(previous, tail, [msgspec.Raw(msgspec.msgpack.encode(item)) for item in entries])

    def check_chain(self, previous: LogTail) -> None:
        if self.previous != previous or extend_tail(previous, self.encoded_entries) != self.tail:
            raise TransferError(
                f"entries {self.previous.index + 1} to {self.tail.index} do not continue the "
                f"checksum of entry {previous.index}"
            )


def encode_frame(body: bytes) -> bytes:
    return len(body).to_bytes(_LENGTH_BYTES) + blake3(body).digest(_CHECKSUM_BYTES) + body


async def read_frames(
    stream: aiohttp.StreamReader, frame_type: type[T], record_bytes: Callable[[int], None]
) -> AsyncIterator[T]:
    """Raise `EOFError` if the response is incomplete."""
    while length := int.from_bytes(await stream.readexactly(_LENGTH_BYTES)):
        checksum, body = await stream.readexactly(_CHECKSUM_BYTES), await stream.readexactly(length)
        if blake3(body).digest(_CHECKSUM_BYTES) != checksum:
            raise TransferError(f"a frame of {length} bytes has a wrong checksum")
        record_bytes(length)
        yield msgspec.msgpack.decode(body, type=frame_type)
    await stream.read()  # Lets the connection be reused.
