"""Stopping with a finished result costs nothing."""

import asyncio
import contextlib
import signal

import click
import pytest

from mirelay.cli.common import run_command
from mirelay.cli.sessions import Session
from mirelay.contributor.host import NoPendingTurnError
from mirelay.contributor.pacing import MIN_STEP_COUNT
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.stopping import run_with_orderly_stop
from mirelay.protocol.records import Outcome
from tests.contributor.network import EXAMPLES_PER_TURN
from tests.contributor.scripted import (
    ScriptedContributor,
    wait_for_condition,
)
from tests.support.commands import run_mirelay
from tests.support.contributor.pipeline import run_contributor


class OrderlyContributor(ScriptedContributor):
    """Stops like `mirelay contribute`."""

    async def run(self, *arguments):
        await run_with_orderly_stop(super().run(*arguments), self.prepare_stop)

    async def _save_result(self, turn, result):
        await self.can_submit.wait()
        await super()._save_result(turn, result)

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


@pytest.mark.slow
async def test_immediate_stop_submits_a_checked_and_uploaded_result(network):
    class InterruptedContributor(ScriptedContributor):
        async def submit_result(self, turn, result):
            if self.core.stop_mode is None:
                self.task.cancel()
            else:
                self.can_submit.set()
            await super().submit_result(turn, result)

    async with run_contributor(network, 0, InterruptedContributor) as member:
        assert await wait_for_settlement(network, member) == (Outcome.PAID, 0)


@pytest.mark.slow
async def test_member_stops_after_saving_its_result_and_the_submission(network):
    async with run_contributor(network, 0, OrderlyContributor) as member:
        await member.is_uploaded.wait()
        await member.begin_stop()
        assert await wait_for_settlement(network, member) == (Outcome.PAID, 0)
    assert member.count_used_examples() == EXAMPLES_PER_TURN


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


@pytest.mark.slow
@pytest.mark.parametrize("signal_delay_s", [0, 0.05])
async def test_member_submits_if_the_stop_signal_fails_its_step(network, signal_delay_s):
    class SignalledContributor(OrderlyContributor):
        async def run_step(self):
            if len(self.step_versions) == 2 * MIN_STEP_COUNT:
                self.trainer.run_step = raise_child_error
                self.can_submit.set()
                asyncio.get_running_loop().call_later(signal_delay_s, self.task.cancel)
            await super().run_step()

    def raise_child_error():
        raise ChildProcessError("The task's child process exited with -15.")

    async with run_contributor(network, 0, SignalledContributor) as member:
        assert await wait_for_settlement(network, member) == (Outcome.PAID, 0)


@pytest.mark.parametrize("method_name", ["verify_contribution", "take_turns"])
def test_contribute_ends_after_a_signal_that_its_stage_outlasts(tmp_path, monkeypatch, method_name):
    calls = []

    def replace_method(name):
        async def run_stage(*arguments, **options):
            calls.append(name)
            if name == method_name:
                signal.raise_signal(signal.SIGTERM)
            if name == "take_turns" and calls.count(name) == 1:
                raise NoPendingTurnError

        monkeypatch.setattr(Session, name, run_stage)

    replace_method("verify_contribution")
    replace_method("take_turns")
    for name in ("__init__", "prepare_data", "verify_data"):
        monkeypatch.setattr(Session, name, lambda *_: None)
    monkeypatch.setattr("mirelay.cli.data_selection.confirm_selection", lambda *_: None)
    monkeypatch.setattr(StateDirectory, "lock_device", lambda _: contextlib.nullcontext())
    result = run_mirelay("contribute", tmp_path, "--directory", tmp_path)
    assert (result.exit_code, calls.index(method_name)) == (128 + signal.SIGTERM, len(calls) - 1)


def test_signal_after_the_last_iteration_of_the_loop_ends_the_command():
    async def signal_at_close():
        close_loop = (loop := asyncio.get_running_loop()).close
        loop.close = lambda: (signal.raise_signal(signal.SIGTERM), close_loop())

    with pytest.raises(click.exceptions.Exit):
        run_command(signal_at_close(), is_final=False)
