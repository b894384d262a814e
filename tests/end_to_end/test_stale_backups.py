"""`backup create` exits with 1 unless a majority confirms the backup (F926, U8)."""

import shutil

import pytest

from mirelay.operator.monitoring.health import fetch_replica_health
from mirelay.operator.recovery.backup import verify_backup
from mirelay.operator.recovery.replacement import replace_replica
from mirelay.protocol.network import Role
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end.history_conflicts import restore_older_then_newer_backup
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


async def run_backup(config_path, backup_directory, *options):
    """Return the exit code and standard error. The backup must exist in every case."""
    exit_code, _, error_text = await run_mirelay_process(
        "backup", "create", config_path, backup_directory, *options
    )
    assert verify_backup(backup_directory).last_index > 1
    return exit_code, error_text


async def test_backup_of_a_conflicting_history_exits_with_1(start_network, tmp_path):
    network = await start_network(3)
    await restore_older_then_newer_backup(network, tmp_path)
    config_path = network.cluster.layout.get_config_path(Role.REPLICA, 0)
    exit_code, error_text = await run_backup(config_path, tmp_path / "stale")
    assert exit_code == 1 and "another history" in error_text


async def test_backup_of_a_replaced_replica_exits_with_1(start_network, tmp_path):
    network = await start_network(3)
    config_path = network.cluster.layout.get_config_path(Role.REPLICA, 2)
    await replace_replica(network.operator, 2, tmp_path / "new", {})
    network.cluster.kill_node(Role.REPLICA, 2)
    config_path.parent.rename(tmp_path / "old")
    (tmp_path / "new").rename(config_path.parent)
    network.cluster.start_node(Role.REPLICA, 2)
    await wait_until(
        lambda: fetch_replica_health(network.client, [2]), lambda replicas: replicas[0].status
    )
    exit_code, error_text = await run_backup(tmp_path / "old/config.toml", tmp_path / "stale")
    assert exit_code == 1 and "was replaced by generation" in error_text


async def test_backup_of_a_stopped_or_recovering_replica_exits_with_1(start_network, tmp_path):
    network = await start_network(3)
    cluster = network.cluster
    leader_id = await cluster.wait_until_serving()
    config_path = cluster.layout.get_config_path(Role.REPLICA, leader_id)
    await wait_until(
        lambda: fetch_replica_health(network.client, [leader_id]),
        lambda replicas: replicas[0].problem is None,
    )
    assert await run_backup(config_path, tmp_path / "current") == (0, "")

    for replica_id in range(3):
        cluster.kill_node(Role.REPLICA, replica_id)
    exit_code, error_text = await run_backup(config_path, tmp_path / "stopped")
    assert exit_code == 1 and "no majority confirms" in error_text
    assert await run_backup(config_path, tmp_path / "offline", "--offline") == (0, "")

    shutil.rmtree(network.get_data_directory(leader_id).root)
    await run_mirelay_process("backup", "restore", "--keep-keys", tmp_path / "current", config_path)
    cluster.start_node(Role.REPLICA, leader_id)
    await wait_until(
        lambda: fetch_replica_health(network.client, [leader_id]),
        lambda replicas: replicas[0].status,
    )
    exit_code, error_text = await run_backup(config_path, tmp_path / "recovering")
    assert exit_code == 1 and "is recovering" in error_text


async def test_backup_of_a_moved_replica_exits_with_1(start_network, tmp_path):
    network = await start_network(3)
    config_path = network.cluster.layout.get_config_path(Role.REPLICA, 2)

    async def wait_until_applied(index):
        (replica,) = await wait_until(
            lambda: fetch_replica_health(network.client, [2]),
            lambda replicas: not replicas[0].problem and replicas[0].status.applied_index >= index,
        )
        return replica.status.applied_index

    await wait_until_applied(2)
    network.cluster.kill_node(Role.REPLICA, 2)
    shutil.copytree(config_path.parent, tmp_path / "old")
    await run_backup(tmp_path / "old/config.toml", tmp_path / "stale")
    network.cluster.start_node(Role.REPLICA, 2)
    await network.operator.set_paused(True)  # Appends an entry.
    await wait_until_applied(verify_backup(tmp_path / "stale").last_index + 1)
    exit_code, error_text = await run_backup(tmp_path / "old/config.toml", tmp_path / "stale")
    assert exit_code == 1 and "another data directory" in error_text
