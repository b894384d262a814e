"""A follower loses its peers. Later, a member's heartbeats reach only that follower."""

import asyncio
import itertools
import time
from contextlib import AsyncExitStack, ExitStack
from unittest.mock import patch

import msgspec
import pytest

from mirelay.protocol.api import (
    MAX_WAIT_MS,
    MIN_INDEX_HEADER,
)
from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.simulation.faults.links import Link
from tests.support.end_to_end.replication import kill_replicas, start_replicas, wait_for_response
from tests.support.networks import INITIAL_BALANCE
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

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


async def wait_until_closed(client, turn):
    """`wait_for_settlement` would also wait for the replica that is cut off."""
    return await wait_until(lambda: client.get_turn(turn.turn_id), lambda item: item.settlement)


async def cut_off_follower(network, links, partition, is_one_way):
    """Block the links of a follower until `partition` closes, and return its id."""
    follower_id = (await network.cluster.wait_until_serving() + 1) % 3
    await network.synchronize()
    await network.fetch_raw(follower_id, "/v1/status")
    for pair, link in links.items():
        if follower_id in (pair[:1] if is_one_way else pair):
            partition.enter_context(link.block_traffic())
    await wait_until(
        lambda: network.client.get_replica_status(follower_id),
        lambda item: is_one_way or item.leader_id is None,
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


async def add_linked_contributor(network, stack):
    """Return a contributor, and the proxy through which it reaches each replica."""
    links = [Link("client", "replica", url, lambda *_: None) for url in network.invite.urls]
    for link in links:
        await link.start()
        stack.push_async_callback(link.close)
    invite = msgspec.structs.replace(network.invite, urls=tuple(link.url for link in links))
    with patch.object(network, "invite", invite):
        return await network.add_contributor(), links


@pytest.mark.timeout(300)
@pytest.mark.parametrize("fault", ["partition", "one_way", "restart", "outage", "permanent_loss"])
async def test_member_who_reaches_only_a_cut_off_follower_loses_nothing(start_network, fault):
    network = await start_network(3, lease_ms=LEASE_MS)
    async with AsyncExitStack() as stack:
        links = await restart_with_links(network, stack)
        member, client_links = await add_linked_contributor(network, stack)
        non_holder = await network.add_contributor()
        non_holder.start_polling()
        with ExitStack() as partition:
            follower_id = await cut_off_follower(network, links, partition, fault == "one_way")
            if fault == "restart":
                await restart_follower(network, follower_id)
            if fault == "outage":  # Ledger time stops, and the follower does not notice.
                with ExitStack() as outage:
                    for link in links.values():
                        outage.enter_context(link.block_traffic())
                    await asyncio.sleep(3 * LEASE_MS / 1000)
            turn = await member.start_turn()
            await non_holder.client.get_head(min_index=member.client.index)
            for link in client_links[:follower_id] + client_links[follower_id + 1 :]:
                partition.enter_context(link.block_traffic())
            settlement = (await wait_until_closed(non_holder.client, turn)).settlement
            if fault == "permanent_loss":
                kill_replicas(network, [follower_id])
        assert (settlement.outcome, settlement.refunded) == ("abandoned", turn.deposit)
        reward = (await network.pay_turn(member)).settlement.reward
        await network.audit_ledger()
        assert await member.get_balance() == INITIAL_BALANCE + reward > INITIAL_BALANCE
        await member.stop_polling()
