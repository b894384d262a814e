"""Stopping with a finished result costs nothing."""

import asyncio

from mirelay.contributor.stopping import run_with_orderly_stop
from mirelay.protocol.records import Outcome
from tests.contributor.network import EXAMPLES_PER_TURN
from tests.contributor.scripted import (
    ScriptedContributor,
    wait_for_condition,
)
from tests.contributor.test_pipeline import run_contributor


class OrderlyContributor(ScriptedContributor):
    """Stops like `mirelay contribute`."""

    async def run(self, *arguments):
        await run_with_orderly_stop(super().run(*arguments), self.prepare_stop)

    async def check_result(self, turn, result):
        await self.can_submit.wait()
        return await super().check_result(turn, result)

    async def begin_stop(self):
        self.task.cancel()
        await wait_for_condition(lambda: self.core.stop_mode)
        self.can_submit.set()


async def wait_for_settlement(network, contributor):
    """Require that `contributor` exits after its first turn."""
    await wait_for_condition(contributor.task.done)
    (turn_id,) = (await network.get_account(contributor.device.directory)).turn_ids
    settlement = (await network.wait_for_turn(turn_id)).settlement
    return settlement.outcome, settlement.forfeited


async def test_immediate_stop_submits_a_checked_and_uploaded_result(network):
    class InterruptedContributor(ScriptedContributor):
        async def submit_result(self, turn, result):
            if self.core.stop_mode is None:
                self.task.cancel()
            else:
                self.can_submit.set()
            await super().submit_result(turn, result)

    async with run_contributor(network, 0, InterruptedContributor) as holder:
        assert await wait_for_settlement(network, holder) == (Outcome.PAID, 0)


async def test_holder_stops_after_the_self_check_and_the_submission(network):
    async with run_contributor(network, 0, OrderlyContributor) as holder:
        await holder.is_uploaded.wait()
        await holder.begin_stop()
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
