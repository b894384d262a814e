"""Operations on the account, which need neither torch nor the device lock."""

from collections.abc import Callable

import msgspec

from mirelay.client.base_client import DEFAULT_TIMEOUT_S
from mirelay.client.confirmed_reads import confirm_current_view
from mirelay.client.errors import report_commit_on_outage
from mirelay.client.network_client import NetworkClient
from mirelay.client.overviews import fetch_conclusive_overview
from mirelay.contributor.pay_forecast import PayForecast, forecast_pay, load_collection_size
from mirelay.contributor.pending_requests import PendingRequest
from mirelay.contributor.redemption import redeem_voucher
from mirelay.contributor.state import StateDirectory, StateFile
from mirelay.contributor.terms import require_current_client
from mirelay.protocol.api import Account
from mirelay.protocol.commands import LeaveQueue, WithdrawCredits
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Parameters
from mirelay.protocol.overview import Overview, WaitEstimate
from mirelay.protocol.pages import PaySummary, QueuePosition
from mirelay.protocol.pay import PayOutlook
from mirelay.protocol.payout_references import require_valid_reference, seal_reference
from mirelay.protocol.receipts import Statement, TurnReceipt
from mirelay.protocol.records import Evaluation, Withdrawal
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.stalls import Stall
from mirelay.protocol.tokens import Invite
from mirelay.protocol.types import Message
from mirelay.protocol.vouchers import VoucherToken


class AccountStatus(Message, frozen=True):
    network_name: str
    network_id: str
    version: int
    evaluation: Evaluation | None
    time_ms: int
    pause_reason: str | None
    close_reason: str | None
    ticket_count: int
    parameters: Parameters
    account: Account
    receipts: tuple[TurnReceipt, ...]  # Of the recent turns, oldest first.
    undone_turn_ids: tuple[int, ...]  # The account's open turns whose version left the lineage.
    stall: Stall | None  # None while the chain advances.
    pay: PaySummary | None = None
    pay_outlook: PayOutlook | None = None
    position: QueuePosition | None = None  # None without a ticket or a leader, like the wait.
    wait: WaitEstimate | None = None
    pay_forecast: PayForecast | None = None


class _PendingWithdrawal(StateFile, frozen=True):
    request: WithdrawCredits
    requested_amount: int | None  # None for all withdrawable credits.
    # The plaintext. None up to 0.3.0, whose `request` has it.
    payout_reference: str | None = None


async def join_network(
    directory: StateDirectory, invite: Invite, voucher: VoucherToken | None
) -> AccountStatus:
    """Create the key, and redeem `voucher`. Repeating the call is harmless."""
    async with NetworkClient(invite) as client:
        await require_current_client(client)
        genesis = await client.get_genesis()  # A wrong invite must not claim the directory.
    directory.initialize(invite)
    directory.save_task(genesis.task)
    if voucher is None:
        return await fetch_account_status(directory)
    key = directory.load_key()
    async with directory.create_client() as client:
        client.retry_policy.is_contributor = True
        await redeem_voucher(client, key, voucher)
    with report_commit_on_outage("Before that, the redemption of the voucher was committed."):
        return await fetch_account_status(directory)


async def fetch_stall(directory: StateDirectory, timeout_s: float) -> Stall | None:
    async with directory.create_client(timeout_s=timeout_s) as client:
        return (await fetch_conclusive_overview(client)).stall


async def fetch_statement(
    directory: StateDirectory, timeout_s: float = DEFAULT_TIMEOUT_S
) -> Statement:
    async with directory.create_client(timeout_s=timeout_s) as client:
        account_id = directory.load_key().public_key
        try:
            return await client.get_statement(account_id)
        except RequestError as error:
            if error.code is not ErrorCode.UNKNOWN_ACCOUNT:
                raise
            return Statement(account_id, 0, 0, 0, 0, 0, 0, 0, 0, 0, ())


async def fetch_account_status(
    directory: StateDirectory, timeout_s: float = DEFAULT_TIMEOUT_S
) -> AccountStatus:
    async with directory.create_client(timeout_s=timeout_s) as client:
        return await _fetch_status(client, directory, await fetch_conclusive_overview(client))


