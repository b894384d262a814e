"""Redeems a voucher, and recognizes the account's own earlier redemption."""

import msgspec

from mirelay.client.network_client import NetworkClient
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.types import encode_canonical_json
from mirelay.protocol.vouchers import VoucherToken


async def redeem_voucher(client: NetworkClient, key: SigningKey, voucher: VoucherToken) -> None:
    request = voucher.create_request(key.public_key)
    try:
        await client.submit_request(key, request)
    except RequestError as error:
        if error.code is not ErrorCode.VOUCHER_REDEEMED or request.account_signature is not None:
            raise
        # The ledger recognizes a replay by its payload, which lacked this field in format 1.
        fields = msgspec.to_builtins(request)
        del fields["account_signature"]
        payload = encode_canonical_json(fields).decode()
        message = key.sign_text(client.network_id, Purpose.REQUEST, payload, client.checkpoint)
        await client.submit_signed(message)
