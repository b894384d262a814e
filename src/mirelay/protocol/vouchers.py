"""Vouchers. Each has a key pair, so that a published redemption is useless to other accounts."""

from typing import Self

from msgspec.structs import replace

from mirelay.protocol.commands import VOUCHER_DECODER, RedeemVoucher, Voucher
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.signing import PROTOCOL_VERSION, Purpose, SignedMessage, SigningKey
from mirelay.protocol.types import Hash, Message


class VoucherToken(Message, frozen=True):
    """What the operator gives to a contributor. Only `voucher` ever reaches a replica."""

    voucher: SignedMessage
    redemption_seed: Hash | None  # The private key. None in vouchers of format 1.

    @classmethod
    def create(cls, operator_key: SigningKey, network_id: str, voucher: Voucher) -> Self:
        key = operator_key.derive_key(f"voucher {network_id} {voucher.serial}")
        voucher = replace(voucher, redemption_key=key.public_key)
        return cls(operator_key.sign(network_id, Purpose.VOUCHER, voucher), key.seed.hex())

    def create_request(self, account_id: str) -> RedeemVoucher:
        """Equal arguments give an equal request, so a repeated redemption is a replay."""
        voucher_id, signature = self.voucher.compute_id(), None
        if self.redemption_seed is not None:
            key = SigningKey(bytes.fromhex(self.redemption_seed))
            signature = key.sign_text(voucher_id, Purpose.REDEMPTION, account_id).signature
        return RedeemVoucher(self.voucher, signature, nonce=voucher_id)


def verify_redemption(request: RedeemVoucher, network_id: str, account_id: str) -> Voucher:
    """Return the voucher, if the holder of its token has assigned it to `account_id`."""
    voucher = request.voucher.decode_verified(network_id, Purpose.VOUCHER, VOUCHER_DECODER)
    if voucher.redemption_key is not None:
        signature = request.account_signature or ""
        message = SignedMessage(voucher.redemption_key, account_id, signature, PROTOCOL_VERSION)
        try:
            message.verify_signature(request.voucher.compute_id(), Purpose.REDEMPTION)
        except RequestError as error:
            raise RequestError(
                ErrorCode.INVALID_SIGNATURE,
                f"account_signature is not the signature of account {account_id} by the "
                f"redemption_key of voucher {voucher.serial}.",
            ) from error
    return voucher
