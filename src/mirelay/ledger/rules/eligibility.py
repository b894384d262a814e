"""Who may get a ticket or a turn under the current parameters (journal/operator-commands.md)."""

from mirelay.ledger.state import LedgerState
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import MIN_CLIENT_VERSION


def require_open_network(state: LedgerState) -> None:
    if state.closure is not None:
        raise RequestError(
            ErrorCode.NETWORK_CLOSED,
            f"The network is closed, and its credits can be withdrawn: {state.closure.explanation}",
        )


def require_included_account(state: LedgerState, account_id: str) -> None:
    if account_id in state.exclusions:
        raise RequestError(
            ErrorCode.ACCOUNT_EXCLUDED,
            f"The operator excluded account {account_id}, whose own credits can be withdrawn: "
            f"{state.exclusions[account_id]}",
        )


def require_admission(state: LedgerState, account_id: str, client_version: int) -> None:
    require_open_network(state)
    require_included_account(state, account_id)
    min_version = max(state.parameters.min_client_version, MIN_CLIENT_VERSION)
    if client_version < min_version:
        raise RequestError(
            ErrorCode.CLIENT_OUTDATED,
            f"This client has client_version={client_version}, and the network requires "
            f"min_client_version={min_version}. Upgrade Mirelay. "
            "A ticket keeps its position.",
        )


def require_deposit(state: LedgerState, account_id: str, max_deposit: int) -> None:
    deposit = state.parameters.deposit
    if deposit > max_deposit:
        raise RequestError(
            ErrorCode.DEPOSIT_NOT_AGREED,
            f"The deposit is now {deposit}, and the account agreed to max_deposit={max_deposit}. "
            "Join the queue again to agree. A ticket keeps its position.",
        )
    if (spendable := state.balances.get_spendable_amount(account_id)) < deposit:
        raise RequestError(
            ErrorCode.INSUFFICIENT_FUNDS,
            f"A ticket needs {deposit} credits for the deposit, and the account has {spendable}.",
        )


def find_poll_refusal(
    state: LedgerState, account_id: str, client_version: int
) -> RequestError | None:
    """Return why the device cannot get a turn. A turn in progress continues on its own terms."""
    try:
        require_admission(state, account_id, client_version)
        if account_id in state.tickets:
            require_deposit(state, account_id, state.agreed_deposits[account_id])
    except RequestError as error:
        return None if state.find_pending_turn(account_id) else error
    return None
