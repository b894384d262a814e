"""Payout references only the operator can read (journal/bugs/U4-public-payout-reference.md)."""

import base64
import contextlib

import nacl.signing
from nacl.bindings import sodium_pad, sodium_unpad
from nacl.exceptions import CryptoError
from nacl.public import SealedBox

from mirelay.protocol.signing import SigningKey

MAX_REFERENCE_BYTES = 600  # Its sealed form must fit `MAX_TEXT_LENGTH`.
_PREFIX = "mirelay-sealed-1:"
_BLOCK_BYTES = 128


def require_valid_reference(reference: str) -> None:
    if (size_bytes := len(reference.encode())) > MAX_REFERENCE_BYTES:
        raise ValueError(
            f"payout_reference has {size_bytes} bytes, and the limit is {MAX_REFERENCE_BYTES}."
        )


def seal_reference(operator_key: str, account_id: str, reference: str) -> str:
    """The plaintext includes `account_id`, so that a copy is useless to other accounts."""
    box = SealedBox(nacl.signing.VerifyKey(bytes.fromhex(operator_key)).to_curve25519_public_key())
    plaintext = sodium_pad(bytes.fromhex(account_id) + reference.encode(), _BLOCK_BYTES)
    return _PREFIX + base64.b64encode(box.encrypt(plaintext)).decode()


class ReferenceReader:
    def __init__(self, operator_key: SigningKey) -> None:
        private_key = nacl.signing.SigningKey(operator_key.seed).to_curve25519_private_key()
        self._box = SealedBox(private_key)

    def open_reference(self, account_id: str, text: str) -> str:
        """Return `text` unless `account_id` has sealed it, so that no text can block payouts."""
        if text.startswith(_PREFIX):
            with contextlib.suppress(CryptoError, ValueError):
                padded = self._box.decrypt(base64.b64decode(text.removeprefix(_PREFIX)))
                plaintext, owner = sodium_unpad(padded, _BLOCK_BYTES), bytes.fromhex(account_id)
                if plaintext.startswith(owner):
                    return plaintext.removeprefix(owner).decode()
        return text
