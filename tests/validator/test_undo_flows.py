"""Undos and steering reports, with real replicas, validators and contributors."""

from tests.contributor.network import BALANCE, run_network
from tests.support.waiting import wait_until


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


async def test_honest_turn_is_paid_after_a_revert_to_before_the_steering_record(tmp_path):
    async with run_network(tmp_path, lease_ms=100_000) as network:
        client, options = network.client, network.create_options(turn_count=24)
        account = await network.create_account(balance=4 * BALANCE)
        while (await client.get_head()).version < 8:
            await network.contribute(account, options)
        await wait_until(client.get_steering, lambda item: item.version == 8)
        await network.operator.revert_version(1, "Start again.")
        rewards = []
        for _ in range(2):
            turn_id = max(item.turn_id for item in await network.contribute(account, options))
            turn = await network.wait_for_turn(turn_id)
            assert (turn.steering_revision, turn.settlement.forfeited) == (2, 0)
            rewards.append(turn.settlement.reward)
        assert max(rewards) > 0
