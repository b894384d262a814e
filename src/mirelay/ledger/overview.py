"""Summaries of the ledger for readers, at a cost that does not grow with it."""

import itertools

from msgspec.structs import replace

from mirelay.ledger.refusal_rates import has_excess_refusals
from mirelay.ledger.rules.pay_history import create_pay_outlook
from mirelay.ledger.rules.review import compute_bond
from mirelay.ledger.rules.steering import list_failed_turns
from mirelay.ledger.rules.undoing import compute_remaining_percent
from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import NetworkStatus
from mirelay.protocol.overview import LedgerOverview
from mirelay.protocol.records import Outcome, Turn

_RECENT_TURN_COUNT = 16
_SEARCHED_TURN_COUNT = 200
_REJECTED_TURN_COUNT = 4
_ACCEPTED_TURN_COUNT = 8  # Of the open ones. A long challenge window can hold thousands.
_DEFERRED_TURN_COUNT = 8
_STATUS_TURN_COUNT = 128
_MIN_GATE_TIMEOUT_COUNT = 3


def create_network_status(state: LedgerState) -> NetworkStatus:
    open_turns = state.sample_open_turns(_STATUS_TURN_COUNT)
    return NetworkStatus(
        name=state.genesis.name,
        version=state.head.version,
        time_ms=state.time_ms,
        is_paused=state.pause_reason is not None,
        pause_reason=state.pause_reason,
        close_reason=state.closure.explanation if state.closure else None,
        parameters=state.parameters,
        parameters_revision=state.parameters_revision,
        rules_version=state.rules_version,
        recipe_revision=state.recipe_revision,
        steering_revision=state.steering_revision,
        evaluation=state.evaluations[-1] if state.evaluations else None,
        secret_data_hash=state.secret_data_hash,
        challenge_bond=compute_bond(state),
        open_challenge_count=len(state.open_challenges),
        account_count=len(state.account_turn_ids),
        ticket_count=len(state.tickets),
        audit_backlog=len(state.unaudited_turns),
        open_turns=tuple(open_turns),
        unlisted_turn_count=state.open_turn_count - len(open_turns),
        books=state.balances.compute_books(),
        cold_start_index=state.cold_start_index,
        pay=create_pay_outlook(state),
        pending_undo=state.next_undo,
        has_excess_refusals=has_excess_refusals(state),
        failed_turn_count=len(list_failed_turns(state)),
        has_gate_timeouts=_count_gate_timeouts(state) >= _MIN_GATE_TIMEOUT_COUNT,
    )


def _count_gate_timeouts(state: LedgerState) -> int:
    """Count the submissions since the last verdict that outlasted the current `gate_timeout_ms`."""
    turns = list_newest_turns(state)
    times_ms = (turn.refusal.time_ms if turn.refusal else turn.accepted_ms or 0 for turn in turns)
    verdict_ms, timeout_ms = max(times_ms, default=0), state.parameters.gate_timeout_ms
    return sum(
        verdict_ms <= turn.submission.time_ms <= turn.settlement.time_ms - timeout_ms
        for turn in turns
        if turn.submission and turn.settlement and turn.settlement.outcome is Outcome.VOIDED
        if turn.version is None and turn.refusal is None
    )


def list_newest_turns(state: LedgerState) -> list[Turn]:
    """Return the turns that summaries cover, newest first."""
    turn_ids = range(len(state.turns), 0, -1)[:_SEARCHED_TURN_COUNT]
    return [state.get_turn(turn_id) for turn_id in turn_ids]


def create_ledger_overview(state: LedgerState) -> LedgerOverview:
    turns, status = list_newest_turns(state), create_network_status(state)
    rejected_turns = (
        turn for turn in turns if turn.settlement and turn.settlement.outcome.is_forfeiture
    )
    undone_turn_ids = {
        turn.turn_id
        for turn in (*turns[:_RECENT_TURN_COUNT], *status.open_turns)
        if turn.version is not None and not compute_remaining_percent(state, turn.version)
    }
    accepted = sorted(
        (turn.version, turn.turn_id)
        for turn in status.open_turns
        if turn.version and not turn.deferral
    )
    omitted_ids = {turn_id for _, turn_id in accepted[:-_ACCEPTED_TURN_COUNT]}
    deferred_ids = [turn.turn_id for turn in status.open_turns if turn.deferral is not None]
    excluded_ids = omitted_ids.union(deferred_ids[:-_DEFERRED_TURN_COUNT])
    open_turns = tuple(turn for turn in status.open_turns if turn.turn_id not in excluded_ids)
    unaccepted_count = len(state.pending_turns + state.refused_turns) + state.deferred_turn_count
    accepted_count = state.open_turn_count - unaccepted_count
    return LedgerOverview(
        status=replace(
            status,
            open_turns=open_turns,
            unlisted_turn_count=state.open_turn_count - len(open_turns),
        ),
        recent_turns=tuple(turns[:_RECENT_TURN_COUNT]),
        rejected_turns=tuple(itertools.islice(rejected_turns, _REJECTED_TURN_COUNT)),
        evaluations=tuple(state.evaluations),
        evaluation_breaks=tuple(state.evaluation_breaks),
        undone_turn_ids=tuple(sorted(undone_turn_ids)),
        omitted_turn_count=max(accepted_count - _ACCEPTED_TURN_COUNT, 0),
        refused_turns=tuple(turn for turn in turns if turn.refusal)[:_REJECTED_TURN_COUNT],
    )
