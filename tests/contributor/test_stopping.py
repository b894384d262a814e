"""Stopping with a finished result costs nothing, in any role."""

import asyncio
import contextlib
import threading

import pytest
from mirelay.scheduling.standbys import StandbyPlanner

from mirelay.contributor.stopping import run_with_orderly_stop
from mirelay.contributor.trainer import Trainer
from mirelay.contributor.work import Milestone
from mirelay.protocol.commands import WithdrawalCause
from mirelay.protocol.network import Parameters
from mirelay.protocol.records import Outcome, TurnRole
from tests.contributor.network import EXAMPLES_PER_TURN, TIMEOUT_S
from tests.contributor.test_pipeline import (
    ScriptedContributor,
    finish_turn,
    run_contributor,
    wait_for_condition,
)


class OrderlyContributor(ScriptedContributor):
    """Stops like `mirelay contribute`."""

    async def run(self, *arguments):
        await run_with_orderly_stop(super().run(*arguments), self.prepare_stop)

    async def begin_stop(self):
        self.task.cancel()
        await wait_for_condition(lambda: self.presence.is_stopping)
        self.can_submit.set()


@contextlib.asynccontextmanager
async def run_committed_standby(network, monkeypatch, contributor_type):
    monkeypatch.setattr(Parameters, "compute_spot_check_probability", lambda *arguments: 1.0)
    monkeypatch.setattr(Parameters, "self_check_ms", 0)  # The finished holder gets a standby.
    async with run_contributor(network, 0) as holder:
        await holder.wait_for_milestone(Milestone.ASSIGNED)
        async with run_contributor(network, 1, contributor_type=contributor_type) as standby:
            await standby.wait_for_milestone(Milestone.CHECKED)
            await network.wait_for_turn(2, lambda turn: turn.committed_hash)
            yield holder, standby


async def wait_for_settlement(network, contributor):
    """Require that `contributor` exits after its first turn."""
    await wait_for_condition(contributor.task.done)
    (turn_id,) = (await network.get_account(contributor.device.directory)).turn_ids
    settlement = (await network.wait_for_turn(turn_id)).settlement
    return settlement.outcome, settlement.forfeited


@pytest.mark.parametrize("role", [TurnRole.SUPERSEDED, TurnRole.SPOT_CHECK])
async def test_immediate_stop_submits_an_uploaded_spot_check(network, monkeypatch, role):
    draw_spot_checks = StandbyPlanner.draw_spot_checks

    def draw_after_stop(planner):
        return draw_spot_checks(planner) if standby.presence.is_stopping else []

    if role is TurnRole.SUPERSEDED:
        monkeypatch.setattr(StandbyPlanner, "draw_spot_checks", lambda planner: [])
    contributors = run_committed_standby(network, monkeypatch, ScriptedContributor)
    async with contributors as (holder, standby):
        await finish_turn(holder)
        await network.wait_for_turn(2, lambda turn: turn.role is role)
        monkeypatch.setattr(StandbyPlanner, "draw_spot_checks", draw_after_stop)
        standby.task.cancel()
        assert await wait_for_settlement(network, standby) == (Outcome.SUPERSEDED, 0)


@pytest.mark.parametrize("expected_outcome", [Outcome.SUPERSEDED, Outcome.PAID])
async def test_committed_standby_stops_after_the_holder(network, monkeypatch, expected_outcome):
    async with run_committed_standby(network, monkeypatch, OrderlyContributor) as (holder, standby):
        await standby.begin_stop()
        if expected_outcome is Outcome.PAID:
            await holder.withdraw_turn(1, WithdrawalCause.STOPPED)
        await finish_turn(holder)
        assert await wait_for_settlement(network, standby) == (expected_outcome, 0)


async def test_holder_stops_after_the_self_check_and_the_submission(network, monkeypatch):
    can_check, check_child = threading.Event(), Trainer.check_child

    def check_later(*arguments):
        can_check.wait(TIMEOUT_S)
        return check_child(*arguments)

    monkeypatch.setattr(Trainer, "check_child", check_later)
    async with run_contributor(network, 0, contributor_type=OrderlyContributor) as holder:
        await holder.wait_for_milestone(Milestone.UPLOADED)
        await holder.begin_stop()
        can_check.set()
        assert await wait_for_settlement(network, holder) == (Outcome.PAID, 0)
    assert holder.count_used_examples() == EXAMPLES_PER_TURN


async def test_second_cancellation_ends_the_wait_and_none_interrupts_the_cleanup():
    steps, can_finish = asyncio.Queue(), asyncio.Event()

    async def block_at(step):
        steps.put_nowait(step)
        await can_finish.wait()

    async def run_work():
        try:
            await block_at("work")
        finally:
            await block_at("cleanup")
            steps.put_nowait("finished")

    task = asyncio.create_task(run_with_orderly_stop(run_work(), lambda: block_at("prepare_stop")))
    for expected_step in ("work", "prepare_stop", "cleanup"):
        assert await steps.get() == expected_step
        task.cancel()
    await asyncio.sleep(0)
    can_finish.set()
    await asyncio.wait([task])
    assert (steps.get_nowait(), task.cancelled()) == ("finished", True)
