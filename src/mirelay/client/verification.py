"""Checks that tie responses to the network id of the invite."""

from collections.abc import Iterable

import msgspec

from mirelay.client.errors import InvalidResponseError
from mirelay.protocol.api import Head
from mirelay.protocol.entries import (
    HEAD_STATEMENT_DECODER,
    StoredEntry,
    compute_entry_hash,
    decode_entry,
)
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Genesis, Member, Role
from mirelay.protocol.signing import Purpose
from mirelay.protocol.unambiguous_json import require_unambiguous_json


def verify_genesis(entry: StoredEntry, network_id: str) -> Genesis:
    """Return the genesis record, if the stored bytes of `entry` hash to `network_id`."""
    if (entry_hash := compute_entry_hash(entry)) != network_id:
        raise InvalidResponseError(
            f"genesis entry has hash {entry_hash}, but the invite has network_id {network_id}"
        )
    return decode_entry(entry).get_genesis()


def verify_head(head: Head, network_id: str, members: Iterable[Member]) -> None:
    """Check that a current replica signed exactly the fields of `head`."""
    signer = head.signed_head.signer
    if not any(member.role is Role.REPLICA and member.public_key == signer for member in members):
        raise InvalidResponseError(f"head signer {signer} is not a replica of the network")
    try:
        statement = head.signed_head.decode_verified(
            network_id, Purpose.HEAD, HEAD_STATEMENT_DECODER
        )
        require_unambiguous_json(head.signed_head.payload)
    except RequestError as error:
        raise InvalidResponseError(f"signed_head is invalid: {error}") from error
    if Head(**msgspec.structs.asdict(statement), signed_head=head.signed_head) != head:
        raise InvalidResponseError(f"head differs from its signed statement {statement}")
