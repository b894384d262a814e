"""A called device follows a segment while it arrives, and can read it only as the successor."""

import asyncio

from mirelay.protocol.cipher import apply_keystream

from mirelay.client.transfers import describe_blob
from mirelay.protocol import commands
from mirelay.protocol.api import QueueState
from tests.replica.raw_http import format_upload
from tests.support.waiting import wait_until


async def wait_for_reply(follower, is_expected):
    return await wait_until(lambda: asyncio.sleep(0, follower.reply), is_expected)


async def test_follower_receives_ciphertext_of_this_turn_only(start_network):
    network = await start_network()
    (endpoint,), holder = network.endpoints, await network.add_contributor()
    turn = await holder.start_turn()
    follower = await network.add_contributor()
    next_turn = asyncio.create_task(follower.start_turn())
    (data,), weights_hash = await holder.encode_delta(turn)
    segment, split_index = describe_blob(data), 201

    async def upload(key, turn_id, start, stop):
        request = format_upload(
            network, key, turn_id, segment, data[start:stop], start, weights_hash=weights_hash
        )
        assert (await endpoint.exchange(request)).outcome == "ok"

    async def download(stream, offset):
        path = f"/v1/streams/{stream.stream_id}/{segment.hash}?offset={offset}"
        return await network.send_raw(0, "GET", path)

    await upload(holder.key, turn.turn_id, 0, split_index)
    (stream,) = (await wait_for_reply(follower, lambda reply: reply and reply.streams)).streams
    assert stream.key is None
    first_part = (await download(stream, 0)).body
    assert len(first_part) == split_index
    assert data[:8] not in first_part
    await upload(holder.key, turn.turn_id, split_index, len(data))
    second_part = (await download(stream, split_index)).body
    await holder.send_request(commands.SubmitTurn(turn.turn_id, (segment,), weights_hash))
    reply = await wait_for_reply(follower, lambda reply: reply.state is QueueState.PROVISIONAL)
    key = reply.streams[0].key
    assert apply_keystream(key, segment.hash, 0, first_part + second_part) == data
    assert apply_keystream(key, segment.hash, split_index, second_part) == data[split_index:]

    # The ledger keeps a rejected segment. A later holder must not be able to pass it on.
    await network.validator.report_gate(turn.turn_id, commands.GateDecision.REJECT)
    await upload(follower.key, (await next_turn).turn_id, 0, 0)
    assert (await download(stream, 0)).decode_error().code == "not_found"
    last_turn = asyncio.create_task(holder.start_turn())
    reply = await wait_for_reply(holder, lambda reply: reply.streams)
    assert "is not of turn 2" in (await download(reply.streams[0], 0)).decode_error().message
    last_turn.cancel()


async def test_turn_that_declares_a_foreign_hash_cannot_block_or_damage_its_upload(start_network):
    """Followers learn the hashes in flight, and a new leader may hear them from anyone first."""
    network = await start_network(standby_policy="always")
    (endpoint,), honest = network.endpoints, await network.add_contributor()
    turn = await honest.start_turn()
    cheater = await network.add_contributor()
    cheater_turn = await cheater.start_turn()
    (data,), weights_hash = await honest.encode_delta(turn)
    segment = describe_blob(data)

    async def upload(key, turn_id, chunk, offset):
        request = format_upload(network, key, turn_id, segment, chunk, offset)
        return (await endpoint.exchange(request)).outcome

    await upload(cheater.key, cheater_turn.turn_id, bytes(100), 0)
    assert await upload(honest.key, turn.turn_id, data[:100], 0) == "ok"
    await upload(cheater.key, cheater_turn.turn_id, bytes(100), 100)
    assert await upload(honest.key, turn.turn_id, data[100:], 100) == "ok"
    await honest.send_request(commands.SubmitTurn(turn.turn_id, (segment,), weights_hash))
