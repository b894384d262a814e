"""Copies of refused requests on real replicas (F907)."""

import pytest

from mirelay.client.network_client import NetworkClient
from mirelay.protocol.commands import WithdrawCredits
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.signing import Purpose, SigningKey

pytestmark = pytest.mark.slow


async def test_no_leader_applies_a_copy_of_a_refused_withdrawal(start_network):
    network, key, request = await start_network(3), SigningKey.generate(), WithdrawCredits(15, "a")
    async with NetworkClient(network.invite) as client, NetworkClient(network.invite) as owner:

        async def redeem_voucher():
            token = network.operator.issue_voucher(10)
            await client.submit_request(key, token.create_request(key.public_key))

        await redeem_voucher()
        await owner.get_head(min_index=client.index)
        copy = key.sign(client.network_id, Purpose.REQUEST, request, owner.checkpoint)
        with pytest.raises(RequestError, match="insufficient_funds"):
            await owner.submit_signed(copy)
        await redeem_voucher()
        with pytest.raises(RequestError, match="may be a copy"):
            await client.submit_signed(copy)
        network.cluster.kill_node(Role.REPLICA, await network.cluster.wait_until_serving())
        with pytest.raises(RequestError, match="may be a copy"):
            await client.submit_signed(copy)
        assert (await client.get_account(key.public_key)).balance == 20

        await owner.submit_request(key, request)  # It replaces its outdated checkpoint by itself.
        assert (await owner.get_account(key.public_key)).balance == 5


async def test_no_leader_applies_a_refused_withdrawal_without_a_checkpoint(start_network):
    network, key, request = await start_network(3), SigningKey.generate(), WithdrawCredits(15, "a")
    client = network.client
    copy = key.sign(client.network_id, Purpose.REQUEST, request)
    with pytest.raises(RequestError):
        await client.submit_signed(copy)
    token = network.operator.issue_voucher(20)
    await client.submit_request(key, token.create_request(key.public_key))
    network.cluster.kill_node(Role.REPLICA, await network.cluster.wait_until_serving())
    with pytest.raises(RequestError, match="no checkpoint"):
        await client.submit_signed(copy)
    async with NetworkClient(network.invite) as owner:  # It takes the checkpoint of the refusal.
        await owner.submit_request(key, request)
        assert (await owner.get_account(key.public_key)).balance == 5
