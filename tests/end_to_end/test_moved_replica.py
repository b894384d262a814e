"""A replica returns to its earlier machine, whose write counter still matches the old disk."""

import shutil

import pytest

from mirelay.protocol.api import RecoveryState
from mirelay.protocol.network import Role
from tests.support.end_to_end.repair import wait_for_health
from tests.support.networks import WRITE_COUNTER_FILE


@pytest.mark.slow
@pytest.mark.parametrize("is_counter_copied", [False, True])
async def test_returned_replica_recovers_before_it_votes(
    start_network, tmp_path, is_counter_copied
):
    network = await start_network(3)
    cluster, holder = network.cluster, await network.add_contributor()
    directory = cluster.layout.get_config_path(Role.REPLICA, 0).parent
    counter_path = directory / WRITE_COUNTER_FILE
    cluster.kill_node(Role.REPLICA, 0)
    old_directory = directory.rename(tmp_path / "first-machine")
    shutil.copytree(old_directory, directory)
    if not is_counter_copied:
        counter_path.unlink()
    cluster.start_node(Role.REPLICA, 0)
    await wait_for_health(
        network,
        lambda health: (
            health.is_healthy and not any(item.lag.entry_count for item in health.replicas)
        ),
    )
    cluster.kill_node(Role.REPLICA, 2)
    await network.pay_turn(holder)

    for replica_id in (0, 1):
        cluster.kill_node(Role.REPLICA, replica_id)
    shutil.rmtree(directory)
    old_directory.rename(directory)
    for replica_id in (0, 2):
        cluster.start_node(Role.REPLICA, replica_id)

    def is_decided(health):
        status = health.replicas[0].status
        return status and (status.is_serving or status.recovery_state is RecoveryState.RECOVERING)

    health = await wait_for_health(network, is_decided)
    assert not health.replicas[0].status.is_serving
    assert not counter_path.exists()
    assert "has run with another disk" in cluster.get_log_path(Role.REPLICA, 0).read_text()
    cluster.start_node(Role.REPLICA, 1)
    await wait_for_health(network, lambda health: health.is_healthy)
    assert (await network.client.get_head()).version == 1
    await network.check_weights(0)
