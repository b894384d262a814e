"""A turn in training, until it is submitted, withdrawn or expired."""

from mirelay.ledger.rules.abandonment import abandon_turn
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Turn, TurnState


def get_own_training_turn(state: LedgerState, account_id: str, turn_id: int) -> Turn:
    if (turn := state.get_turn(turn_id)).account_id != account_id:
        raise RequestError(
            ErrorCode.UNAUTHORIZED, f"Turn {turn_id} does not belong to account {account_id}."
        )
    if turn.state in (TurnState.REFUSED, TurnState.DEFERRED):
        raise RequestError(
            ErrorCode.TURN_CLOSED, f"Turn {turn_id} is {turn.state}, and awaits its settlement."
        )
    return state.get_open_turn(turn_id, TurnState.TRAINING)


def find_submission_blocker(state: LedgerState) -> str | None:
    """Return why no member can submit now, or None."""
    if turn := state.submitted_turn:
        return f"The submission of turn {turn.turn_id} awaits the gate."
    if len(state.unaudited_turns) >= state.parameters.max_audit_backlog:
        return f"{len(state.unaudited_turns)} accepted turns await their audit."
    return None


def require_head(state: LedgerState, parent_version: int, parent_hash: str | None = None) -> None:
    head = state.head
    if parent_version != head.version or parent_hash not in (None, head.weights_hash):
        raise RequestError(
            ErrorCode.STALE_PARENT,
            f"The parent with parent_version={parent_version} is not the head, which is version "
            f"{head.version} with weights {head.weights_hash}. Rebase the turn on it.",
        )


def submit_turn(state: LedgerState, account_id: str, request: commands.SubmitTurn) -> list[Event]:
    """Slots are the leader's soft state. These rules alone keep the versions in one lineage."""
    turn = get_own_training_turn(state, account_id, request.turn_id)
    require_head(state, request.parent_version, request.parent_hash)
    if blocker := find_submission_blocker(state):
        raise RequestError(ErrorCode.SLOT_UNAVAILABLE, blocker)
    size_bytes = sum(segment.size_bytes for segment in request.segments)
    if size_bytes > (max_bytes := state.get_terms(turn).max_upload_bytes):
        raise RequestError(
            ErrorCode.REQUEST_TOO_LARGE,
            f"The segments have {size_bytes} bytes; max_upload_bytes={max_bytes}.",
        )
    return [
        events.RoleChanged(turn.turn_id, "holder", request.parent_version),
        events.TurnSubmitted(
            turn.turn_id, request.segments, request.weights_hash, request.example_count
        ),
    ]


def withdraw_turn(
    state: LedgerState, account_id: str, request: commands.WithdrawTurn
) -> list[Event]:
    turn = get_own_training_turn(state, account_id, request.turn_id)
    return abandon_turn(state, turn, "withdrawn", (Reason(f"withdrawn_{request.cause}"),))


def expire_turn(state: LedgerState, command: commands.ExpireTurn) -> list[Event]:
    turn = state.get_open_turn(command.turn_id, TurnState.TRAINING)
    return abandon_turn(state, turn, "lease_expired", command.reasons)
