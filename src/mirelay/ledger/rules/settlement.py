"""The end of a turn. Only `close_turn` releases deposits and rewards."""

from mirelay.ledger import books
from mirelay.ledger.state import LedgerState
from mirelay.protocol import events
from mirelay.protocol.events import Event
from mirelay.protocol.reasons import Reason, Reasons
from mirelay.protocol.records import Outcome, Ticket, Turn


def close_turn(
    state: LedgerState,
    turn: Turn,
    outcome: Outcome,
    reason_code: str,
    reasons: Reasons,
    *,
    forfeited: int = 0,
    reward: int = 0,
) -> list[Event]:
    """Empty the turn's deposit and reserve accounts."""
    deposit_account = books.get_deposit_account(turn.turn_id)
    reserve_account = books.get_reserve_account(turn.turn_id)
    refunded = turn.deposit - forfeited
    # Sponsored credits are forfeited first, and what remains of them returns as sponsored.
    sponsored_refund = max(turn.sponsored_deposit - forfeited, 0)
    result: list[Event] = [
        events.TurnClosed(
            turn.turn_id,
            outcome,
            reason_code,
            reward,
            refunded,
            forfeited,
            reasons=reasons,
        ),
        *books.create_transfers(
            (deposit_account, books.FORFEITED_POOL, forfeited),
            (deposit_account, books.get_sponsored_account(turn.account_id), sponsored_refund),
            (deposit_account, turn.account_id, refunded - sponsored_refund),
            (reserve_account, turn.account_id, reward),
            (
                reserve_account,
                books.REWARD_POOL,
                state.balances.get_amount(reserve_account) - reward,
            ),
        ),
    ]
    can_queue = state.closure is None and turn.account_id not in state.exclusions
    if can_queue and outcome is Outcome.VOIDED and turn.version is None:
        ticket = Ticket(turn.ticket_number)
        result.append(events.TicketIssued(turn.account_id, ticket))
    return result


def close_due_turns(state: LedgerState, time_ms: int) -> list[Event]:
    """Pay each turn whose window, audit and challenges have ended, and return delayed deposits."""
    result: list[Event] = []
    for turn in state.list_releasable_turns(time_ms):
        if (deferral := turn.deferral) is not None:
            outcome = Outcome.VOIDED if turn.is_overturned else Outcome.ABANDONED
            result += close_turn(state, turn, outcome, deferral.reason_code, deferral.reasons)
        elif turn.reward is not None and not turn.open_challenge_count:
            reasons = (Reason("checks_passed"),)
            result += close_turn(
                state, turn, Outcome.PAID, "checks_passed", reasons, reward=turn.reward
            )
    return result
