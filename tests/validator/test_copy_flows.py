"""Copies after a revert or a restart, with a real replica, validator and contributors."""

import asyncio

import pytest

from mirelay.validator.versions import VersionReader
from tests.contributor.network import BALANCE, run_in_background, run_network
from tests.contributor.scripted import HeldTraining
from tests.support.validator.copy_flows import fetch_delta, submit_delta

pytestmark = pytest.mark.slow


@pytest.fixture
async def network(tmp_path):
    async with run_network(tmp_path, has_validator=False, gate_timeout_ms=120_000) as network:
        yield network


async def test_undone_delta_is_paid_once(network):
    author, copier, other = [await network.create_account(name, 4 * BALANCE) for name in "abc"]
    async with network.run_validator():
        await network.contribute(author, network.create_options(turn_count=32), turn_count=4)
        assert (await network.wait_for_turn(2)).settlement.reward > 0
        await network.operator.revert_version(2, "Test.")
        scaled = await submit_delta(network, copier, 0.5 * await fetch_delta(network, 1, 2))
    async with network.run_validator():
        copier = await network.create_account("d")  # A second refusal would settle a turn later.
        summed = await submit_delta(network, copier, 0.5 * await fetch_delta(network, 1, 4))
        own = await submit_delta(network, author, await fetch_delta(network, 1, 2))
        (honest,) = await network.contribute(other, network.create_options(seed=1))
        honest = await network.wait_for_turn(honest.turn_id)
    assert [turn.settlement.reward for turn in (scaled, summed, own)] == [0, 0, 0]
    assert [turn.refusal.finding.code for turn in (scaled, summed)] == ["copied_delta"] * 2
    assert (own.version, own.settlement.forfeited) == (6, 0)
    assert honest.settlement.reward > 0


async def test_first_gate_after_a_start_waits_for_the_earlier_versions(network, monkeypatch):
    account, training = await network.create_account(balance=4 * BALANCE), HeldTraining()
    get_weights, errors = VersionReader.get_weights, [OSError("The download failed.")] * 3

    async def get_weights_after_errors(reader, version, weights_hash):
        if version == 0 and errors:
            raise errors.pop()
        return await get_weights(reader, version, weights_hash)

    async with network.run_validator() as validator:
        await network.contribute(account, turn_count=2)
        delta = 0.5 * await fetch_delta(network, 0, 1)
        async with run_in_background(submit_delta(network, account, delta, training)) as copy:
            await training.is_started.wait()
            validator.cancel()
            await asyncio.wait([validator])
            training.is_released.set()
            await network.wait_for_turn(3, lambda turn: turn.submission)
            monkeypatch.setattr(VersionReader, "get_weights", get_weights_after_errors)
            async with network.run_validator():
                turn = await copy
    assert turn.version is None
    assert turn.refusal.finding.code == "copied_delta"
