"""Recognizes an outdated client by a message that this release cannot decode."""

import msgspec

from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import MIN_CLIENT_VERSION
from mirelay.protocol.types import Positive


class OutdatedClientError(RequestError):
    """Has the code `malformed_request`, after which such a client exits instead of retrying."""


class _VersionFields(msgspec.Struct):
    client_version: Positive = MIN_CLIENT_VERSION
    # Uploads and submissions have no `client_version`. Outdated ones lack their parent.
    segment: object = None
    segments: object = None
    parent_version: object = None


def refuse_outdated_client(payload: str) -> None:
    try:
        fields = msgspec.json.decode(payload, type=_VersionFields)
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        return
    if fields.client_version < MIN_CLIENT_VERSION:
        cause = f"has client_version={fields.client_version}, and the network requires at least"
    elif (fields.segment or fields.segments) and fields.parent_version is None:
        cause = "sent no parent_version, and the network requires client version"
    else:
        return
    raise OutdatedClientError(
        ErrorCode.MALFORMED_REQUEST,
        f"This client {cause} {MIN_CLIENT_VERSION}. Upgrade Mirelay. A ticket keeps its position.",
    )
