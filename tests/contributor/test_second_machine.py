"""Only a turn that this device can resume lets `contribute` omit its checks of DATA."""

import asyncio
import shutil

import pytest

from mirelay.cli.sessions import Session
from mirelay.contributor.host import NoPendingTurnError
from mirelay.contributor.requirements import Limits
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.errors import ErrorCode, RequestError
from tests.contributor.network import run_in_background, run_network, write_dataset
from tests.contributor.scripted import HeldTraining, ScriptedContributor
from tests.support.commands import run_mirelay_process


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


async def test_displaced_device_restores_its_limit_before_it_announces_weights(network):
    announced_limits = []

    class DisplacedContributor(ScriptedContributor):
        was_displaced = False

        async def send_poll(self):
            if self.core.needs_heartbeats:
                if not self.was_displaced:
                    self.was_displaced = True
                    await self.client.submit_request(self.key, JoinQueue(800))
                    raise RequestError(ErrorCode.ACCOUNT_IN_USE, "Another device is online.")
                announced_limits.append((await network.get_account(state)).max_deposit)
            return await super().send_poll()

    state = await network.create_account()
    await network.contribute(state, None, DisplacedContributor, max_deposit=400)
    assert set(announced_limits) == {400}
