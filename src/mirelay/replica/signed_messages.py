"""The checks that a signed message passes before a replica acts on it.

They are stricter than the ledger's rules, which must still accept every entry that an earlier
release committed (journal/message-admission.md).
"""

import contextlib

import msgspec
from nacl.bindings import crypto_core_ed25519_is_valid_point

from mirelay.protocol import api, commands
from mirelay.protocol.check_cache import cache_success, record_passed_checks
from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.client_versions import OutdatedClientError, refuse_outdated_client
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.signing import (
    SIGNED_MESSAGE_DECODER,
    Purpose,
    SignedMessage,
    is_signature_strictly_valid,
)
from mirelay.protocol.types import T, decode_json
from mirelay.protocol.unambiguous_json import require_unambiguous_json
from mirelay.protocol.vouchers import verify_redemption
from mirelay.replica.checkpoints import require_checkpoint
from mirelay.replica.core import ReplicaCore
from mirelay.replica.rules_support import refuse_retired_rules

PRESENCE_DECODER = msgspec.json.Decoder(api.Presence)


def admit_message(
    core: ReplicaCore, data: bytes | str, purpose: Purpose, decoder: msgspec.json.Decoder[T]
) -> tuple[SignedMessage, T]:
    """Return the signed message in `data` and its decoded payload, or raise `RequestError`."""
    try:
        message, payload = _verify_message(core.network_id, data, purpose, decoder)
    except OutdatedClientError:
        refuse_retired_rules(core.get_ledger())  # A leader of an earlier release may accept it.
        raise
    if message.checkpoint is not msgspec.UNSET:
        require_checkpoint(core, LedgerPosition.parse_text(message.checkpoint))
    return message, payload


def precheck_message(network_id: str, path: str, body: bytes) -> list[bytes]:
    """Run the signature checks of a POST in a worker. Return the digests of those that passed."""
    with record_passed_checks() as digests, contextlib.suppress(RequestError):
        if path == api.PRESENCE_PATH:
            _verify_message(network_id, body, Purpose.PRESENCE, PRESENCE_DECODER)
        elif path == api.REQUESTS_PATH:
            message, request = _verify_message(
                network_id, body, Purpose.REQUEST, commands.REQUEST_DECODER
            )
            if isinstance(request, commands.RedeemVoucher):
                verify_redemption(request, network_id, message.signer)
    return digests


def _verify_message(
    network_id: str, data: bytes | str, purpose: Purpose, decoder: msgspec.json.Decoder[T]
) -> tuple[SignedMessage, T]:
    message = _decode_unambiguous_json(data, SIGNED_MESSAGE_DECODER)
    message.verify_signature(network_id, purpose, _is_signature_admissible)
    try:
        payload = _decode_unambiguous_json(message.payload, decoder)
    except RequestError:
        refuse_outdated_client(message.payload)
        raise
    match payload:
        case commands.RedeemVoucher(voucher=signed_voucher):
            _require_valid_key("signer", message.signer)
            voucher = _decode_unambiguous_json(signed_voucher.payload, commands.VOUCHER_DECODER)
            if voucher.redemption_key is not None:
                _require_valid_key("redemption_key", voucher.redemption_key)
        case commands.ReplaceMember(member=member) | commands.AddMember(member=member):
            _require_valid_key("member.public_key", member.public_key)
    return message, payload


def _decode_unambiguous_json(data: bytes | str, decoder: msgspec.json.Decoder[T]) -> T:
    value = decode_json(data, decoder)  # First, because its errors name the field.
    require_unambiguous_json(data)
    return value


def _is_signature_admissible(public_key: bytes, signature: bytes, data: bytes) -> bool:
    if not is_signature_strictly_valid(public_key, signature, data):
        _require_valid_key("signer", public_key.hex())  # Only to name the cause.
        return False
    return True


@cache_success
def _is_key_valid(public_key: bytes) -> bool:
    return crypto_core_ed25519_is_valid_point(public_key)


def _require_valid_key(field_name: str, public_key: str) -> None:
    if not _is_key_valid(bytes.fromhex(public_key)):
        raise RequestError(
            ErrorCode.INVALID_SIGNATURE,
            f"{field_name}={public_key} is not a valid Ed25519 public key: it must be the "
            "canonical encoding of a point of prime order.",
        )
