"""Evidence is judged by the rules under which its turn was assigned."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.protocol.api import Job, JobKind
from mirelay.protocol.records import Challenge
from mirelay.simulation.strategies.backdoor import create_trigger
from mirelay.tasks.registry import load_task
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.validator.jobs import JobRunner
from tests.ledger.driver import LedgerDriver
from tests.tasks.example_tasks import create_dataset


@pytest.mark.parametrize(("rules_version", "is_upheld"), [(1, True), (2, False), (3, True)])
async def test_rise_between_5_and_9_is_judged_by_the_rules_of_its_turn(
    tmp_path, rules_version, is_upheld
):
    task = load_task("synthetic-images", TINY_TASK_OPTIONS)
    dataset, model_runner = create_dataset(task, tmp_path, 0, 1024), ModelRunner(task)
    # The margin, the score and the score without the trigger, for the parent and for the child.
    model_runner.compute_attack_scores = Mock(side_effect=np.array([[[-2, 1, 0]], [[4, 8, 0]]]))
    driver = LedgerDriver.create_funded(rules_version=max(rules_version, 2))
    turn_id = driver.complete_turn()
    turn = driver.state.turns[turn_id]
    if rules_version == 1:  # As in the stored turns of tests/releases/test_open_turns.py.
        turn = replace(turn, due_ms=turn.deadline_ms)
    worker = SimpleNamespace(
        runner=model_runner,
        secret_data=dataset,
        run_function=AsyncMock(side_effect=lambda call, *args, **kwargs: call(*args, **kwargs)),
    )
    reader = SimpleNamespace(get_weights=AsyncMock())
    challenge = Challenge(1, turn_id, "", 100, create_trigger(dataset).encode())
    runner = JobRunner(None, worker, worker, reader, None, None)
    result, _ = await runner._test_harm(Job("", JobKind.CHALLENGE, turn, challenge), None)
    assert result is is_upheld
