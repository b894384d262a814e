"""Joins the queue with the deposit to which the contributor has agreed."""

from mirelay.client.network_client import NetworkClient
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import CLIENT_VERSION
from mirelay.protocol.signing import SigningKey


async def agree_to_deposit(client: NetworkClient, key: SigningKey, max_deposit: int | None) -> int:
    """The ledger remembers the agreement, so it also survives a move to another machine."""
    account = await client.get_account(key.public_key)
    max_deposit = max_deposit or account.max_deposit or (await client.get_parameters()).deposit
    if account.ticket is not None and account.max_deposit != max_deposit:
        await _request_ticket(client, key, max_deposit)
    return max_deposit


async def join_queue(client: NetworkClient, key: SigningKey, max_deposit: int) -> bool:
    """Return False while the credits for a deposit are locked."""
    status = await client.get_status(allows_overtaking=True)
    account = await client.get_account(key.public_key)
    if account.total_balance < status.parameters.deposit:
        statement = await client.get_statement(key.public_key)
        if statement.locked and statement.balance < status.parameters.deposit:
            return False
    await _request_ticket(client, key, max_deposit)
    return True


async def can_cover_deposit(client: NetworkClient, key: SigningKey) -> bool:
    """Return whether the credits suffice once the locked ones are refunded."""
    statement = await client.get_statement(key.public_key)
    return statement.balance + statement.locked >= (await client.get_parameters()).deposit


async def _request_ticket(client: NetworkClient, key: SigningKey, max_deposit: int) -> None:
    try:
        await client.submit_request(key, JoinQueue(max_deposit, CLIENT_VERSION))
    except RequestError as error:
        if error.code is not ErrorCode.ALREADY_QUEUED:
            raise
