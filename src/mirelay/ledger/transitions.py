"""The life of a turn. Every event that changes a turn's state must be in this table.

The table also checks the entries of retired rules, whose commands are not decided again.
"""

from mirelay.ledger.books import LedgerInvariantError
from mirelay.protocol import events
from mirelay.protocol.records import Outcome, Turn, TurnState

# A `TurnClosed` event appears as its outcome.
TRANSITIONS: dict[TurnState, dict[type[events.Event] | Outcome, TurnState]] = {
    TurnState.TRAINING: {
        events.RoleChanged: TurnState.TRAINING,
        events.TurnSubmitted: TurnState.SUBMITTED,
        events.TurnDeferred: TurnState.DEFERRED,
        Outcome.ABANDONED: TurnState.CLOSED,
        Outcome.VOIDED: TurnState.CLOSED,
    },
    TurnState.SUBMITTED: {
        events.VersionAccepted: TurnState.ACCEPTED,
        events.TurnRefused: TurnState.REFUSED,
        Outcome.ABANDONED: TurnState.CLOSED,  # Only in format 1.
        Outcome.REJECTED: TurnState.CLOSED,
        Outcome.VOIDED: TurnState.CLOSED,
    },
    TurnState.REFUSED: {
        events.TurnDeferred: TurnState.DEFERRED,
        Outcome.ABANDONED: TurnState.CLOSED,
        Outcome.REJECTED: TurnState.CLOSED,  # Only under retired rules.
        Outcome.VOIDED: TurnState.CLOSED,
    },
    TurnState.DEFERRED: {
        Outcome.ABANDONED: TurnState.CLOSED,
        Outcome.VOIDED: TurnState.CLOSED,
    },
    TurnState.ACCEPTED: {
        events.TurnAudited: TurnState.ACCEPTED,
        events.TurnDeferred: TurnState.DEFERRED,
        Outcome.PAID: TurnState.CLOSED,
        Outcome.OVERTURNED: TurnState.CLOSED,
        Outcome.VOIDED: TurnState.CLOSED,
    },
    TurnState.CLOSED: {},
}


def get_next_state(turn: Turn, event: events.Event) -> TurnState:
    trigger = event.outcome if isinstance(event, events.TurnClosed) else type(event)
    if (state := TRANSITIONS[turn.state].get(trigger)) is None:
        raise LedgerInvariantError(f"{event} cannot follow the state {turn.state} of its turn.")
    return state
