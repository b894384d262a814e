"""How credits enter and leave: vouchers, pool funding and withdrawals."""

from mirelay.ledger import books
from mirelay.ledger.rules.eligibility import require_open_network
from mirelay.ledger.rules.sponsorship import require_sponsorship
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.types import MAX_INTEGER
from mirelay.protocol.vouchers import verify_redemption


def redeem_voucher(
    state: LedgerState, account_id: str, request: commands.RedeemVoucher
) -> list[Event]:
    if request.voucher.signer != state.genesis.operator_key:
        raise RequestError(
            ErrorCode.UNAUTHORIZED,
            f"The voucher's signer {request.voucher.signer} is not this network's operator.",
        )
    voucher = verify_redemption(request, state.network_id, account_id)
    if voucher.is_public:
        require_sponsorship(state, account_id, request.voucher)
    elif voucher.serial in state.redeemed_serials:
        raise RequestError(
            ErrorCode.VOUCHER_REDEEMED, f"Voucher {voucher.serial} was already redeemed."
        )
    is_sponsored = voucher.is_sponsored or voucher.is_public
    destination = books.get_sponsored_account(account_id) if is_sponsored else account_id
    return [
        events.VoucherRedeemed(account_id, voucher.serial, voucher.is_public),
        _create_funding(state, destination, voucher.amount),
    ]


def fund_pool(state: LedgerState, request: commands.FundPool) -> list[Event]:
    require_open_network(state)
    return [_create_funding(state, books.REWARD_POOL, request.amount)]


def withdraw_credits(
    state: LedgerState, account_id: str, request: commands.WithdrawCredits
) -> list[Event]:
    require_free_balance(state, account_id, request.amount)
    return [
        events.CreditsWithdrawn(account_id, request.amount, request.payout_reference),
        events.Transfer(account_id, books.WITHDRAWN, request.amount),
    ]


def record_restore() -> list[Event]:
    """Mark that the ledger may have lost entries."""
    return [events.PayoutHoldChanged(is_held=True)]


def compute_free_amount(state: LedgerState, account_id: str) -> int:
    """Return the credits that are neither sponsored nor needed for the account's ticket."""
    balances = state.balances
    uncovered_amount = balances.get_spendable_amount(account_id) - _get_ticket_cover(
        state, account_id
    )
    return max(min(balances.get_amount(account_id), uncovered_amount), 0)


def require_free_balance(state: LedgerState, account_id: str, amount: int) -> None:
    if amount > (free_amount := compute_free_amount(state, account_id)):
        raise RequestError(
            ErrorCode.INSUFFICIENT_FUNDS,
            f"The request needs {amount} credits and {free_amount} are free. Sponsored credits and "
            f"the {_get_ticket_cover(state, account_id)} credits that cover a queue ticket are not "
            "free.",
        )


def _get_ticket_cover(state: LedgerState, account_id: str) -> int:
    if account_id not in state.tickets:
        return 0
    return min(state.parameters.deposit, state.agreed_deposits[account_id])


def _create_funding(state: LedgerState, destination: str, amount: int) -> Event:
    funded = -state.balances.get_amount(books.EXTERNAL)
    if funded + amount > MAX_INTEGER:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Adding {amount} to the {funded} funded credits exceeds the limit {MAX_INTEGER}.",
        )
    return events.Transfer(books.EXTERNAL, destination, amount)
