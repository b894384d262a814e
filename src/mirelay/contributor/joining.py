"""Joins a network by its link, and takes a sponsored deposit if the operator offers one."""

import secrets

from msgspec.structs import replace

from mirelay.client.errors import report_commit_on_outage
from mirelay.client.links import resolve_link
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.account import AccountStatus, fetch_account_status, join_network
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.links import Link
from mirelay.protocol.vouchers import VoucherToken


async def join_by_link(
    directory: StateDirectory, link: Link, voucher: VoucherToken | None
) -> AccountStatus:
    """Repeating the call is harmless."""
    status = await join_network(directory, await resolve_link(link), voucher)
    if voucher is not None:  # Its redemption has registered the account.
        return status
    async with directory.create_client() as client:
        if await _is_registered(client, status.account.account_id):
            return status
        if (sponsorship := (await client.get_network_page()).enrollment.sponsorship) is None:
            return status
        client.retry_policy.is_contributor = True
        token = VoucherToken(sponsorship.voucher, sponsorship.redemption_seed)
        # A refusal for the hourly limit would be final for a request with the same nonce.
        request = replace(
            token.create_request(status.account.account_id), nonce=secrets.token_hex()
        )
        await client.submit_request(directory.load_key(), request)
    with report_commit_on_outage("Before that, the sponsored deposit was committed."):
        return await fetch_account_status(directory)


async def _is_registered(client: NetworkClient, account_id: str) -> bool:
    try:
        await client.get_account(account_id)
    except RequestError as error:
        if error.code is not ErrorCode.UNKNOWN_ACCOUNT:
            raise
        return False
    return True
