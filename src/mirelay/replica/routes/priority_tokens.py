"""Proves to any replica that the leader has called an account, or assigned a turn to it.

Calls are the leader's soft state, so a follower has no other evidence (journal/bulk-pacing.md).
"""

import msgspec

from mirelay.ledger.state import LedgerState
from mirelay.protocol.network import Role
from mirelay.protocol.signing import SIGNED_MESSAGE_DECODER, Purpose, SigningKey
from mirelay.protocol.types import Message, decode_json

LIFETIME_MS = 60_000  # Of ledger time. Every poll renews the token.


class _Grant(Message, frozen=True):
    account_id: str
    expiry_ms: int


_GRANT_DECODER = msgspec.json.Decoder(_Grant)


def create_token(key: SigningKey, network_id: str, account_id: str, time_ms: int) -> str:
    grant = _Grant(account_id, time_ms + LIFETIME_MS)
    return msgspec.json.encode(key.sign(network_id, Purpose.PRIORITY, grant)).decode()


def find_token_account(state: LedgerState, token: str) -> str | None:
    """Return None if `token` has expired, or if its signer is not a current replica."""
    message = decode_json(token.encode(errors="replace"), SIGNED_MESSAGE_DECODER)
    if state.find_member(Role.REPLICA, message.signer) is None:
        return None
    grant = message.decode_verified(state.network_id, Purpose.PRIORITY, _GRANT_DECODER)
    return grant.account_id if state.time_ms < grant.expiry_ms else None
