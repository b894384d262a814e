"""Removes a version from the head's weights, by an inverse or a restore (journal/undo.md)."""

from msgspec.structs import replace

from mirelay.ledger.rules.settlement import close_turn
from mirelay.ledger.rules.steering import restore_steering
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.api import UndoTerms
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.reasons import Reason, Reasons, quote_text
from mirelay.protocol.records import Inverse, Outcome, Turn, Undo
from mirelay.protocol.subjects import require_subject


def compute_remaining_percent(state: LedgerState, version: int) -> int:
    """Return how much of the delta of a turn's `version` the head contains."""
    if not state.is_in_lineage(version) or state.versions[version].turn_id is None:
        return 0
    return 100 - sum(item.percent for item in state.list_inverses_of(version))


def request_undo(state: LedgerState, undo: Undo) -> list[Event]:
    """A restore is exact and immediate, so it is preferred while it discards no other work."""
    if state.head.source_version == undo.version and not state.pending_turns:
        return _restore_version(state, undo.version - 1, (undo.reason,))
    return [_queue_undo(state, undo)]


def _queue_undo(state: LedgerState, undo: Undo) -> Event:
    return events.UndoRequested(_merge_undos(state.pending_undos.get(undo.version), undo))


def undo_version(state: LedgerState, request: commands.UndoVersion) -> list[Event]:
    _require_changeable_versions(state)
    if not compute_remaining_percent(state, request.version):
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Version {request.version} is not a turn that head {state.head.version} contains.",
        )
    undo = Undo(request.version, request.is_whole, quote_text(request.explanation))
    if not undo.is_whole:  # Only a validator can select the share.
        return [_queue_undo(state, undo)]
    return request_undo(state, undo)


def cancel_undo(state: LedgerState, request: commands.CancelUndo) -> list[Event]:
    if (version := request.version) not in state.pending_undos:
        raise RequestError(ErrorCode.STATE_CONFLICT, f"Version {version} awaits no undo.")
    # In an open network, `undo_version` can request it again.
    if _is_overturned(state, version) and state.closure is not None:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Version {version} was overturned, so only `mirelay network revert` ends its undo.",
        )
    return [events.UndoCancelled(version)]


def revert_version(state: LedgerState, request: commands.RevertVersion) -> list[Event]:
    if request.version not in state.pending_undos:
        _require_changeable_versions(state)
    if not state.is_in_lineage(request.version):
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Version {request.version} is not a turn in the lineage of head {state.head.version}.",
        )
    return _restore_version(state, request.version - 1, (quote_text(request.explanation),))


def find_due_undo(state: LedgerState) -> tuple[Turn, UndoTerms] | None:
    if (undo := state.next_undo) is None:
        return None
    percent = compute_remaining_percent(state, undo.version)
    # A partial undo can keep the parent's weights, but a whole one changes them after the restore.
    later_undos = [*state.pending_undos.values(), *_list_lost_undos(state, undo.version - 1)]
    can_restore = not any(item.is_whole and item.version < undo.version for item in later_undos)
    return _get_version_turn(state, undo.version), UndoTerms(
        state.head, undo.is_whole * percent, percent, can_restore
    )


def report_undo(
    state: LedgerState, validator_index: int, report: commands.ReportUndo
) -> list[Event]:
    head, due = state.head, find_due_undo(state)
    subject = report.turn_id, report.parent_version, report.parent_hash
    if due is None or subject != (due[0].turn_id, head.version, head.weights_hash):
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Turn {report.turn_id} awaits no undo on version {report.parent_version}.",
        )
    if submitted := state.submitted_turn:  # Its verdict can change the head.
        raise RequestError(
            ErrorCode.STATE_CONFLICT, f"The submission of turn {submitted.turn_id} awaits the gate."
        )
    turn, terms = due
    require_subject(report.subject_hash, turn, terms)
    undo = state.pending_undos[turn.parent_version + 1]
    if report.finding is not None:
        return _restore_version(state, turn.parent_version, (undo.reason, report.finding))
    if not (report.segments and report.weights_hash):
        raise RequestError(ErrorCode.MALFORMED_REQUEST, "An inverse needs segments and a hash.")
    if not terms.min_percent <= report.percent <= terms.max_percent:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"percent={report.percent} must be from {terms.min_percent} to {terms.max_percent}.",
        )
    return [
        events.VersionAccepted(
            version=head.version + 1,
            parent_version=head.version,
            weights_hash=report.weights_hash,
            turn_id=None,
            window_end_ms=state.time_ms,
            reasons=(undo.reason,),
            validator_index=validator_index,
            inverse=Inverse(undo.version, report.percent, report.segments),
        ),
        *_void_excess_turns(state),
    ]


def _void_excess_turns(state: LedgerState) -> list[Event]:
    """The inverse takes a version, so the most junior members may exceed `max_version`."""
    if (max_version := state.parameters.max_version) is None:
        return []
    reasons = (Reason("max_version", {"version": max_version}),)
    return [
        event
        for turn in state.pending_turns[max(max_version - state.head.version - 1, 0) :]
        for event in close_turn(state, turn, Outcome.VOIDED, "max_version", reasons)
    ]


def _restore_version(state: LedgerState, version: int, reasons: Reasons) -> list[Event]:
    """Append a version with the weights of `version`. Turns on the old head cannot continue."""
    restored = state.versions[version]
    result: list[Event] = [
        events.VersionAccepted(
            version=state.head.version + 1,
            parent_version=state.head.version,
            weights_hash=restored.weights_hash,
            turn_id=None,
            window_end_ms=state.time_ms,
            reasons=reasons,
            restored_version=restored.source_version,
        ),
        *map(events.UndoRequested, _list_lost_undos(state, version)),
        *restore_steering(state, version),
    ]
    for turn in state.pending_turns:
        reasons = (Reason("parent_reverted", {"version": state.head.version}),)
        result += close_turn(state, turn, Outcome.VOIDED, "parent_reverted", reasons)
    return result


def _list_lost_undos(state: LedgerState, version: int) -> list[Undo]:
    """A restore of `version` drops later inverses, which must not bring their turns back.

    The exception is an operator who reverts exactly the inverse of a turn that was not overturned.
    """
    undos: dict[int, Undo] = {}
    for inverse, undo in state.list_inverses_after(version):
        is_retracted = inverse.version == version + 1 and not _is_overturned(state, undo.version)
        if undo.version <= version and not is_retracted:
            earlier = undos.get(undo.version) or state.pending_undos.get(undo.version)
            undos[undo.version] = _merge_undos(earlier, undo)
    # An overturn requests no undo if inverses have already subtracted all of the turn.
    return [
        replace(undo, is_whole=True)
        if _is_overturned(state, undo.version)
        and not compute_remaining_percent(state, undo.version)
        else undo
        for undo in undos.values()
    ]


def _merge_undos(earlier: Undo | None, undo: Undo) -> Undo:
    return replace(undo, is_whole=True) if earlier and earlier.is_whole else undo


def _get_version_turn(state: LedgerState, version: int) -> Turn:
    return state.get_turn(state.versions[version].turn_id or 0)


def _is_overturned(state: LedgerState, version: int) -> bool:
    return _get_version_turn(state, version).is_overturned


def _require_changeable_versions(state: LedgerState) -> None:
    if state.closure is not None:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            "The network is closed, so its versions are final. `mirelay model export --version` "
            "exports an earlier one.",
        )
