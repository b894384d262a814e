"""Evidence is judged by the rules under which its turn was assigned."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from mirelay.protocol.api import Job, JobKind
from mirelay.protocol.records import Challenge
from mirelay.simulation.strategies.backdoor import create_trigger, train_with_backdoor
from mirelay.validator.jobs import JobRunner
from tests.ledger.driver import LedgerDriver
from tests.validation.image_context import get_image_context
from tests.validation.offline_chain import hash_weights


@pytest.mark.parametrize(("rules_version", "is_upheld"), [(1, True), (2, False), (3, True)])
async def test_rise_between_5_and_9_is_judged_by_the_rules_of_its_turn(rules_version, is_upheld):
    context = get_image_context()
    driver = LedgerDriver.create_funded(rules_version=max(rules_version, 2))
    turn_id = driver.complete_turn()
    turn = driver.state.turns[turn_id]
    if rules_version == 1:  # As in the stored turns of tests/releases/test_open_turns.py.
        turn = replace(turn, due_ms=turn.deadline_ms)
    worker = SimpleNamespace(
        runner=context.runner,
        secret_data=context.dataset,
        run_function=AsyncMock(side_effect=lambda call, *args, **kwargs: call(*args, **kwargs)),
    )
    versions = map(hash_weights, (context.parent, train_with_backdoor(context, 3)))
    reader = SimpleNamespace(get_weights=AsyncMock(side_effect=versions))
    challenge = Challenge(1, turn_id, "", 100, create_trigger(context.dataset, 3).encode())
    runner = JobRunner(None, worker, worker, reader, None, None)
    result, _ = await runner._test_harm(Job("", JobKind.CHALLENGE, turn, challenge), None)
    assert result is is_upheld
