"""The validators' reports, which refresh the metric and the public limits, or halve the rate."""

from itertools import takewhile

from msgspec.structs import replace

from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.reasons import Reason, describe_reasons
from mirelay.protocol.records import Turn
from mirelay.protocol.steering import Steering
from mirelay.protocol.subjects import require_subject

_MIN_FAILED_TURN_COUNT = 3
_SEARCHED_TURN_COUNT = 128
_SELF_CHECK_REASON = Reason("withdrawn_self_check")
# A settlement keeps only this text of its reason, so a new wording would change the rules.
_SELF_CHECK_EXPLANATION = describe_reasons([_SELF_CHECK_REASON])


def list_failed_turns(state: LedgerState) -> list[Turn]:
    """Return the latest turns on the head that failed the self-check or the gate, newest first."""
    turns = map(state.turns.__getitem__, range(len(state.turns), 0, -1)[:_SEARCHED_TURN_COUNT])
    return [
        turn
        for turn in takewhile(lambda turn: turn.parent_version == state.head.version, turns)
        if turn.recipe_revision == state.recipe_revision
        and (turn.refusal or _has_failed_self_check(turn))
    ]


def find_unsteered_turn(state: LedgerState) -> Turn | None:
    """If a report is due, return the head's turn, or else a turn that has failed on the head."""
    head = state.head
    if state.closure:
        return None
    if head.turn_id is not None and head.version >= state.steering.next_version:
        return state.turns[head.turn_id]
    return next(iter(_list_unsteered_failures(state)), None)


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
    if turn.version == version:
        is_due = version >= previous.next_version and state.is_in_lineage(version)
    else:
        is_on_head = version == turn.parent_version == state.head.version
        is_due = is_on_head and bool(_list_unsteered_failures(state))
    if not is_due:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Version {version} of turn {turn.turn_id} does not await a steering report.",
        )
    require_subject(report.subject_hash, turn)
    factors = previous.rate_factor_micros, previous.halved_rate_factor_micros
    if steering.rate_factor_micros not in factors:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"rate_factor_micros={steering.rate_factor_micros} must be one of {factors}.",
        )
    return [events.SteeringChanged(report.revision, steering)]


def restore_steering(state: LedgerState, version: int) -> list[Event]:
    """Return to the newest record that was measured on `version` or on an ancestor."""
    steering = _find_surviving_steering(state, version)
    if state.versions[steering.version].source_version > version:
        steering = replace(steering, version=0)  # The next version makes a report due.
    if steering == state.steering:
        return []
    return [events.SteeringChanged(state.steering_revision + 1, steering)]


def expire_steering(state: LedgerState) -> list[Event]:
    """Make a report due. No restore goes back beyond a record of version 0."""
    if state.steering.version == 0:
        return []
    return [events.SteeringChanged(state.steering_revision + 1, replace(state.steering, version=0))]


def _find_surviving_steering(state: LedgerState, version: int) -> Steering:
    for revision in range(state.steering_revision, 0, -1):
        steering = state.steering_history[revision]
        source = state.versions[steering.version].source_version
        # Without limits, it comes from a recipe change. Earlier ones may need another optimizer.
        if steering.limits_json is None or (source <= version and state.is_in_lineage(source)):
            return steering
    return state.steering_history[0]


def _list_unsteered_failures(state: LedgerState) -> list[Turn]:
    """Return the failed turns under the current record, if they are enough for a report."""
    revision = state.steering_revision
    turns = [turn for turn in list_failed_turns(state) if turn.steering_revision == revision]
    return turns if len(turns) >= _MIN_FAILED_TURN_COUNT else []


def _has_failed_self_check(turn: Turn) -> bool:
    if turn.deferral is not None:
        return _SELF_CHECK_REASON in turn.deferral.reasons
    return turn.settlement is not None and turn.settlement.explanation == _SELF_CHECK_EXPLANATION
