"""Invites and vouchers as single-line text that users copy and paste."""

import base64
import binascii
import re

import msgspec

from mirelay.protocol.signing import SIGNED_MESSAGE_DECODER
from mirelay.protocol.types import Hash, Message, T, encode_canonical_json
from mirelay.protocol.vouchers import VoucherToken

_INVITE_PREFIX = "mirelay-invite-1:"
_VOUCHER_PREFIX = "mirelay-voucher-2:"
_KEYLESS_VOUCHER_PREFIX = "mirelay-voucher-1:"


class TokenError(ValueError):
    """Text that is not a complete invite or voucher."""


class Invite(Message, frozen=True):
    """Public: pins the network and its certificate authority, and grants nothing."""

    network_id: Hash
    ca_pem: str
    urls: tuple[str, ...]  # Indexed by replica id. That of a removed replica is empty.


def encode_invite(invite: Invite) -> str:
    return _encode_token(_INVITE_PREFIX, invite)


def decode_invite(text: str) -> Invite:
    return _decode_token(_INVITE_PREFIX, text, msgspec.json.Decoder(Invite))


def encode_voucher(voucher: VoucherToken) -> str:
    return _encode_token(_VOUCHER_PREFIX, voucher)


def decode_voucher(text: str) -> VoucherToken:
    if remove_formatting(text).startswith(_KEYLESS_VOUCHER_PREFIX):
        voucher = _decode_token(_KEYLESS_VOUCHER_PREFIX, text, SIGNED_MESSAGE_DECODER)
        return VoucherToken(voucher, None)
    return _decode_token(_VOUCHER_PREFIX, text, msgspec.json.Decoder(VoucherToken))


def _encode_token(prefix: str, message: Message) -> str:
    return prefix + base64.urlsafe_b64encode(encode_canonical_json(message)).decode().rstrip("=")


def remove_formatting(text: str) -> str:
    """Mail programs wrap long lines, mark replies with ">" and enclose links in angle brackets."""
    return re.sub(r"[\s<>]", "", text)


def _decode_token(prefix: str, text: str, decoder: msgspec.json.Decoder[T]) -> T:
    token = remove_formatting(text)
    if not token.startswith(prefix):
        raise TokenError(f"Expected text that starts with {prefix!r}, got {token[:20]!r}.")
    try:
        return decoder.decode(base64.urlsafe_b64decode(token.removeprefix(prefix) + "=="))
    except (binascii.Error, msgspec.DecodeError, ValueError, RecursionError) as error:
        raise TokenError(
            f"The text after {prefix!r} is truncated or altered ({error}). "
            "Copy all of it, and put it in quotes if it has several lines."
        ) from error
