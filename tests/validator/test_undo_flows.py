"""Undos and steering reports, with real replicas, validators and contributors."""

import asyncio
import functools
import math
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.contributor.network import BALANCE, TIMEOUT_S, run_network
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


async def test_undo_and_steering_outlast_the_validator_and_the_replica(tmp_path, monkeypatch):
    # The first turns of a new model depend on each other, so their inverse can fail its check.
    monkeypatch.setattr("mirelay.validation.undo._MIN_LOSS_SHARE", float("inf"))
    async with run_network(tmp_path, has_validator=False, lease_ms=100_000) as network:
        client, options = network.client, network.create_options(turn_count=12)
        account = await network.create_account(balance=4 * BALANCE)
        async with network.run_validator():
            while (await client.get_head()).version < 4:
                await network.contribute(account, options)
            steering = await wait_until(client.get_steering, lambda item: item.version)
            assert steering.version == 4 and steering.metric and steering.limits_json
        await network.operator.undo_version(3, "A late report of a backdoor.")
        await network.stop_replica(0)
        await network.start_replica(0)
        async with network.run_validator():
            turn = max(await network.contribute(account, options), key=lambda item: item.turn_id)
        (inverse,) = await client.get_versions(5, 1)
        assert (inverse.inverted_version, turn.parent_hash) == (3, inverse.weights_hash)
        assert turn.submission is not None and turn.steering_revision == 1


async def test_validator_leaves_a_cancelled_undo(tmp_path, monkeypatch, caplog):
    """F2170: the job waits for an archive that does not answer."""
    has_started, has_ended = asyncio.Event(), asyncio.Event()

    async def wait_for_archive(*_):
        has_started.set()
        try:
            await asyncio.Event().wait()
        finally:
            has_ended.set()

    monkeypatch.setattr("mirelay.validator.undo.UndoRunner.run_job", wait_for_archive)
    async with run_network(tmp_path, lease_ms=100_000) as network:
        account = await network.create_account(balance=4 * BALANCE)
        while (await network.client.get_head()).version < 2:
            await network.contribute(account, network.create_options(turn_count=12))
        await network.operator.undo_version(1, "A mistake.")
        await asyncio.wait_for(has_started.wait(), TIMEOUT_S)
        await wait_until(AsyncMock(), lambda _: "made no progress" in caplog.text)
        await network.operator.cancel_undo(1)
        await asyncio.wait_for(has_ended.wait(), TIMEOUT_S)


async def test_honest_turn_is_paid_after_a_revert_to_before_the_steering_record(tmp_path):
    async with run_network(tmp_path, lease_ms=100_000) as network:
        client, options = network.client, network.create_options(turn_count=24)
        account = await network.create_account(balance=4 * BALANCE)
        while (await client.get_head()).version < 8:
            await network.contribute(account, options)
        await wait_until(client.get_steering, lambda item: item.version == 8)
        await network.operator.revert_version(1, "Start again.")
        assert await client.get_steering(3) == await client.get_steering(0)
        rewards = []
        for _ in range(2):
            turn_id = max(item.turn_id for item in await network.contribute(account, options))
            turn = await network.wait_for_turn(turn_id)
            assert turn.steering_revision >= 3 and turn.settlement.forfeited == 0
            rewards.append(turn.settlement.reward)
        assert max(rewards) > 0


async def test_chain_whose_rate_fails_every_turn_resumes_without_the_operator(tmp_path):
    """A real turn at a raised rate diverges, but can stay finite and pass at a small scale."""

    def adapt_specification(specification):
        return replace(specification, recipe={"optimizer": "whitened-muon", "learning_rate": 2.0})

    def create_weights(trainer):
        weights = trainer.get_trained_weights().copy()
        if trainer.recipe.learning_rate > 2:
            weights.parameters[:] = math.nan
        return weights

    def is_lower(previous, current):
        return current.rate_factor < previous.rate_factor

    options = {"adapt_specification": adapt_specification, "lease_ms": 100_000}
    async with run_network(tmp_path, **options) as network:
        client, record = network.client, await network.client.get_recipe(0)
        steering = replace(await client.get_steering(0), rate_factor_micros=8_000_000)
        await network.operator.change_recipe(1, record, "As after three reports.", steering)
        rate_factors = []
        while not (await client.get_head()).version:
            if (turn_count := len(rate_factors)) and turn_count % 3 == 0:
                steering = await wait_until(
                    client.get_steering, functools.partial(is_lower, steering)
                )
            assert turn_count < 12
            rate_factors.append(steering.rate_factor)
            account = await network.create_account(f"account-{turn_count}")
            turn_options = network.create_options(seed=turn_count, create_weights=create_weights)
            await network.contribute(account, turn_options)
        assert rate_factors[:10] == [8, 8, 8, 4, 4, 4, 2, 2, 2, 1]
        assert (await client.get_status()).steering_revision == 4
