import io
from unittest.mock import AsyncMock

import pytest
from rich.console import Console

from mirelay.client.concurrency import run_until_first_exit
from mirelay.protocol import events
from mirelay.protocol.records import Outcome
from mirelay.simulation.observers.event_printer import EventPrinter
from mirelay.simulation.progress import RunProgress


def create_assignment(turn_id):
    return events.TurnAssigned(turn_id, "account", 0, "hash", 400, 0)


@pytest.mark.parametrize("has_successor", [False, True])
async def test_replacement_of_an_abandoned_turn_is_named(has_successor):
    closure = events.TurnClosed(1, Outcome.ABANDONED, "lease_expired", 0, 400, 0, reasons=())
    second = create_assignment(2)
    submission = events.TurnSubmitted(2, (), "hash")
    later_events = [second, closure, submission] if has_successor else [closure, second, submission]
    output, progress = io.StringIO(), RunProgress({"account": "honest"})
    printer = EventPrinter(Console(file=output))
    for event in (create_assignment(1), *later_events):
        progress.apply_event(event, 0.0)
        printer.add_event(event)
    scorer = AsyncMock(score_version=AsyncMock(return_value=1.0))
    await run_until_first_exit(printer.print_events(progress, scorer), printer.wait_until_printed())
    *earlier_lines, last_line = output.getvalue().splitlines()
    assert "replaces turn 1" in last_line
    assert not any("replaces" in line for line in earlier_lines)
