"""Followers answer a crowd's polls, registrations and tickets with the leader's replies."""

import asyncio
import re
from functools import partial

import msgspec

from mirelay.protocol import api, commands
from mirelay.protocol.entries import decode_entry
from mirelay.protocol.network import Role
from mirelay.protocol.records import Receipt
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.replica.routes.batches import POLL_BATCH_PATH
from tests.replica.raw_http import Endpoint, add_header, format_signed
from tests.support.waiting import wait_until


async def test_follower_batches_only_the_polls_of_waiting_devices(start_network):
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
    assert (await send_poll(keys[2], 2, draw)).outcome == "ok"
    turn = Endpoint(invite.urls[follower_id], invite.ca_pem, TrafficClass.TURN)
    for reply in (
        await send_poll(keys[0], 2, turn),
        await send_poll(keys[0], 2, turn_id=1),
        await send_poll(keys[0], 2, seen_revision="called"),
    ):
        assert (reply.outcome, reply.error.leader_id) == ("not_leader", leader_id)

    await network.client.submit_request(keys[3], commands.JoinQueue())
    reply = msgspec.json.decode((await send_poll(keys[3], 2, draw)).body, type=api.PresenceReply)
    assert (reply.state, bool(reply.priority_token)) == (api.QueueState.CALLED, True)

    # A batch has no signatures, so a validator must not send one.
    url = network.validator.urls[leader_id] + POLL_BATCH_PATH
    async with network.http.post(url, data=b"[]", ssl=network.validator.ssl_context) as response:
        assert (await response.json())["code"] == "unauthorized"

    for replica_id in {0, 1, 2} - {follower_id}:
        network.cluster.kill_node(Role.REPLICA, replica_id)
    assert (await send_poll(keys[0], 3)).outcome == "not_leader"


async def test_follower_commits_registrations_and_tickets_through_the_leader(start_network):
    network = await start_network(3)
    leader_id = await network.cluster.wait_until_serving()
    follower_id = (leader_id + 1) % 3
    keys = [SigningKey.generate() for _ in range(12)]
    tokens = [network.operator.issue_voucher(1000) for _ in range(11)]

    async def send_request(key, request):
        return await network.endpoints[follower_id].exchange(format_signed(network, key, request))

    # A request that the follower's own ledger refuses is redirected.
    assert (await send_request(keys[0], commands.JoinQueue())).outcome == "not_leader"
    *replies, first, second = await asyncio.gather(
        *(
            send_request(key, token.create_request(key.public_key))
            for key, token in zip(keys, [*tokens, tokens[-1]], strict=True)
        )
    )
    assert [first.outcome, second.outcome].count("ok") == 1
    for key, reply in zip(keys, replies, strict=False):
        receipt = msgspec.json.decode(reply.body, type=Receipt)
        assert int(re.search(rb"Mirelay-Index: (\d+)", reply.head)[1]) >= receipt.ledger_index
        get_entries = partial(network.client.get_stored_entries, receipt.ledger_index, 1)
        entry = decode_entry(*await wait_until(get_entries))
        signers = {command.compute_id(): command.signer for command in entry.commands}
        assert signers[receipt.request_id] == key.public_key

    async def join_queue():
        return (await send_request(keys[0], commands.JoinQueue())).outcome == "ok"

    await wait_until(join_queue)
    for replica_id in {0, 1, 2} - {follower_id}:
        network.cluster.kill_node(Role.REPLICA, replica_id)
    reply = await send_request(keys[1], commands.JoinQueue())
    assert reply.outcome == "outcome_unknown" or reply.error.leader_id is None
