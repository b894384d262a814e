"""A client that reaches only followers. Its URL for the leader leads to a socket of the test."""

import signal
import socket

import pytest
from msgspec.structs import replace

from mirelay.client.transfers import describe_blob
from mirelay.protocol import api, commands
from mirelay.protocol.network import Role
from tests.replica.raw_http import add_header, format_request, format_signed, format_upload
from tests.support.networks import RawResponse
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

LEASE_MS = 5000


@pytest.mark.parametrize("is_silent", [True, False], ids=["packets dropped", "connection refused"])
async def test_holder_keeps_its_lease_and_submits_through_a_follower(start_network, is_silent):
    network = await start_network(3, lease_ms=LEASE_MS)
    leader_id = await network.cluster.wait_until_serving()
    holder = await network.add_contributor()
    (await network.add_contributor()).start_polling()  # The leader hears others.
    turn = await holder.start_turn()
    with socket.socket() as unreachable:
        unreachable.bind(("127.0.0.1", 0))
        if is_silent:
            unreachable.listen()
        holder.client._transport.urls[leader_id] = "https://{}:{}".format(
            *unreachable.getsockname()
        )

        async def get_elapsed_ms():
            return (await network.client.get_status()).time_ms - turn.assigned_ms

        await wait_until(get_elapsed_ms, lambda elapsed_ms: elapsed_ms > 1.2 * LEASE_MS)
        await holder.submit_turn(turn)
        await network.validator.report_gate(turn.turn_id)
    assert (await network.wait_for_turn(turn.turn_id, lambda turn: turn.version)).version == 1


async def test_follower_forwards_only_on_request_and_within_the_limits(start_network):
    network = await start_network(3)
    leader_id = await network.cluster.wait_until_serving()
    follower_id, other_id = {0, 1, 2} - {leader_id}
    holder, non_holder = await network.add_contributor(), await network.add_contributor()
    turn = await holder.start_turn()
    await network.synchronize()

    async def send_request(request, unreachable_id=leader_id):
        request = add_header(request, api.MIN_INDEX_HEADER, network.client.index)
        request = add_header(request, api.UNREACHABLE_HEADER, unreachable_id)
        return await network.endpoints[follower_id].exchange(request)

    request = format_signed(network, non_holder.key, commands.WithdrawCredits(1, ""))
    assert (await network.endpoints[follower_id].exchange(request)).error.leader_id == leader_id
    for unreachable_id in (follower_id, other_id, 99):
        assert (await send_request(request, unreachable_id)).outcome == "not_leader"
    assert (await send_request(request)).outcome == "ok"
    assert (await send_request(request)).outcome == "request_replayed"

    for path in ("/v1/scheduler", f"/v1/queue/{holder.key.public_key}"):
        assert (await send_request(format_request("GET", path))).outcome == "ok"
        assert (await send_request(format_request("GET", path), other_id)).outcome == "not_leader"

    segment = describe_blob(b"data")
    for key, chunk, expected in [
        (non_holder.key, b"data", "unauthorized"),
        (holder.key, b"longer", "request_too_large"),
        (holder.key, b"atad", "hash_mismatch"),
    ]:
        upload = format_upload(network, key, turn.turn_id, segment, chunk)
        assert (await send_request(upload)).outcome == expected
    large_request = commands.WithdrawCredits(1, "\0" * 1000)
    for nonce in range(12):
        request = format_signed(network, non_holder.key, replace(large_request, nonce=str(nonce)))
        reply = await send_request(request)
    assert reply.outcome == "rate_limited"

    # The internal port, which receives forwarded requests, never forwards again.
    async with network.http.post(
        network.validator.urls[follower_id] + "/v1/requests",
        data=request.partition(b"\r\n\r\n")[2],
        headers={api.UNREACHABLE_HEADER: str(leader_id)},
        ssl=network.validator.ssl_context,
    ) as response:
        error = RawResponse(response.status, await response.read()).decode_error()
    assert error.code.value == "not_leader"

    leader = network.cluster.processes[Role.REPLICA, leader_id]
    leader.send_signal(signal.SIGSTOP)
    reply = await send_request(request)
    leader.send_signal(signal.SIGCONT)
    assert reply.outcome in ("outcome_unknown", "not_leader")
