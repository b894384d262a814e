"""The published held-out metrics. The ledger enforces their schedule."""

from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.records import Turn
from mirelay.protocol.subjects import require_subject


def find_unevaluated_turn(state: LedgerState) -> Turn | None:
    """Return the turn whose version awaits an evaluation."""
    version = state.unevaluated_version
    turn_id = None if version is None else state.versions[version].turn_id
    return None if turn_id is None else state.turns[turn_id]


def report_evaluation(state: LedgerState, report: commands.ReportEvaluation) -> list[Event]:
    turn, version = find_unevaluated_turn(state), report.evaluation.version
    if turn is None or (turn.turn_id, turn.version) != (report.turn_id, version):
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Version {version} of turn {report.turn_id} does not await an evaluation.",
        )
    require_subject(report.subject_hash, turn)
    if report.bias_refit and report.bias_refit.version != version:
        raise RequestError(
            ErrorCode.MALFORMED_REQUEST,
            f"bias_refit has version={report.bias_refit.version}, expected {version}.",
        )
    event = events.ModelEvaluated(report.evaluation, report.bias_refit)
    if (initial := report.initial) is None or state.evaluations:
        return [event]
    if initial.version:
        raise RequestError(
            ErrorCode.MALFORMED_REQUEST, f"initial has version={initial.version}, expected 0."
        )
    return [events.ModelEvaluated(initial), event]
