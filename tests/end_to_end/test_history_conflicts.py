"""A newer backup appears after a disaster recovery from an older one."""

import asyncio
import shutil

import aiohttp
import pytest

from mirelay.client.network_client import NetworkClient
from mirelay.consensus.transport import CONSENSUS_PATH
from mirelay.operator.monitoring.health import fetch_replica_health
from mirelay.operator.recovery.replacement import replace_replica
from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.tls_contexts import create_client_context
from tests.support.commands import run_mirelay_json, run_mirelay_process
from tests.support.end_to_end.history_conflicts import restore_older_then_newer_backup
from tests.support.restores import back_up_network, restore_network
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.slow


@pytest.mark.xfail(strict=True, raises=RequestError, reason="F203: the running history wins")
async def test_newer_backup_wins_by_itself(start_network, tmp_path):
    network = await start_network(3)
    receipt = await restore_older_then_newer_backup(network, tmp_path)
    async with NetworkClient(network.invite, timeout_s=TIMEOUT_S) as client:
        assert await client.get_receipt(receipt.request_id) == receipt


@pytest.mark.parametrize("funding_count", [1, 3])  # With 1, the log does not record the commit.
async def test_newer_backup_is_kept_and_named_until_the_operator_selects_it(
    start_network, tmp_path, funding_count
):
    network = await start_network(3)
    cluster = network.cluster
    receipt = await restore_older_then_newer_backup(network, tmp_path, funding_count)
    for command in ("status", "accept-restore"):
        arguments = ("network", command, "--directory", network.operator.directory)
        exit_code, *outputs = await run_mirelay_process(*arguments)
        assert exit_code == 1 and "different histories" in "".join(outputs)

    for replica_id in range(3):
        cluster.kill_node(Role.REPLICA, replica_id)
    for replica_id in (1, 2):
        shutil.rmtree(network.get_data_directory(replica_id).root)
    cluster.start_nodes(Role.REPLICA)
    async with NetworkClient(network.invite, timeout_s=TIMEOUT_S) as client:
        assert await client.get_receipt(receipt.request_id) == receipt


async def test_newer_backup_that_replaced_the_leader_is_named_and_ends_no_replica(
    start_network, tmp_path
):
    network = await start_network(3)
    cluster = network.cluster
    config_paths = [cluster.layout.get_config_path(Role.REPLICA, index) for index in range(3)]
    await back_up_network(network)
    # The next restore is on replica 0, which therefore leads.
    await replace_replica(network.operator, 0, tmp_path / "successor", {})
    cluster.kill_node(Role.REPLICA, 0)
    await network.operator.fund_pool(777)
    run_mirelay_json("backup", "create", "--offline", config_paths[1], tmp_path / "newer")
    cluster.start_node(Role.REPLICA, 0)  # `restore_network` kills every replica.
    await restore_network(network)
    cluster.kill_node(Role.REPLICA, 1)
    shutil.rmtree(network.get_data_directory(1).root)
    run_mirelay_json("backup", "restore", "--keep-keys", tmp_path / "newer", config_paths[1])
    cluster.start_node(Role.REPLICA, 1)
    async with NetworkClient(network.invite, timeout_s=TIMEOUT_S) as client:
        await wait_until(lambda: fetch_replica_health(client, [1]), lambda items: items[0].status)

    arguments = ("network", "accept-restore", "--directory", network.operator.directory)
    exit_code, *outputs = await run_mirelay_process(*arguments)
    assert exit_code == 1 and "different histories" in "".join(outputs)

    config = load_config(config_paths[0], ReplicaConfig)
    context = create_client_context(
        network.invite.ca_pem, config.certificate_file, config.tls_key_file
    )
    url = config.replicas[1].internal_url + CONSENSUS_PATH
    async with aiohttp.ClientSession() as session, session.get(url, ssl=context) as response:
        assert response.status == ErrorCode.REPLICA_RECOVERING.http_status

    # Only the entries of another leader let the replica compare the logs itself.
    async with NetworkClient(network.invite, timeout_s=TIMEOUT_S) as client:
        await wait_until(
            lambda: client.get_replica_status(1), lambda item: item.has_history_conflict
        )


async def test_replica_with_a_longer_second_history_can_be_replaced(start_network, tmp_path):
    network = await start_network(3)
    await restore_older_then_newer_backup(network, tmp_path, funding_count=30)
    (network.operator.directory / "index.json").unlink()  # As in a copy that saw no lost entry.
    member = await replace_replica(network.operator, 0, tmp_path / "successor", {})
    process = network.cluster.processes.pop((Role.REPLICA, 0))
    try:
        assert member.generation > 0
        assert await asyncio.to_thread(process.wait, TIMEOUT_S) == 1
    finally:
        process.kill()
