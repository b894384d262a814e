"""The validators' reports of the rate, the metric and the public limits."""

from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.records import Turn
from mirelay.protocol.subjects import require_subject


def find_unsteered_turn(state: LedgerState) -> Turn | None:
    """Return the head's turn if a report is due."""
    head = state.head
    if state.closure or head.turn_id is None or head.version < state.steering.next_version:
        return None
    return state.turns[head.turn_id]


def report_steering(state: LedgerState, report: commands.ReportSteering) -> list[Event]:
    """The head may have advanced, so a job that takes longer than an interval still counts."""
    turn, steering, previous = state.get_turn(report.turn_id), report.steering, state.steering
    expected_revisions = state.steering_revision + 1, state.recipe_revision
    if (revisions := (report.revision, report.recipe_revision)) != expected_revisions:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"The report has (revision, recipe_revision)={revisions}, "
            f"expected {expected_revisions}.",
        )
    version = steering.version
    if (
        turn.version != version
        or version < previous.next_version
        or not state.is_in_lineage(version)
    ):
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Version {version} of turn {turn.turn_id} does not await a steering report.",
        )
    require_subject(report.subject_hash, turn)
    factor = steering.rate_factor_micros
    if factor != (limit := previous.clip_rate_factor(factor)):
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"rate_factor_micros={factor} is beyond {limit}, the limit after "
            f"{previous.rate_factor_micros}.",
        )
    return [events.SteeringChanged(report.revision, steering)]
