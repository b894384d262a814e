"""The role changes of a standby's turn, and its end if it is not needed. See docs/standbys.md."""

from mirelay.ledger.rules.settlement import close_turn
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.reasons import Reason, quote_text
from mirelay.protocol.records import Outcome, Turn, TurnRole, TurnState


def commit_result(state: LedgerState, turn: Turn, weights_hash: str) -> list[Event]:
    """A holder may commit too, because her promotion can precede a request in flight."""
    if turn.committed_hash is not None:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Turn {turn.turn_id} is already committed to {turn.committed_hash}.",
        )
    deadline_ms = turn.deadline_ms
    if turn.role is TurnRole.STANDBY:
        # She now waits for the holder and the holder's gate, whose terms may differ from hers.
        holder_turn = state.pending_turns[0]
        deadline_ms = (
            max(deadline_ms, holder_turn.deadline_ms)
            + state.get_terms(holder_turn).gate_timeout_ms
            + state.get_terms(turn).slack_ms
        )
    return [events.ResultCommitted(turn.turn_id, weights_hash, deadline_ms)]


def promote_standby(state: LedgerState) -> list[Event]:
    """Make a standby the holder if hers is the first pending turn."""
    turn = next(iter(state.pending_turns), None)
    if turn is None or turn.role is TurnRole.HOLDER:
        return []
    deadline_ms = turn.deadline_ms
    if turn.committed_hash is not None:
        deadline_ms = state.time_ms + state.get_terms(turn).slack_ms
    return [events.RoleChanged(turn.turn_id, TurnRole.HOLDER, deadline_ms)]


def supersede_standby(state: LedgerState, turn: Turn) -> Event:
    """End the turn's pending state, and set its fee pro rata to its time as a standby."""
    parameters = state.get_terms(turn)
    standby_ms = min(state.time_ms - turn.assigned_ms, parameters.turn_duration_ms)
    standby_fee = parameters.standby_fee * standby_ms // parameters.turn_duration_ms
    deadline_ms = state.time_ms + parameters.slack_ms // 2
    return events.RoleChanged(turn.turn_id, TurnRole.SUPERSEDED, deadline_ms, standby_fee)


def resolve_commitment(state: LedgerState, command: commands.ResolveCommitment) -> list[Event]:
    turn = state.get_open_turn(command.turn_id, TurnState.TRAINING)
    if not turn.is_awaiting_draw:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Turn {turn.turn_id} has role={turn.role} and committed_hash={turn.committed_hash}, "
            "expected a superseded turn with a commitment.",
        )
    if not command.is_spot_checked:
        return _close_superseded_turn(state, turn, "not_checked", Reason("spot_check_not_drawn"))
    deadline_ms = state.time_ms + state.get_terms(turn).turn_timeout_ms
    return [events.RoleChanged(turn.turn_id, TurnRole.SPOT_CHECK, deadline_ms, turn.standby_fee)]


def report_spot_check(state: LedgerState, turn: Turn, report: commands.ReportGate) -> list[Event]:
    """An inconclusive check is free, because the result used no chain time."""
    finding = quote_text(report.explanation)
    if report.decision is GateDecision.REJECT:
        reasons = (Reason("spot_check_failed"), finding)
        return close_turn(
            state, turn, Outcome.REJECTED, report.reason_code, reasons, forfeited=turn.deposit
        )
    return _close_superseded_turn(state, turn, "spot_checked", Reason("spot_check_passed"), finding)


def _close_superseded_turn(
    state: LedgerState, turn: Turn, reason_code: str, *findings: Reason
) -> list[Event]:
    reasons = (Reason("superseded", {"version": turn.parent_version + 1}), *findings)
    return close_turn(state, turn, Outcome.SUPERSEDED, reason_code, reasons)
