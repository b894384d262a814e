"""Replicas that return without their state lose no entry unless the operator declares it."""

import shutil
import sys

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.consensus.log_files import read_log
from mirelay.consensus.messages import Rejoin
from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.protocol.network import Role
from tests.support.end_to_end.replication import kill_replicas, start_replicas, wait_for_response
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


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
    start_replicas(network, [lagging_id], ["--accept-data-loss", "--keep-keys"])
    await network.cluster.wait_until_serving()
    async with NetworkClient(network.invite) as client:
        assert (await client.get_status()).cold_start_index > 0


# The clock loses 10 s once the file in the first argument exists.
_CLOCK_WRAPPER = """
import os, runpy, sys, time
path, read_clock = sys.argv.pop(1), time.clock_gettime_ns
time.clock_gettime_ns = lambda clock_id: read_clock(clock_id) - os.path.exists(path) * 10**10
runpy.run_module("mirelay", run_name="__main__")
"""


@pytest.mark.parametrize("target", ["running leader", "stopped follower"])
async def test_replica_recovers_after_its_clock_went_back(start_network, tmp_path, target):
    """As in a restored virtual machine, the write counter still matches the disk."""
    network = await start_network(3)
    await network.validator.stop_polling()

    def start_wrapped_replica(index):
        config_path = network.cluster.layout.get_config_path(Role.REPLICA, index)
        arguments = [_CLOCK_WRAPPER, f"{tmp_path}/{index}", "replica", str(config_path)]
        network.cluster.start_command(Role.REPLICA, index, [sys.executable, "-c", *arguments])

    async def list_rejoined_ids():
        with read_log(network.get_data_directory(replica_id).log_path) as (_, entries):
            payloads = [entry.payload for entry in entries if entry.index > receipt.ledger_index]
        rejoins = [item for item in payloads if isinstance(item, Rejoin)]
        return {item.replica_id for item in rejoins if item.boot_nonce}

    for index in range(3):
        kill_replicas(network, [index])
        start_wrapped_replica(index)
    replica_id = await network.cluster.wait_until_serving()
    if target == "stopped follower":
        kill_replicas(network, [replica_id := (replica_id + 1) % 3])
    receipt = await network.operator.fund_pool(7)
    (tmp_path / str(replica_id)).touch()
    if target == "stopped follower":
        start_wrapped_replica(replica_id)
    assert await wait_until(list_rejoined_ids) == {replica_id}
    await network.cluster.wait_until_serving()
    assert await network.client.get_receipt(receipt.request_id) == receipt
