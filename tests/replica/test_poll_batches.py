"""Followers answer the polls of waiting clients with the leader's replies."""

import asyncio

import msgspec

from mirelay.protocol import api
from mirelay.protocol.network import Role
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.replica.routes.poll_batches import POLLS_PATH
from tests.replica.raw_http import Endpoint, add_header, format_signed


async def test_follower_batches_only_the_polls_of_the_default_class(start_network):
    network = await start_network(3)
    leader_id = await network.cluster.wait_until_serving()
    follower_id, invite = (leader_id + 1) % 3, network.invite
    follower = network.endpoints[follower_id]
    keys = [(await network.add_contributor()).key for _ in range(4)]
    await network.synchronize()

    async def send_poll(key, sequence, endpoint=follower, **fields):
        request = format_signed(network, key, api.Presence("device", sequence, **fields))
        return await endpoint.exchange(
            add_header(request, api.MIN_INDEX_HEADER, network.client.index)
        )

    # Each poll of a batch gets its own result, from the presence table of the leader.
    assert (await send_poll(keys[1], 1, network.endpoints[leader_id])).outcome == "ok"
    polled_keys = [keys[0], keys[1], keys[2], SigningKey(b"u" * 32), keys[3]]
    replies = await asyncio.gather(*(send_poll(key, 1) for key in polled_keys))
    expected = ["ok", "stale_sequence", "ok", "unknown_account", "ok"]
    assert [reply.outcome for reply in replies] == expected
    assert msgspec.json.decode(replies[0].body, type=api.PresenceReply).head_version == 0

    draw = Endpoint(invite.urls[follower_id], invite.ca_pem, TrafficClass.DRAW)
    for reply in (
        await send_poll(keys[0], 2, draw),
        await send_poll(keys[0], 2, turn_id=1),
        await send_poll(keys[0], 2, seen_revision="called"),
    ):
        assert (reply.outcome, reply.error.leader_id) == ("not_leader", leader_id)

    # A batch has no signatures, so a validator must not send one.
    url = network.validator.urls[leader_id] + POLLS_PATH
    async with network.http.post(url, data=b"[]", ssl=network.validator.ssl_context) as response:
        assert (await response.json())["code"] == "unauthorized"

    for replica_id in {0, 1, 2} - {follower_id}:
        network.cluster.kill_node(Role.REPLICA, replica_id)
    assert (await send_poll(keys[0], 3)).outcome == "not_leader"
