"""Recognizes an outdated client by a message that has fields which this release has removed."""

import msgspec

from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import MIN_CLIENT_VERSION
from mirelay.protocol.types import Positive


class _VersionField(msgspec.Struct):
    client_version: Positive


def refuse_outdated_client(payload: str) -> None:
    """Raise `malformed_request` if `payload` has a `client_version` below `MIN_CLIENT_VERSION`.

    After `client_outdated`, that client would retry forever to read parameters it cannot decode.
    """
    try:
        client_version = msgspec.json.decode(payload, type=_VersionField).client_version
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        return
    if client_version < MIN_CLIENT_VERSION:
        raise RequestError(
            ErrorCode.MALFORMED_REQUEST,
            f"This client has client_version={client_version}, and the network requires at least "
            f"{MIN_CLIENT_VERSION}. Upgrade Mirelay. A ticket keeps its position.",
        )
