"""The score of an accepted turn, and the reward that follows from it."""

from mirelay.ledger.rules.pay_history import list_score_samples
from mirelay.ledger.rules.rewards import compute_reward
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
    terms, score = state.get_terms(turn), report.score_micros
    balanced, latest, overall = (
        compute_reward(terms, sample, score) for sample in list_score_samples(state, turn)
    )
    # Many accounts with few turns can fill the balanced sample, but not the other two.
    reward = min(balanced, max(latest, overall))
    audit = Audit(validator_index, reward, report.score_micros)
    return [events.TurnAudited(turn.turn_id, audit)]
