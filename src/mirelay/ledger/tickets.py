"""Queue tickets. A ticket survives going offline, and a balance of one deposit covers it."""

from mirelay.ledger.state import LedgerState
from mirelay.protocol import events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.records import Ticket


def join_queue(state: LedgerState, account_id: str) -> list[Event]:
    if account_id in state.tickets or state.find_pending_turn(account_id):
        raise RequestError(
            ErrorCode.ALREADY_QUEUED,
            f"Account {account_id} already has a ticket or a turn in progress.",
        )
    spendable = state.balances.get_spendable_amount(account_id)
    if spendable < state.parameters.deposit:
        raise RequestError(
            ErrorCode.INSUFFICIENT_FUNDS,
            f"A ticket needs {state.parameters.deposit} credits for the deposit, "
            f"and the account has {spendable}.",
        )
    return [_issue_last_ticket(state, account_id)]


def leave_queue(state: LedgerState, account_id: str) -> list[Event]:
    require_ticket(state, account_id)
    return [events.TicketCancelled(account_id)]


def requeue_ticket(state: LedgerState, account_id: str) -> list[Event]:
    require_ticket(state, account_id)
    return [_issue_last_ticket(state, account_id)]


def require_ticket(state: LedgerState, account_id: str) -> None:
    if account_id not in state.tickets:
        raise RequestError(ErrorCode.NOT_QUEUED, f"Account {account_id} has no ticket.")


def _issue_last_ticket(state: LedgerState, account_id: str) -> Event:
    return events.TicketIssued(account_id, Ticket(state.last_ticket_number + 1))
