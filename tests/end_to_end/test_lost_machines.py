"""Empty replicas with the keys of lost machines never lose an entry without a declaration."""

import shutil

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.operator.health import fetch_network_health
from tests.end_to_end.test_replication import kill_replicas, start_replicas, wait_for_response


async def commit_without_one_follower(network):
    """End with a power loss. Return the receipt, the leader, a current and a lagging follower."""
    await network.validator.stop_polling()
    await network.synchronize()
    leader_id = await network.cluster.wait_until_serving()
    current_id, lagging_id = {0, 1, 2} - {leader_id}
    kill_replicas(network, [lagging_id], is_reboot=True)
    receipt = await network.operator.fund_pool(7)
    kill_replicas(network, [leader_id, current_id], is_reboot=True)
    return receipt, leader_id, current_id, lagging_id


async def require_no_reads(network, replica_ids):
    for replica_id in replica_ids:
        await wait_for_response(network, replica_id, "/v1/replica")
    async with NetworkClient(network.invite, timeout_s=4) as client:
        with pytest.raises(NetworkUnavailableError):
            await client.get_status()


async def test_one_empty_replica_resumes_the_ledger_without_a_loss(start_network):
    network = await start_network(3)
    receipt, lost_id, *surviving_ids = await commit_without_one_follower(network)
    start_replicas(network, surviving_ids)
    await require_no_reads(network, surviving_ids)
    shutil.rmtree(network.get_data_directory(lost_id).root)
    start_replicas(network, [lost_id])
    await network.cluster.wait_until_serving()
    assert await network.client.get_receipt(receipt.request_id) == receipt
    await network.audit_ledger()


async def test_empty_majority_waits_until_the_loss_is_accepted(start_network):
    network = await start_network(3)
    _, *lost_ids, lagging_id = await commit_without_one_follower(network)
    for replica_id in lost_ids:
        shutil.rmtree(network.get_data_directory(replica_id).root)
    start_replicas(network, range(3))
    await require_no_reads(network, range(3))
    assert "--accept-data-loss" in (await fetch_network_health(network.invite)).stop.remedy
    kill_replicas(network, [lagging_id])
    start_replicas(network, [lagging_id], ["--accept-data-loss"])
    await network.cluster.wait_until_serving()
    async with NetworkClient(network.invite) as client:
        assert (await client.get_status()).cold_start_index > 0
