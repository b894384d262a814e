"""Only a turn that this device can resume lets `contribute` omit its checks of DATA."""

import asyncio
import contextlib
import shutil

import pytest
from msgspec.structs import replace

from mirelay.cli.sessions import Session
from mirelay.contributor.host import NoPendingTurnError
from mirelay.contributor.requirements import Limits
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.errors import RequestError
from tests.contributor.network import open_device, run_in_background, run_network, write_dataset
from tests.contributor.scripted import HeldTraining, ScriptedContributor, wait_for_condition
from tests.support.commands import run_mirelay_process
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


async def test_second_machine_checks_its_data_during_a_turn_of_the_first(network, tmp_path):
    state, training = await network.create_account(), HeldTraining()
    shutil.copytree(state.path, tmp_path / "second")
    data_path = write_dataset(tmp_path / "small.json", 9, 40)
    options = network.create_options(before_step=training)
    async with run_in_background(network.contribute(state, options)):
        await training.is_started.wait()
        exit_code, _, errors = await run_mirelay_process(
            "contribute", data_path, "--allow-battery", "--directory", tmp_path / "second"
        )
        assert (exit_code, "has 40 unused examples" in errors) == (1, True), errors
        assert (await network.client.get_turn(1)).settlement is None


async def test_turn_that_ends_before_the_first_poll_gives_no_unchecked_ticket(network):
    state, training = await network.create_account(), HeldTraining()
    options = network.create_options(before_step=training)
    first_run = asyncio.create_task(network.contribute(state, options))
    await training.is_started.wait()
    shutil.copytree(state.path, path := network.directory / "second")
    with StateDirectory(path).lock_device() as device:
        session = Session(device, options.data_path, None, Limits())
        await session.verify_contribution(None)
        training.is_released.set()
        await first_run
        with pytest.raises(NoPendingTurnError):
            await session.take_turns(1, None, allow_battery=True, as_json=True)
    assert (await network.get_account(state)).ticket is None


async def test_own_limit_applies_to_a_ticket_that_has_a_lower_one(tmp_path):
    class OverruledContributor(ScriptedContributor):
        async def _request_ticket(self):
            await self.client.submit_request(self.key, JoinQueue(400))
            await network.operator.change_parameters({"deposit": "800"}, "A higher deposit")
            return True

    async with run_network(tmp_path, window_ms=60_000) as network:
        state = await network.create_account()
        (turn,) = await network.contribute(state, None, OverruledContributor, max_deposit=800)
    assert (turn.deposit, turn.version) == (800, 1)


@contextlib.asynccontextmanager
async def run_device(network, state, max_deposit, contributor_type=ScriptedContributor):
    async with open_device(state) as (client, device):
        contributor = contributor_type(client, device, network.create_options())
        async with run_in_background(contributor.run(1, max_deposit)):
            yield contributor


class SuspendedContributor(ScriptedContributor):
    """Its first poll with weights is its last, as if the machine slept."""

    has_announced_weights = False

    async def send_poll(self):
        if self.has_announced_weights:
            await asyncio.Event().wait()
        if self.core.needs_heartbeats:
            presence = replace(self.create_presence(), seen_revision=None)
            reply = await self.client.send_presence(self.key, lambda: presence)
            self.has_announced_weights = True
            return reply
        return await super().send_poll()

    async def sign_off(self):
        pass


async def test_machine_with_a_lower_limit_stops_and_the_other_takes_the_turn(tmp_path):
    async with run_network(tmp_path, window_ms=60_000) as network:
        state = await network.create_account()
        shutil.copytree(state.path, path := network.directory / "second")
        await network.operator.set_paused(True)
        first_run = asyncio.create_task(network.contribute(state, max_deposit=400))
        await wait_until(lambda: network.get_account(state), lambda account: account.ticket)
        async with run_device(network, StateDirectory(path), 800) as second:
            await wait_for_condition(lambda: second.core.has_refusal_since(0))
            await network.operator.change_parameters({"deposit": "800"}, "A higher deposit")
            await network.operator.set_paused(False)
            with pytest.raises(RequestError, match="deposit_not_agreed"):
                await first_run
            await wait_for_condition(second.is_submitted.is_set)
        assert (await network.get_account(state)).turn_ids == (1,)


async def test_ready_machine_that_missed_another_agreement_keeps_its_limit(tmp_path):
    async with run_network(tmp_path, window_ms=60_000) as network:
        state = await network.create_account()
        await network.operator.set_paused(True)
        async with run_device(network, state, 400, SuspendedContributor) as first:
            await wait_for_condition(lambda: first.has_announced_weights)
            await network.client.submit_request(first.key, JoinQueue(800))
            await network.operator.change_parameters({"deposit": "800"}, "A higher deposit")
            await network.operator.set_paused(False)
            with contextlib.suppress(RequestError):  # The machine wakes, and repeats its poll.
                for _ in range(3):
                    await ScriptedContributor.send_poll(first)
        assert (await network.get_account(state)).turn_ids == ()
