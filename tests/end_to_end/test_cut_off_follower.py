"""A follower loses its peers. Later, the holder's heartbeats reach only that follower."""

import asyncio
import itertools
import json
import time
from contextlib import AsyncExitStack, ExitStack
from types import SimpleNamespace
from unittest.mock import patch

import msgspec
import pytest

from mirelay.protocol.api import (
    CLOCK_HEADER,
    MAX_WAIT_MS,
    MIN_INDEX_HEADER,
    PRIORITY_HEADER,
    REFUND_HEADER,
    Presence,
)
from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.signing import Purpose, SignedMessage, SigningKey
from mirelay.protocol.tls_contexts import create_client_context
from mirelay.simulation.faults.links import Link
from tests.end_to_end.test_replication import kill_replicas, start_replicas, wait_for_response
from tests.support.networks import INITIAL_BALANCE
from tests.support.waiting import wait_until

LEASE_MS = 4000


async def restart_with_links(network, stack):
    """Return the proxy of each ordered pair of replicas."""
    kill_replicas(network, range(3))
    links = {}
    for source, target in itertools.permutations(range(3), 2):
        path = network.cluster.layout.get_config_path(Role.REPLICA, source)
        url = load_config(path, ReplicaConfig).replicas[target].internal_url
        link = links[source, target] = Link(str(source), str(target), url, lambda *_: None)
        await link.start()
        stack.push_async_callback(link.close)
        path.write_text(path.read_text().replace(url, link.url))
    start_replicas(network, range(3))
    return links


async def poll_follower(network, follower_id, contributor, turn, code=ErrorCode.NOT_LEADER):
    """The poll is that of a device which has not learned of its turn."""
    presence = Presence("device", 0, turn.parent_hash, seen_time_ms=turn.assigned_ms)
    poll = contributor.key.sign(network.invite.network_id, Purpose.PRESENCE, presence)
    data = msgspec.json.encode(poll)
    response = await network.send_raw(follower_id, "POST", "/v1/presence", data=data)
    assert response.decode_error().code is code


async def wait_until_closed(client, turn):
    """`wait_for_settlement` would also wait for the replica that is cut off."""
    return await wait_until(lambda: client.get_turn(turn.turn_id), lambda item: item.settlement)


async def lose_turn(network, holder, follower_id=None, code=ErrorCode.NOT_LEADER):
    """Return a turn that has paid a fee. With `follower_id`, its last heartbeat goes there."""
    while True:  # A loaded machine can delay the other device, which excuses the turn.
        turn = await holder.start_turn()
        await holder.stop_polling()
        if follower_id is not None:
            await poll_follower(network, follower_id, holder, turn, code)
        turn = await wait_until_closed(holder.client, turn)
        if turn.settlement.forfeited:
            return turn


@pytest.mark.timeout(300)
@pytest.mark.parametrize("is_one_way", [False, True])
async def test_fee_returns_when_the_follower_has_a_leader_again(start_network, is_one_way):
    network = await start_network(3, lease_ms=LEASE_MS)
    async with AsyncExitStack() as stack:
        links = await restart_with_links(network, stack)
        follower_id = (await network.cluster.wait_until_serving() + 1) % 3
        with ExitStack() as partition:
            for pair, link in links.items():
                if follower_id in (pair[:1] if is_one_way else pair):
                    partition.enter_context(link.block_traffic())
            await wait_until(
                lambda: network.client.get_replica_status(follower_id),
                lambda status: is_one_way or not status.has_recent_leader,
            )
            holder, dropout, bystander = [await network.add_contributor() for _ in range(3)]
            bystander.start_polling()
            lost_turn = await lose_turn(network, dropout)
            await lose_turn(network, dropout)  # So that more than a lease passes.
            await lose_turn(network, dropout)
            await poll_follower(network, follower_id, dropout, lost_turn)
            turn = await lose_turn(network, holder, follower_id)
        await network.wait_for_turn(turn.turn_id, lambda item: not item.settlement.forfeited)
        await network.audit_ledger()
        assert await holder.get_balance() == INITIAL_BALANCE
        assert await network.client.get_turn(lost_turn.turn_id) == lost_turn


async def cut_off_follower(network, links, partition):
    """Block every link of a follower until `partition` closes, and return its id."""
    follower_id = (await network.cluster.wait_until_serving() + 1) % 3
    await network.synchronize()
    await network.fetch_raw(follower_id, "/v1/status")
    for pair, link in links.items():
        if follower_id in pair:
            partition.enter_context(link.block_traffic())
    await wait_until(
        lambda: network.client.get_replica_status(follower_id), lambda item: item.leader_id is None
    )
    return follower_id


