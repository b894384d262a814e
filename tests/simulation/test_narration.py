import io
from unittest.mock import AsyncMock

import pytest
from rich.console import Console

from mirelay.client.concurrency import run_until_first_exit
from mirelay.protocol import events
from mirelay.protocol.records import Outcome, TurnRole
from mirelay.simulation.observers.narration import Narrator
from mirelay.simulation.progress import RunProgress


def create_assignment(turn_id, *, is_standby):
    return events.TurnAssigned(turn_id, "account", 0, "hash", 400, 0, is_standby, 1000)


@pytest.mark.parametrize("has_standby", [False, True])
async def test_replacement_of_an_abandoned_turn_is_named(has_standby):
    closure = events.TurnClosed(1, Outcome.ABANDONED, "lease_expired", 0, 300, 100, reasons=())
    second = create_assignment(2, is_standby=has_standby)
    promotion = events.RoleChanged(2, TurnRole.HOLDER, 1000)
    later_events = [second, closure, promotion] if has_standby else [closure, second]
    output, progress = io.StringIO(), RunProgress({"account": "honest"})
    narrator = Narrator(Console(file=output))
    for event in (create_assignment(1, is_standby=False), *later_events):
        progress.apply_event(event, 0.0)
        narrator.add_event(event)
    scorer = AsyncMock(score_version=AsyncMock(return_value=1.0))
    await run_until_first_exit(
        narrator.print_events(progress, scorer), narrator.wait_until_printed()
    )
    last_line = output.getvalue().splitlines()[-1]
    assert "replaces turn 1" in last_line
    assert ("is promoted to holder" in last_line) == has_standby
