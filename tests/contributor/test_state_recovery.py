"""Copies of a state directory, damaged files in it, and a deposit that changes under a ticket."""

import asyncio
import shutil

import pytest

from mirelay.contributor.account import fetch_statement, join_network
from mirelay.contributor.restores import accept_restore
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.errors import RequestError
from tests.contributor.network import BALANCE, run_network
from tests.contributor.scripted import ScriptedContributor


async def test_copy_of_a_directory_is_another_device(network, tmp_path):
    def read_device_id(path):
        with StateDirectory(path).lock_device() as device:
            device.allocate_sequence()
            return device.device_id

    state = await network.create_account()
    device_id = read_device_id(state.path)
    await asyncio.sleep(0.05)  # File times advance with the kernel's tick.
    assert read_device_id(shutil.copytree(state.path, tmp_path / "copy")) != device_id
    (state.path / "lock").chmod(0o600)  # As the entry point of a container may do.
    (state.path / "lock").chmod(0o600)
    assert read_device_id(state.path) == device_id


@pytest.mark.parametrize(("name", "remedy"), [("invite", "join"), ("index", "accept-restore")])
async def test_named_remedy_replaces_a_damaged_file(network, name, remedy):
    state = await network.create_account()
    (state.path / f"{name}.json").write_bytes(b"")
    with pytest.raises(ValueError, match=f"`mirelay.* {remedy}"):
        await fetch_statement(state)
    await (
        join_network(state, network.operator.invite, None)
        if name == "invite"
        else accept_restore(state)
    )
    assert (await fetch_statement(state)).balance == BALANCE


async def test_own_limit_applies_to_a_ticket_that_has_a_higher_one(tmp_path):
    class OverruledContributor(ScriptedContributor):
        async def _request_ticket(self):
            await network.operator.change_parameters({"deposit": "800"}, "A higher deposit")
            await self.client.submit_request(self.key, JoinQueue(800))
            return True

    async with run_network(tmp_path, window_ms=60_000) as network:
        state = await network.create_account()
        with pytest.raises(RequestError, match="deposit_not_agreed"):
            await network.contribute(state, None, OverruledContributor, max_deposit=400)
        assert (await network.get_account(state)).turn_ids == ()


@pytest.mark.slow
async def test_contributor_waits_for_locked_credits_after_a_higher_deposit(tmp_path):
    class CountingContributor(ScriptedContributor):
        refusal_count = 0

        async def send_poll(self):
            if self.refusal_count == 2:
                raise InterruptedError
            self.refusal_count += 1
            return await super().send_poll()

    async with run_network(tmp_path, window_ms=3_600_000) as network:
        state = await network.create_account()
        await network.contribute(state)
        await network.client.submit_request(state.load_key(), JoinQueue(800))
        await network.operator.change_parameters({"deposit": "800"}, "A higher deposit")
        with pytest.raises(InterruptedError):
            await network.contribute(state, None, CountingContributor)
