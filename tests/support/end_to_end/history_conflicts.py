import shutil

from mirelay.operator.monitoring.health import fetch_replica_health
from mirelay.protocol.network import Role
from tests.support.commands import run_mirelay_json
from tests.support.restores import back_up_network, restore_network
from tests.support.waiting import wait_until


async def restore_older_then_newer_backup(network, tmp_path, funding_count=3):
    """Return the receipt of a request that only the newer backup has."""
    cluster = network.cluster
    await back_up_network(network)
    receipts = [await network.operator.fund_pool(777) for _ in range(funding_count)]
    config_path = cluster.layout.get_config_path(Role.REPLICA, await cluster.wait_until_serving())
    run_mirelay_json("backup", "create", "--offline", config_path, tmp_path / "newer")
    await restore_network(network)
    cluster.kill_node(Role.REPLICA, 0)
    shutil.rmtree(network.get_data_directory(0).root)
    config_path = cluster.layout.get_config_path(Role.REPLICA, 0)
    run_mirelay_json("backup", "restore", "--keep-keys", tmp_path / "newer", config_path)
    cluster.start_node(Role.REPLICA, 0)
    await wait_until(
        lambda: fetch_replica_health(network.client, [0]),
        lambda replicas: replicas[0].status and replicas[0].status.has_history_conflict,
    )
    return receipts[-1]
