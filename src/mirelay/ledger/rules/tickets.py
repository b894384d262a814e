"""Queue tickets. A ticket survives going offline, and a balance of one deposit covers it."""

from mirelay.ledger.rules.eligibility import require_admission, require_deposit
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.records import Ticket


def join_queue(state: LedgerState, account_id: str, request: commands.JoinQueue) -> list[Event]:
    require_admission(state, account_id, request.client_version)
    max_deposit = request.max_deposit or state.parameters.deposit
    is_agreed = state.agreed_deposits.get(account_id) == max_deposit
    has_ticket = account_id in state.tickets
    if (has_ticket and is_agreed) or state.find_pending_turn(account_id):
        raise RequestError(
            ErrorCode.ALREADY_QUEUED,
            f"Account {account_id} already has a ticket or a turn in progress.",
        )
    require_deposit(state, account_id, max_deposit)
    result: list[Event] = [] if is_agreed else [events.DepositAgreed(account_id, max_deposit)]
    return result if has_ticket else [*result, _issue_new_ticket(state, account_id)]


def leave_queue(state: LedgerState, account_id: str) -> list[Event]:
    require_ticket(state, account_id)
    return [events.TicketCancelled(account_id)]


def requeue_ticket(state: LedgerState, account_id: str) -> list[Event]:
    require_ticket(state, account_id)
    return [_issue_new_ticket(state, account_id)]


def require_ticket(state: LedgerState, account_id: str) -> None:
    if account_id not in state.tickets:
        raise RequestError(ErrorCode.NOT_QUEUED, f"Account {account_id} has no ticket.")


def _issue_new_ticket(state: LedgerState, account_id: str) -> Event:
    return events.TicketIssued(account_id, Ticket(state.last_ticket_number + 1))
