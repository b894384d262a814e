from mirelay.protocol import events
from mirelay.protocol.records import Outcome
from mirelay.simulation.history import (
    History,
    TurnSent,
    TurnTrained,
)


def run_turn(progress, behavior, start_s, outcome, *, reward=0, forfeited=0):
    turn_id, parent = len(progress.turns) + 1, progress.head_version
    assignment = events.TurnAssigned(turn_id, behavior, parent, "", 400, 0)
    progress.apply_event(assignment, start_s)
    if outcome is not Outcome.ABANDONED:
        progress.apply_event(events.TurnSubmitted(turn_id, (), ""), start_s + 8)
    if outcome is Outcome.PAID:
        acceptance = events.VersionAccepted(parent + 1, parent, "", turn_id, 0, reasons=())
        progress.apply_event(acceptance, start_s + 10)
    reason_code = "withdrawn" if outcome is Outcome.ABANDONED else "code"
    closing = events.TurnClosed(turn_id, outcome, reason_code, reward, 0, forfeited, reasons=())
    progress.apply_event(closing, start_s + 10)
    return TurnTrained(
        turn_id, start_s + 1, start_s + 7, 10, parent, cpu_duration_s=4, example_count=64
    )


def create_history(records):
    """Add a submission for each training that has none."""
    deliveries = [
        TurnSent(item.turn_id, 1, 0, 0) for item in records if isinstance(item, TurnTrained)
    ]
    return History([*deliveries, *records])
