"""The checks that a signed message passes before a replica acts on it.

They are stricter than the ledger's rules, which must still accept every entry that an earlier
release committed (journal/message-admission.md).
"""

import msgspec
from nacl.bindings import crypto_core_ed25519_is_valid_point
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from mirelay.protocol import commands
from mirelay.protocol.checkpoints import Checkpoint
from mirelay.protocol.client_versions import refuse_outdated_client
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.signing import SIGNED_MESSAGE_DECODER, Purpose, SignedMessage
from mirelay.protocol.types import T, decode_json
from mirelay.protocol.unambiguous_json import require_unambiguous_json
from mirelay.replica.checkpoints import require_checkpoint
from mirelay.replica.core import ReplicaCore


def admit_message(
    core: ReplicaCore, data: bytes | str, purpose: Purpose, decoder: msgspec.json.Decoder[T]
) -> tuple[SignedMessage, T]:
    """Return the signed message in `data` and its decoded payload, or raise `RequestError`."""
    message = _decode_unambiguous_json(data, SIGNED_MESSAGE_DECODER)
    message.verify_signature(core.network_id, purpose, _is_signature_strictly_valid)
    try:
        payload = _decode_unambiguous_json(message.payload, decoder)
    except RequestError:
        refuse_outdated_client(message.payload)
        raise
    if message.checkpoint is not msgspec.UNSET:
        require_checkpoint(core, Checkpoint.parse_text(message.checkpoint))
    match payload:
        case commands.RedeemVoucher(voucher=signed_voucher):
            _require_valid_key("signer", message.signer)
            voucher = _decode_unambiguous_json(signed_voucher.payload, commands.VOUCHER_DECODER)
            if voucher.redemption_key is not None:
                _require_valid_key("redemption_key", voucher.redemption_key)
        case commands.ReplaceMember(member=member):
            _require_valid_key("member.public_key", member.public_key)
    return message, payload


def _decode_unambiguous_json(data: bytes | str, decoder: msgspec.json.Decoder[T]) -> T:
    value = decode_json(data, decoder)  # First, because its errors name the field.
    require_unambiguous_json(data)
    return value


def _is_signature_strictly_valid(public_key: bytes, signature: bytes, data: bytes) -> bool:
    """Unlike OpenSSL, libsodium refuses a key or an R of small order, and a non-canonical key."""
    try:
        VerifyKey(public_key).verify(data, signature)
    except BadSignatureError:
        _require_valid_key("signer", public_key.hex())  # Only to name the cause.
        return False
    return True


def _require_valid_key(field_name: str, public_key: str) -> None:
    if not crypto_core_ed25519_is_valid_point(bytes.fromhex(public_key)):
        raise RequestError(
            ErrorCode.INVALID_SIGNATURE,
            f"{field_name}={public_key} is not a valid Ed25519 public key: it must be the "
            "canonical encoding of a point of prime order.",
        )
