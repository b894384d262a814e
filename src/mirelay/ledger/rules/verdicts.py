"""The gate's verdict on a submission, which appends the next version or closes the turn."""

from mirelay.ledger import books
from mirelay.ledger.rules.fees import compute_fee
from mirelay.ledger.rules.settlement import abandon_turn, close_turn
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.events import Event
from mirelay.protocol.reasons import Reason, quote_text
from mirelay.protocol.records import INCONCLUSIVE_REASON_CODE, Outcome, Turn, TurnState
from mirelay.protocol.subjects import require_subject


def report_gate(
    state: LedgerState, validator_index: int, report: commands.ReportGate
) -> list[Event]:
    turn = state.get_open_turn(report.turn_id, TurnState.SUBMITTED)
    require_subject(report.subject_hash, turn)
    if turn is not state.pending_turns[0] or turn.submission is None:
        raise books.LedgerInvariantError(f"The submitted turn {turn.turn_id} is not the holder's.")
    finding = quote_text(report.explanation)
    if report.decision is GateDecision.INCONCLUSIVE:
        return _close_inconclusive_turn(state, turn, finding)
    if report.decision is GateDecision.REJECT:
        return close_turn(
            state,
            turn,
            Outcome.REJECTED,
            report.reason_code,
            (finding,),
            forfeited=turn.deposit,
        )
    return [
        events.VersionAccepted(
            version=state.head.version + 1,
            parent_version=turn.parent_version,
            weights_hash=turn.submission.weights_hash,
            turn_id=turn.turn_id,
            window_end_ms=state.time_ms + state.get_terms(turn).window_ms,
            reasons=(finding,),
            validator_index=validator_index,
            effect_micros=report.effect_micros,
        ),
    ]


def _close_inconclusive_turn(state: LedgerState, turn: Turn, finding: Reason) -> list[Event]:
    """Treat the turn as withdrawn. A refund would let a cheater hold the chain at no cost."""
    causes = (Reason("gate_inconclusive"), finding)
    fee = compute_fee(state, turn)
    result = abandon_turn(state, turn, INCONCLUSIVE_REASON_CODE, causes, fee)
    pause_reason = state.recent_verdicts.find_pause_reason(turn.account_id)
    if pause_reason is not None and state.pause_reason is None:
        result.append(events.PauseChanged(True, reasons=(pause_reason,)))
    return result
