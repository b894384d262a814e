"""A turn in training, until it is submitted, withdrawn, expired or voided."""

from mirelay.ledger import books
from mirelay.ledger.rules.fees import compute_fee
from mirelay.ledger.rules.settlement import abandon_turn, close_turn
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.commands import WithdrawalCause
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.network import Role
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Outcome, Turn, TurnState

LOST_SEGMENT_REASONS = (Reason("outage"),)
_REFUNDABLE_TURN_COUNT = 64  # The newest of an account.


def get_own_training_turn(state: LedgerState, account_id: str, turn_id: int) -> Turn:
    if state.get_turn(turn_id).account_id != account_id:
        raise RequestError(
            ErrorCode.UNAUTHORIZED, f"Turn {turn_id} does not belong to account {account_id}."
        )
    return state.get_open_turn(turn_id, TurnState.TRAINING)


def submit_turn(state: LedgerState, account_id: str, request: commands.SubmitTurn) -> list[Event]:
    turn = get_own_training_turn(state, account_id, request.turn_id)
    if turn.deadline_ms is None:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Turn {turn.turn_id} has role={turn.role}, and only the holder can submit.",
        )
    if state.time_ms > turn.deadline_ms:
        raise RequestError(
            ErrorCode.DEADLINE_PASSED,
            f"Turn {turn.turn_id} had deadline_ms={turn.deadline_ms}; it is now {state.time_ms}.",
        )
    size_bytes = sum(segment.size_bytes for segment in request.segments)
    if size_bytes > (max_bytes := state.get_terms(turn).max_upload_bytes):
        raise RequestError(
            ErrorCode.REQUEST_TOO_LARGE,
            f"The segments have {size_bytes} bytes; max_upload_bytes={max_bytes}.",
        )
    return [events.TurnSubmitted(turn.turn_id, request.segments, request.weights_hash)]


def withdraw_turn(
    state: LedgerState, account_id: str, request: commands.WithdrawTurn
) -> list[Event]:
    turn = get_own_training_turn(state, account_id, request.turn_id)
    cause = Reason(f"withdrawn_{request.cause}")
    is_excusable = turn.rules_version >= 3 or request.cause is WithdrawalCause.OUT_OF_TIME
    if turn.is_disrupted and is_excusable:
        # The member gains nothing, because the expiry of this turn would void it too.
        reasons = (cause, Reason("network_fault"))
        return close_turn(state, turn, Outcome.VOIDED, "network_fault", reasons)
    return abandon_turn(state, turn, "withdrawn", (cause,), compute_fee(state, turn))


def expire_turn(state: LedgerState, command: commands.ExpireTurn) -> list[Event]:
    turn = state.get_open_turn(command.turn_id, TurnState.TRAINING)
    if turn.is_disrupted:
        raise RequestError(
            ErrorCode.STATE_CONFLICT, f"Turn {turn.turn_id} was disrupted and can only be voided."
        )
    return abandon_turn(state, turn, "lease_expired", command.reasons, compute_fee(state, turn))


def record_disruption(state: LedgerState, command: commands.RecordDisruption) -> list[Event]:
    turn = state.get_open_turn(command.turn_id, TurnState.TRAINING)
    return [events.TurnDisrupted(turn.turn_id)]


def refund_fee(state: LedgerState, signer: str, request: commands.RefundFee) -> list[Event]:
    """Return the fee of the turn during which the poll may have arrived."""
    replica = state.find_member(Role.REPLICA, signer)
    if replica is None or state.rules_version < 3:
        raise RequestError(
            ErrorCode.UNAUTHORIZED, f"Signer {signer} is not a replica under rules_version=3."
        )
    state.require_account(request.account_id)
    turns = state.list_recent_turns(request.account_id, _REFUNDABLE_TURN_COUNT)
    turn = next((item for item in turns if _is_refundable(state, item, request)), None)
    if turn is None or turn.settlement is None:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Account {request.account_id} paid no fee for time in a turn at "
            f"seen_time_ms={request.seen_time_ms}, min_arrival_ms={request.min_arrival_ms} and "
            f"min_turn_id={request.min_turn_id}.",
        )
    amount = turn.settlement.forfeited
    deposit_account = books.get_deposit_account(turn.turn_id)
    sponsored_amount = min(amount, turn.sponsored_deposit)  # Those credits were forfeited first.
    reason = Reason("fee_refunded", {"replica_index": replica.index})
    return [
        events.FeeRefunded(turn.turn_id, amount, reasons=(reason,)),
        *books.create_transfers(
            (books.FORFEITED_POOL, deposit_account, amount),
            (deposit_account, books.get_sponsored_account(turn.account_id), sponsored_amount),
            (deposit_account, turn.account_id, amount - sponsored_amount),
        ),
    ]


def has_refundable_fee(turn: Turn) -> bool:
    return turn.submission is None and turn.settlement is not None and turn.settlement.forfeited > 0


def _is_refundable(state: LedgerState, turn: Turn, request: commands.RefundFee) -> bool:
    """A silent device can still be assigned for one lease, and needs one to try other replicas."""
    settlement, lease_ms = turn.settlement, state.get_terms(turn).lease_ms
    if settlement is None or not has_refundable_fee(turn) or turn.turn_id < request.min_turn_id:
        return False
    is_selected = turn.assigned_ms - lease_ms <= request.seen_time_ms <= settlement.time_ms
    return is_selected and request.min_arrival_ms <= settlement.time_ms + lease_ms


def is_voidable_refusal(state: LedgerState, turn: Turn) -> bool:
    return turn.state is TurnState.REFUSED and state.rules_version >= 3


def void_turn(state: LedgerState, command: commands.VoidTurn) -> list[Event]:
    turn = state.get_turn(command.turn_id)
    # A gate timeout can follow the refusal in one entry, and must not prevent the confirmation.
    is_refusal = command.reasons == LOST_SEGMENT_REASONS and is_voidable_refusal(state, turn)
    if not is_refusal and turn not in state.pending_turns:
        raise RequestError(
            ErrorCode.STATE_CONFLICT, f"Turn {turn.turn_id} is {turn.state} and cannot be voided."
        )
    result = close_turn(state, turn, Outcome.VOIDED, "network_fault", command.reasons)
    # A refused turn has already left the pipeline, so its author gets no priority ticket.
    return [item for item in result if not (is_refusal and isinstance(item, events.TicketIssued))]
