"""What a consensus log entry means to a replica before it is committed.

Only the few fields that every format and all rules share are decoded.
"""

from collections.abc import Iterator

import msgspec

from mirelay.consensus.messages import Entry
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.network import Genesis, Member
from mirelay.protocol.types import BlobReference

_GENESIS_DECODER = LenientDecoder(Genesis)
_MEMBER_DECODER = LenientDecoder(Member)


class _Steering(msgspec.Struct, frozen=True):
    metric: BlobReference | None = None


class Operation(msgspec.Struct, frozen=True):
    """A leader's command, or the payload of a signed request."""

    type: str
    payload: str = ""
    segments: tuple[BlobReference, ...] = ()
    steering: _Steering = _Steering()
    genesis: msgspec.Raw = msgspec.field(default_factory=msgspec.Raw)
    member: msgspec.Raw = msgspec.field(default_factory=msgspec.Raw)

    @property
    def named_blobs(self) -> tuple[BlobReference, ...]:
        """The blobs that a replica must store before its log may hold this operation."""
        if self.type == "create_network":
            return _GENESIS_DECODER.decode(bytes(self.genesis)).blobs
        return (self.steering.metric,) if self.steering.metric else self.segments

    @property
    def new_member(self) -> Member | None:
        return _MEMBER_DECODER.decode(bytes(self.member)) if self.type == "replace_member" else None


class _Payload(msgspec.Struct, frozen=True):
    commands: tuple[Operation, ...]


_OPERATION_DECODER = msgspec.json.Decoder(Operation)
_PAYLOAD_DECODER = msgspec.json.Decoder(_Payload)


def decode_operation(request_payload: str) -> Operation:
    return _OPERATION_DECODER.decode(request_payload)


def iterate_operations(entry: Entry) -> Iterator[Operation]:
    if isinstance(entry.payload, bytes):
        for command in _PAYLOAD_DECODER.decode(entry.payload).commands:
            yield decode_operation(command.payload) if command.type == "signed" else command
