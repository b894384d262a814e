"""Field types and the base class that all wire messages share."""

from typing import Annotated, Protocol, TypeVar

import msgspec
from msgspec import Meta

from mirelay.protocol.errors import ErrorCode, RequestError

# JSON clients in other languages hold integers exactly only up to 2**53.
MAX_INTEGER = 2**53 - 1
MAX_TEXT_LENGTH = 1000
MICROS_PER_UNIT = 1_000_000
HASH_PATTERN = "[0-9a-f]{64}"

Hash = Annotated[str, Meta(pattern=rf"\A{HASH_PATTERN}\Z")]
PublicKey = Hash
Signature = Annotated[str, Meta(pattern=r"\A[0-9a-f]{128}\Z")]
Identifier = Annotated[str, Meta(pattern=r"\A[0-9A-Za-z_-]{1,64}\Z")]
Text = Annotated[str, Meta(max_length=MAX_TEXT_LENGTH)]
# Without credentials, query or final slash, because it is public and paths are appended to it.
MIRROR_URL_PATTERN = r"https?://[0-9A-Za-z.:\[\]_-]+(/[0-9A-Za-z._~%-]+)*"
MirrorUrl = Annotated[str, Meta(pattern=rf"\A{MIRROR_URL_PATTERN}\Z", max_length=MAX_TEXT_LENGTH)]
# Padded base64 of at most 384 bytes.
EncryptedSignature = Annotated[
    str,
    Meta(pattern=r"\A([0-9A-Za-z+/]{4})*([0-9A-Za-z+/]{2}==|[0-9A-Za-z+/]{3}=)?\Z", max_length=512),
]
Natural = Annotated[int, Meta(ge=0, le=MAX_INTEGER)]
Positive = Annotated[int, Meta(ge=1, le=MAX_INTEGER)]
Micros = Annotated[int, Meta(ge=-MAX_INTEGER, le=MAX_INTEGER)]

T = TypeVar("T")
_T_co = TypeVar("_T_co", covariant=True)


class Decoder(Protocol[_T_co]):
    def decode(self, data: bytes | str, /) -> _T_co: ...


class Message(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An immutable message. Unknown fields are errors, so that no signed byte is ignored."""


class BlobReference(Message, frozen=True):
    hash: Hash
    size_bytes: Positive


def encode_canonical_json(value: object) -> bytes:
    """Encode with sorted keys and no whitespace, the form that hashes and signatures cover."""
    return msgspec.json.encode(value, order="sorted")


def decode_json(data: bytes | str, decoder: Decoder[T]) -> T:
    """Decode untrusted JSON, and raise `malformed_request` with the offending field."""
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise RequestError(ErrorCode.MALFORMED_REQUEST, f"Invalid message: {error}") from error


def to_micros(value: float) -> int:
    return round(value * MICROS_PER_UNIT)
