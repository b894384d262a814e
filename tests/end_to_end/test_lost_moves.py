"""A replica is replaced while the restored ledger lacks another replica's move."""

import asyncio

import aiohttp
import pytest

from mirelay.consensus.transport import _URL_HEADER, CONSENSUS_PATH
from mirelay.operator.monitoring.diagnosis import list_findings
from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.operator.recovery.replacement import replace_replica
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.tls_contexts import create_client_context
from mirelay.simulation.cluster.local import reserve_replicas
from tests.support.end_to_end.revocation import (
    forget_successors,
    load_replica_config,
    replace_running_replica,
)
from tests.support.restores import back_up_network, restore_network
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.slow


async def test_successor_knows_the_running_peer_and_a_second_recovery_elects(start_network):
    network = await start_network(3)
    await back_up_network(network)
    with reserve_replicas(2) as (first_address, second_address):
        moved = await replace_running_replica(network, 0, "lost", first_address)
        await restore_network(network)
        forget_successors(network)
        await network.operator.accept_restore()
        await replace_running_replica(network, 2, "second", second_address)
        peer = load_replica_config(network, 2).replicas[0]
        assert (peer.internal_url, peer.generation) == (moved.internal_url, moved.generation)
        await restore_network(network)


async def test_repeated_replacement_keeps_the_running_address(start_network):
    network = await start_network(3)
    await back_up_network(network)
    with reserve_replicas(1) as (address,):
        moved = await replace_running_replica(network, 0, "lost", address)
        await restore_network(network)
        forget_successors(network)
        await network.operator.accept_restore()
        member = await replace_replica(network.operator, 0, network.directory / "repeated", {})
        network.cluster.kill_node(Role.REPLICA, 0)  # It would exit with an error.
    assert (member.url, member.internal_url) == (moved.url, moved.internal_url)


async def test_status_names_the_lost_successor_that_has_ended_a_member(start_network, tmp_path):
    network = await start_network(3)
    await back_up_network(network)
    await replace_replica(network.operator, 2, tmp_path / "successor", {})
    await restore_network(network)
    config = load_config(tmp_path / "successor/config.toml", ReplicaConfig)
    context = create_client_context(
        network.invite.ca_pem, config.certificate_file, config.tls_key_file
    )
    async with aiohttp.ClientSession(
        headers={_URL_HEADER: config.replicas[2].internal_url}
    ) as session:
        for peer in config.replicas[:2]:
            socket = await session.ws_connect(peer.internal_url + CONSENSUS_PATH, ssl=context)
            await socket.close()
    process = network.cluster.processes.pop((Role.REPLICA, 2))
    assert await asyncio.to_thread(process.wait, TIMEOUT_S) == 1
    health = await wait_until(
        lambda: fetch_network_health(network.invite),
        lambda item: item.scheduler and item.replicas[1].status.leader_id is not None,
    )
    assert "replacement_lost" in [finding.code for finding in list_findings(health, 0)]
