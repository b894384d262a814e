"""The second test, without which no challenge costs a deposit (journal/verdicts.md)."""

from mirelay.ledger.rules import review
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.network import Role
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Turn, UnconfirmedFinding
from mirelay.protocol.subjects import require_subject


def can_confirm(
    state: LedgerState, turn: Turn, suspicion: UnconfirmedFinding, validator_index: int
) -> bool:
    """A validator confirms its own finding only if no other exists, or none has answered."""
    return (
        validator_index != suspicion.validator_index
        or sum(role is Role.VALIDATOR for role, _ in state.members) == 1
        or state.time_ms >= suspicion.time_ms + state.get_terms(turn).gate_timeout_ms
    )


def report_confirmation(
    state: LedgerState, validator_index: int, report: commands.ReportConfirmation
) -> list[Event]:
    challenge, finding = state.get_open_challenge(report.challenge_id), report.finding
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
    if finding is None:
        return [event, *review.close_challenge(challenge, None, (reason,))]
    return [event, *review.uphold_challenge(state, challenge, (reason, finding))]