async def test_follower_without_a_leader_does_not_wait_for_the_clients_index(start_network):
    network = await start_network(3)
    follower_id = (await network.cluster.wait_until_serving() + 1) % 3
    await network.fetch_raw(follower_id, "/v1/status")

    async def measure_refusal_ms():
        start_time = time.monotonic()
        response = await network.send_raw(follower_id, "GET", "/v1/head", {MIN_INDEX_HEADER: "999"})
        assert response.decode_error().code is ErrorCode.REPLICA_BEHIND
        return 1000 * (time.monotonic() - start_time)

    await wait_until(measure_refusal_ms, lambda duration_ms: duration_ms > MAX_WAIT_MS / 2)
    kill_replicas(network, {0, 1, 2} - {follower_id})
    await wait_until(measure_refusal_ms, lambda duration_ms: duration_ms < MAX_WAIT_MS / 2)
    start_replicas(network, {0, 1, 2} - {follower_id})


async def restart_follower(network, follower_id):
    kill_replicas(network, [follower_id])
    start_replicas(network, [follower_id])
    await wait_for_response(network, follower_id, "/v1/replica")
    await wait_until(
        lambda: network.client.get_replica_status(follower_id),
        lambda status: status.applied_index,
    )


async def require_refund(network, turn):
    await network.wait_for_turn(turn.turn_id, lambda item: not item.settlement.forfeited)
    await network.audit_ledger()


@pytest.mark.timeout(300)
async def test_fee_returns_after_unknown_keys_have_filled_the_record(start_network):
    network = await start_network(3, lease_ms=LEASE_MS)
    async with AsyncExitStack() as stack:
        links = await restart_with_links(network, stack)
        dropout, bystander = [await network.add_contributor() for _ in range(2)]
        bystander.start_polling()
        await lose_turn(network, dropout)
        with ExitStack() as partition:
            follower_id = await cut_off_follower(network, links, partition)
            lost_turn = await lose_turn(network, dropout)
            for _ in range(1024):
                unknown = SimpleNamespace(key=SigningKey.generate())
                await poll_follower(network, follower_id, unknown, lost_turn)
            turn = await lose_turn(network, await network.add_contributor(), follower_id)
        await require_refund(network, turn)
        assert await network.client.get_turn(lost_turn.turn_id) == lost_turn


@pytest.mark.timeout(300)
async def test_fee_returns_after_a_restart_of_the_follower(start_network):
    network = await start_network(3, lease_ms=LEASE_MS)
    async with AsyncExitStack() as stack:
        links = await restart_with_links(network, stack)
        first, second, bystander = [await network.add_contributor() for _ in range(3)]
        bystander.start_polling()
        await lose_turn(network, first)  # So that the follower can estimate ledger time.
        with ExitStack() as partition:
            follower_id = await cut_off_follower(network, links, partition)
            await lose_turn(network, first)  # So that more than a lease passes.
            turns = [await lose_turn(network, first, follower_id)]
            await restart_follower(network, follower_id)
            await lose_turn(network, first)  # So that more than half a lease passes.
            turns.append(
                await lose_turn(network, second, follower_id, ErrorCode.REPLICA_RECOVERING)
            )
        for turn in turns:
            await require_refund(network, turn)


@pytest.mark.timeout(300)
async def test_turn_that_closed_just_before_the_partition_keeps_its_fee(start_network):
    network = await start_network(3, lease_ms=LEASE_MS)
    async with AsyncExitStack() as stack:
        links = await restart_with_links(network, stack)
        holder, dropout, bystander = [await network.add_contributor() for _ in range(3)]
        bystander.start_polling()
        lost_turn = await lose_turn(network, dropout)
        with ExitStack() as partition:
            follower_id = await cut_off_follower(network, links, partition)
            await poll_follower(network, follower_id, dropout, lost_turn)
            turn = await lose_turn(network, holder, follower_id)  # Its refund is requested last.
        await require_refund(network, turn)
        assert await network.client.get_turn(lost_turn.turn_id) == lost_turn


async def add_linked_contributor(network, stack):
    """Return a contributor, and the proxy through which it reaches each replica."""
    links = [Link("client", "replica", url, lambda *_: None) for url in network.invite.urls]
    for link in links:
        await link.start()
        stack.push_async_callback(link.close)
    invite = msgspec.structs.replace(network.invite, urls=tuple(link.url for link in links))
    with patch.object(network, "invite", invite):
        return await network.add_contributor(), links


async def wait_for_signed_refund(client, turn):
    """A scripted holder polls another replica only after `SILENCE_TIMEOUT_S`, which is a lease."""
    refunds = client._transport.signed_refunds
    await wait_until(
        lambda: asyncio.sleep(0, result=max(refunds, default=0)),
        lambda seen_time_ms: seen_time_ms >= turn.assigned_ms,
    )


