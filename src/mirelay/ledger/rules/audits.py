"""The grade of an accepted turn, and the reward that follows from it."""

from mirelay.ledger.rules.pay_history import compute_reward, create_grade, derive_turn_scale
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.records import Audit, TurnState
from mirelay.protocol.subjects import require_subject


def report_audit(
    state: LedgerState, validator_index: int, report: commands.ReportAudit
) -> list[Event]:
    turn = state.get_open_turn(report.turn_id, TurnState.ACCEPTED)
    require_subject(report.subject_hash, turn)
    if turn.audit is not None:
        raise RequestError(ErrorCode.STATE_CONFLICT, f"Turn {turn.turn_id} is already audited.")
    grade = create_grade(report)
    audit = Audit(
        validator_index,
        compute_reward(state, turn, report),
        report.score_micros,
        report.example_count,
        report.delta_signature,
        report.size_percent,
        report.agreement_percent,
        report.density_percent,
        derive_turn_scale(state, turn, grade).update_cohort(state.cohort, grade),
    )
    return [events.TurnAudited(turn.turn_id, audit)]