async def _fetch_status(
    client: NetworkClient, directory: StateDirectory, overview: Overview
) -> AccountStatus:
    account_id = directory.load_key().public_key
    genesis, status = await client.get_genesis(), await client.get_status()
    account = await client.get_account_or_empty(account_id)
    receipts = (await client.get_statement(account_id)).recent_receipts if account.turn_ids else ()
    open_turn_ids = {receipt.turn_id for receipt in receipts if not receipt.is_final}
    page = await client.get_account_page(account_id) if account.ticket or open_turn_ids else None
    undone_turn_ids = [
        item.turn.turn_id
        for item in (page.turns.turns if page else ())
        if item.undone_by and not item.remaining_percent
    ]
    pay, size = (await client.get_network_page()).pay, load_collection_size(directory)
    return AccountStatus(
        network_name=genesis.name,
        network_id=client.network_id,
        version=status.version,
        evaluation=status.evaluation,
        # An idle ledger has no new entries, so only the leader's clock gives a countdown.
        time_ms=max(status.time_ms, overview.scheduler.time_ms if overview.scheduler else 0),
        pause_reason=status.pause_reason,
        close_reason=status.close_reason,
        ticket_count=status.ticket_count,
        parameters=status.parameters,
        account=account,
        receipts=receipts[::-1],
        undone_turn_ids=tuple(sorted(open_turn_ids.intersection(undone_turn_ids))),
        stall=overview.stall,
        pay=pay,
        pay_forecast=forecast_pay(pay.recent_rewards, size, status.parameters.max_reward),
        pay_outlook=status.pay,
        position=page.position if page else None,
        wait=page.wait if page else None,
    )


async def leave_queue(directory: StateDirectory) -> None:
    """Cancel the ticket, if there is one, which frees the credits that cover it."""
    async with directory.create_client() as client:
        try:
            await client.submit_request(directory.load_key(), LeaveQueue())
        except RequestError as error:
            if error.code is not ErrorCode.NOT_QUEUED:
                raise


async def withdraw_credits(
    directory: StateDirectory,
    amount: int | None,
    payout_reference: str,
    report_result: Callable[[Withdrawal, bool], None] = lambda withdrawal, is_resumed: None,
    *,
    should_leave_queue: bool = False,
) -> Withdrawal:
    """Withdraw `amount` credits or, with None, all that are withdrawable.

    Until `report_result` has returned, repeating the call does not withdraw twice.
    """
    # An invalid request must neither cancel a ticket nor be stored.
    require_valid_reference(payout_reference)
    msgspec.convert(
        msgspec.to_builtins(WithdrawCredits(amount or 1, payout_reference)), WithdrawCredits
    )

    def is_match(item: _PendingWithdrawal) -> bool:
        reference = item.payout_reference
        if reference is None:
            reference = item.request.payout_reference
        return (item.requested_amount, reference) == (amount, payout_reference)

    async with directory.create_client() as client:
        key = directory.load_key()
        pending = PendingRequest(directory, "withdrawal", _PendingWithdrawal, is_match)
        if pending.content is not None:
            request = pending.content.request
            if pending.content.payout_reference is None:
                request = await _seal_unsent_request(client, key, request)
            if should_leave_queue:
                await leave_queue(directory)
        else:
            if amount is None or should_leave_queue:
                await confirm_current_view(client, DEFAULT_TIMEOUT_S)
            if should_leave_queue:
                balance = (await client.get_account_or_empty(key.public_key)).balance
                if balance < (amount or 1):
                    raise RequestError(
                        ErrorCode.INSUFFICIENT_FUNDS,
                        f"Even without a queue ticket, only {balance} credits are withdrawable. "
                        "Sponsored credits never are. Any ticket is kept.",
                    )
                await leave_queue(directory)
            resolved_amount = amount or await _fetch_withdrawable_amount(directory)
            request = await _create_request(client, key, resolved_amount, payout_reference)
        with pending.retain_content(_PendingWithdrawal(request, amount, payout_reference)):
            index = (await client.submit_request(key, request)).ledger_index
            withdrawal = Withdrawal(key.public_key, request.amount, payout_reference, index)
            report_result(withdrawal, pending.content is not None)
        return withdrawal


async def _create_request(
    client: NetworkClient, key: SigningKey, amount: int, reference: str
) -> WithdrawCredits:
    operator_key = (await client.get_genesis()).operator_key
    return WithdrawCredits(amount, seal_reference(operator_key, key.public_key, reference))


async def _seal_unsent_request(
    client: NetworkClient, key: SigningKey, request: WithdrawCredits
) -> WithdrawCredits:
    """Replace a request with a plaintext reference, unless the ledger already has its outcome."""
    await confirm_current_view(client, DEFAULT_TIMEOUT_S)
    try:
        await client.get_receipt(key.sign(client.network_id, Purpose.REQUEST, request).compute_id())
    except RequestError as error:
        if error.code is not ErrorCode.NOT_FOUND:
            raise
        return await _create_request(client, key, request.amount, request.payout_reference)
    return request


async def _fetch_withdrawable_amount(directory: StateDirectory) -> int:
    statement = await fetch_statement(directory)
    if not statement.withdrawable:
        raise RequestError(
            ErrorCode.INSUFFICIENT_FUNDS,
            f"None of the balance of {statement.balance} credits is withdrawable. Sponsored "
            "credits never are, and a queue ticket reserves one deposit until --leave-queue.",
        )
    return statement.withdrawable
