"""The second test, without which no statistical finding costs a deposit (journal/verdicts.md)."""

from mirelay.ledger.rules import review
from mirelay.ledger.rules.fees import compute_fee
from mirelay.ledger.rules.settlement import abandon_turn, close_turn
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.network import Role
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import REFUSED_REASON_CODE, Outcome, Suspicion, Turn, TurnState
from mirelay.protocol.subjects import require_subject


def can_confirm(state: LedgerState, turn: Turn, suspicion: Suspicion, validator_index: int) -> bool:
    """A validator confirms its own finding only if no other exists, or none has answered."""
    return (
        validator_index != suspicion.validator_index
        or sum(role is Role.VALIDATOR for role, _ in state.members) == 1
        or state.time_ms >= suspicion.time_ms + state.get_terms(turn).gate_timeout_ms
    )


def report_confirmation(
    state: LedgerState, validator_index: int, report: commands.ReportConfirmation
) -> list[Event]:
    challenge, finding = None, report.finding
    if report.challenge_id is None:
        turn = state.get_open_turn(report.turn_id, TurnState.REFUSED)
        suspicion = turn.refusal
    else:
        challenge = state.get_open_challenge(report.challenge_id)
        turn, suspicion = state.turns[challenge.turn_id], challenge.support
    require_subject(report.subject_hash, turn, challenge)
    if suspicion is None or not can_confirm(state, turn, suspicion, validator_index):
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Turn {turn.turn_id} has no finding that validator {validator_index} may confirm.",
        )
    event = events.ConfirmationReported(turn.turn_id, report.challenge_id, validator_index, finding)
    reason = Reason(
        "confirmed" if finding else "not_confirmed", {"validator_index": validator_index}
    )
    if challenge is not None:
        if finding is None:
            return [event, *review.close_challenge(challenge, None, (reason,))]
        return [event, *review.uphold_challenge(state, challenge, (reason, finding))]
    if finding is None:
        return [event, *_abandon_refused_turn(state, turn, reason)]
    reasons = (reason, finding)
    return [
        event,
        *close_turn(state, turn, Outcome.REJECTED, finding.code, reasons, forfeited=turn.deposit),
    ]


def close_unconfirmed_turns(state: LedgerState) -> list[Event]:
    result: list[Event] = []
    for turn in state.refused_turns:
        timeout_ms = state.get_terms(turn).confirmation_timeout_ms
        if turn.refusal is not None and state.time_ms >= turn.refusal.time_ms + timeout_ms:
            reason = Reason("no_confirmation", {"timeout_ms": timeout_ms})
            result += _abandon_refused_turn(state, turn, reason)
    return result


def _abandon_refused_turn(state: LedgerState, turn: Turn, reason: Reason) -> list[Event]:
    """Without a fee, harmless noise and copies would cost their author nothing."""
    fee = compute_fee(state, turn)
    return abandon_turn(state, turn, REFUSED_REASON_CODE, (reason,), fee)
