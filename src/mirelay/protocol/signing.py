"""Ed25519 signatures, bound to one network and one purpose."""

from collections.abc import Callable
from enum import StrEnum
from typing import Self

import msgspec
from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from mirelay.protocol.check_cache import cache_success
from mirelay.protocol.checkpoints import CheckpointText, LedgerPosition
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.types import (
    Message,
    PublicKey,
    Signature,
    T,
    decode_json,
    encode_canonical_json,
)

PROTOCOL_VERSION = 1


class Purpose(StrEnum):
    """Domain separation: a signature for one purpose is invalid for every other."""

    REQUEST = "request"
    VOUCHER = "voucher"
    REDEMPTION = "redemption"
    PRESENCE = "presence"
    UPLOAD = "upload"
    HEAD = "head"
    PRIORITY = "priority"


@cache_success
def is_signature_strictly_valid(public_key: bytes, signature: bytes, data: bytes) -> bool:
    """Unlike OpenSSL, libsodium refuses a key or an R of small order, and a non-canonical key."""
    try:
        VerifyKey(public_key).verify(data, signature)
    except CryptoError:
        return False
    return True


def _is_signature_valid(public_key: bytes, signature: bytes, data: bytes) -> bool:
    """The ledger's rule. It accepts keys of small order, which committed entries may have."""
    if is_signature_strictly_valid(public_key, signature, data):
        return True  # OpenSSL accepts all of these too, in twice the time.
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, data)
    except InvalidSignature:
        return False
    return True


class SignedMessage(Message, frozen=True, tag="signed"):
    """JSON text with a signature over exactly those bytes, so that nobody re-encodes it."""

    signer: PublicKey
    payload: str
    signature: Signature
    format_version: int
    # Only a ledger with this entry admits the message. The signature covers it and the id does not,
    # so that a retry with a later checkpoint is the same request.
    checkpoint: CheckpointText | msgspec.UnsetType = msgspec.UNSET

    def compute_id(self) -> str:
        """Return the request id. It excludes the signature, so re-signing is still a replay."""
        return blake3((self.signer + self.payload).encode()).hexdigest()

    def verify_signature(
        self,
        network_id: str,
        purpose: Purpose,
        is_valid: Callable[[bytes, bytes, bytes], bool] = _is_signature_valid,
    ) -> None:
        if self.format_version != PROTOCOL_VERSION:
            raise RequestError(
                ErrorCode.UNSUPPORTED_VERSION,
                f"format_version is {self.format_version}; only {PROTOCOL_VERSION} is supported.",
            )
        data = _get_signed_bytes(network_id, purpose, self.payload, self.checkpoint)
        if not is_valid(bytes.fromhex(self.signer), bytes.fromhex(self.signature), data):
            raise RequestError(
                ErrorCode.INVALID_SIGNATURE,
                f"The {purpose} signature is not valid for signer {self.signer} "
                f"on network {network_id}.",
            )

    def decode_verified(
        self, network_id: str, purpose: Purpose, decoder: msgspec.json.Decoder[T]
    ) -> T:
        """Verify the signature and return the decoded payload."""
        self.verify_signature(network_id, purpose)
        return decode_json(self.payload, decoder)


class SigningKey:
    """The private key of an account, an operator, a replica or a validator."""

    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        self._key = Ed25519PrivateKey.from_private_bytes(seed)
        # A contributor's account id is the account's public key.
        self.public_key = self._key.public_key().public_bytes_raw().hex()

    @classmethod
    def generate(cls) -> Self:
        return cls(Ed25519PrivateKey.generate().private_bytes_raw())

    def derive_key(self, label: str) -> Self:
        """Return the key for `label`, from which this key cannot be computed."""
        return type(self)(blake3(label.encode(), key=self.seed).digest())

    def sign(
        self,
        network_id: str,
        purpose: Purpose,
        message: Message,
        checkpoint: LedgerPosition | None = None,
    ) -> SignedMessage:
        payload = encode_canonical_json(message).decode()
        return self.sign_text(network_id, purpose, payload, checkpoint)

    def sign_text(
        self,
        network_id: str,
        purpose: Purpose,
        payload: str,
        checkpoint: LedgerPosition | None = None,
    ) -> SignedMessage:
        text = msgspec.UNSET if checkpoint is None else str(checkpoint)
        signature = self._key.sign(_get_signed_bytes(network_id, purpose, payload, text))
        return SignedMessage(self.public_key, payload, signature.hex(), PROTOCOL_VERSION, text)


def _get_signed_bytes(
    network_id: str, purpose: Purpose, payload: str, checkpoint: str | msgspec.UnsetType
) -> bytes:
    scope = network_id if checkpoint is msgspec.UNSET else f"{network_id} {checkpoint}"
    return f"mirelay/{PROTOCOL_VERSION}\n{purpose}\n{scope}\n{payload}".encode()


SIGNED_MESSAGE_DECODER = msgspec.json.Decoder(SignedMessage)
