"""The gate's verdict on a submission: it is accepted, scaled, rejected or refused."""

from msgspec import UNSET

from mirelay.ledger import books
from mirelay.ledger.rules.settlement import close_turn
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.records import Outcome, TurnState, UnconfirmedFinding
from mirelay.protocol.subjects import require_subject


def report_gate(
    state: LedgerState, validator_index: int, report: commands.ReportGate
) -> list[Event]:
    turn = state.get_open_turn(report.turn_id, TurnState.SUBMITTED)
    require_subject(report.subject_hash, turn)
    if turn.submission is None:
        raise books.LedgerInvariantError(f"The submitted turn {turn.turn_id} has no submission.")
    weights_hash = report.weights_hash or turn.submission.weights_hash
    if is_scaled := report.scale_percent < 100:
        is_consistent = report.weights_hash is not None and report.finding is None
    else:
        is_consistent = weights_hash == turn.submission.weights_hash
    if not is_consistent:
        raise RequestError(
            ErrorCode.MALFORMED_REQUEST,
            f"scale_percent={report.scale_percent} conflicts with finding={report.finding} or "
            f"weights_hash={report.weights_hash}.",
        )
    if (finding := report.finding) is None:
        return [
            events.VersionAccepted(
                version=state.head.version + 1,
                parent_version=turn.parent_version,
                weights_hash=weights_hash,
                turn_id=turn.turn_id,
                window_end_ms=state.time_ms + state.get_terms(turn).window_ms,
                reasons=(),
                validator_index=validator_index,
                scale_percent=report.scale_percent if is_scaled else UNSET,
            )
        ]
    if report.decision is GateDecision.REJECT:
        return close_turn(
            state, turn, Outcome.REJECTED, finding.code, (finding,), forfeited=turn.deposit
        )
    return [
        events.TurnRefused(
            turn.turn_id, UnconfirmedFinding(validator_index, finding, state.time_ms)
        )
    ]
