"""Only a turn that this device can resume lets `contribute` omit its checks of DATA."""

import asyncio
import shutil

import pytest

from mirelay.cli.sessions import Session
from mirelay.contributor.host import NoPendingTurnError
from mirelay.contributor.requirements import Limits
from mirelay.contributor.state import StateDirectory
from tests.contributor.network import run_in_background, write_dataset
from tests.contributor.scripted import HeldTraining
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