@pytest.mark.timeout(300)
@pytest.mark.parametrize("has_outage", [False, True])
async def test_client_claims_the_fee_if_the_follower_never_returns(start_network, has_outage):
    network = await start_network(3, lease_ms=LEASE_MS)
    async with AsyncExitStack() as stack:
        links = await restart_with_links(network, stack)
        holder, client_links = await add_linked_contributor(network, stack)
        bystander = await network.add_contributor()
        bystander.start_polling()
        await lose_turn(network, holder)  # So that the follower can estimate ledger time.
        follower_id = await cut_off_follower(network, links, stack)
        if has_outage:  # Ledger time stops for three leases, and the follower does not notice.
            with ExitStack() as outage:
                for link in links.values():
                    outage.enter_context(link.block_traffic())
                await asyncio.sleep(3 * LEASE_MS / 1000)
        await lose_turn(network, holder)  # So that more than a lease passes.
        settlement = None
        while not (settlement and settlement.forfeited):  # As in `lose_turn`.
            turn = await holder.start_turn()
            await bystander.client.get_head(min_index=holder.client.index)
            with ExitStack() as partition:
                for link in client_links[:follower_id] + client_links[follower_id + 1 :]:
                    partition.enter_context(link.block_traffic())
                settlement = (await wait_until_closed(bystander.client, turn)).settlement
                await wait_for_signed_refund(holder.client, turn)
                await holder.stop_polling()
        kill_replicas(network, [follower_id])
        await network.synchronize()
        turn = await holder.client.get_turn_after_refund(turn.turn_id)
        assert (turn.settlement.outcome, turn.settlement.forfeited) == ("abandoned", 0)
        await network.audit_ledger()


async def fetch_refund(network, follower_id, contributor, headers):
    """Return the signed request with which the follower refuses a poll, or None."""
    presence = Presence("device", 0, turn_id=1, seen_time_ms=10**9)
    poll = contributor.key.sign(network.invite.network_id, Purpose.PRESENCE, presence)
    url = network.invite.urls[follower_id] + "/v1/presence"
    data, context = msgspec.json.encode(poll), create_client_context(network.invite.ca_pem)
    async with network.http.post(url, data=data, headers=headers, ssl=context) as response:
        assert (await response.json())["code"] in ("not_leader", "replica_recovering")
        text = response.headers.get(REFUND_HEADER)
    return text and msgspec.json.decode(text, type=SignedMessage)


async def test_refund_for_the_client_needs_its_own_token_and_has_that_time(start_network):
    network = await start_network(3, lease_ms=LEASE_MS)
    holder, other = [await network.add_contributor() for _ in range(2)]
    turn = await holder.start_turn()
    await holder.stop_polling()
    await wait_until_closed(holder.client, turn)
    follower_id = (await network.cluster.wait_until_serving() + 1) % 3
    await network.fetch_raw(follower_id, "/v1/status")
    kill_replicas(network, {0, 1, 2} - {follower_id})
    await wait_until(
        lambda: network.client.get_replica_status(follower_id), lambda item: item.leader_id is None
    )

    headers = {PRIORITY_HEADER: holder.reply.priority_token}
    refund = await wait_until(lambda: fetch_refund(network, follower_id, holder, headers))
    assert await fetch_refund(network, follower_id, holder, {}) is None
    assert await fetch_refund(network, follower_id, other, headers) is None
    payload = json.loads(refund.payload)
    assert payload["account_id"] == holder.account_id
    assert payload["seen_time_ms"] == holder.reply.time_ms
    start_replicas(network, {0, 1, 2} - {follower_id})


@pytest.mark.timeout(300)
@pytest.mark.parametrize("is_restarted", [False, True])
async def test_late_polls_refund_no_earlier_stall(start_network, is_restarted):
    network = await start_network(3, lease_ms=LEASE_MS)
    async with AsyncExitStack() as stack:
        links = await restart_with_links(network, stack)
        staller, holder, bystander = [await network.add_contributor() for _ in range(3)]
        bystander.start_polling()
        await lose_turn(network, holder)
        with ExitStack() as partition:
            follower_id = await cut_off_follower(network, links, partition)
            lost_turn = await lose_turn(network, staller)
            if is_restarted:
                await restart_follower(network, follower_id)
            for _ in range(2):  # So that more than a lease passes.
                await lose_turn(network, holder)
            headers = {PRIORITY_HEADER: staller.reply.priority_token}
            headers[CLOCK_HEADER] = staller.reply.clock_token
            if refund := await fetch_refund(network, follower_id, staller, headers):
                with pytest.raises(RequestError, match="paid no fee for time"):
                    await staller.client.submit_signed(refund)
            assert (refund is None) is is_restarted
            for _ in range(1024):
                await fetch_refund(
                    network, follower_id, SimpleNamespace(key=SigningKey.generate()), {}
                )
            turn = await lose_turn(network, await network.add_contributor())
        await require_refund(network, turn)  # The overflow's last request.
        assert await network.client.get_turn(lost_turn.turn_id) == lost_turn
