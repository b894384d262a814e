"""A replica whose disk has lost the write that replaced an uncommitted entry."""

import shutil
import sqlite3
from contextlib import closing

import pytest
from msgspec.structs import replace

from mirelay.consensus.log import LogWrite
from mirelay.consensus.log_files import read_log
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import MAX_BATCH_ENTRIES
from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.protocol import commands
from mirelay.protocol.network import Role
from mirelay.replica.disk.state_snapshots import SNAPSHOT_INTERVAL_COUNT
from tests.support.end_to_end.replication import kill_replicas, start_replicas
from tests.support.waiting import wait_until

STALE_INDEX = MAX_BATCH_ENTRIES  # The read of the first batch checks no successor of it.


async def commit_until(network, index):
    while network.client.index < index:
        await network.client.submit_request(network.operator.key, commands.FundPool(1))


async def wait_for_health(network, is_expected):
    async def supervise_replicas():
        for replica_id in range(3):
            if network.cluster.processes[Role.REPLICA, replica_id].poll() is not None:
                start_replicas(network, [replica_id])
        return await fetch_network_health(network.invite)

    return await wait_until(supervise_replicas, is_expected)


async def wait_for_index(network, index):
    def is_current(health):
        statuses = [item.status for item in health.replicas]
        return health.is_healthy and all(item.applied_index >= index for item in statuses)

    await wait_for_health(network, is_current)


def read_entries(path):
    with read_log(path) as (_, entries):
        return list(entries)


def append_uncommitted_entry(path):
    """Return the entry and its row."""
    (last_entry,) = read_entries(path)[STALE_INDEX - 2 :]
    entry = replace(last_entry, index=STALE_INDEX)
    with closing(SqliteLogStore(path)) as store:
        store.write(LogWrite(store.load_hard_state(), (entry,)))
    with closing(sqlite3.connect(path)) as connection:
        rows = connection.execute("SELECT * FROM entries WHERE id = ?", (STALE_INDEX,))
        return entry, rows.fetchone()


@pytest.mark.slow
async def test_emptied_replica_stores_no_entry_of_a_stale_page(start_network, tmp_path):
    network = await start_network(3)
    await network.validator.stop_polling()
    directories = [network.cluster.layout.get_data_directory(Role.REPLICA, i) for i in range(3)]
    log_paths = [network.get_data_directory(replica_id).log_path for replica_id in range(3)]
    await commit_until(network, STALE_INDEX - 1)
    await wait_for_index(network, STALE_INDEX - 1)
    kill_replicas(network, range(3), is_reboot=True)
    copy = shutil.copytree(directories[0], tmp_path / "copy") / log_paths[0].name
    stale_entry, stale_row = append_uncommitted_entry(copy)
    start_replicas(network, range(3))
    await commit_until(network, STALE_INDEX + 2 * SNAPSHOT_INTERVAL_COUNT)
    common_index = network.client.index
    await wait_for_index(network, common_index)
    kill_replicas(network, [1])
    await commit_until(network, common_index + 2)  # So replica 0 wins the cold start.
    kill_replicas(network, [0, 2], is_reboot=True)
    expected_entries = read_entries(log_paths[2])[: network.client.index]

    with closing(sqlite3.connect(log_paths[0])) as connection, connection:
        connection.execute("REPLACE INTO entries VALUES (?, ?, ?)", stale_row)
    shutil.rmtree(directories[2])
    start_replicas(network, range(3))

    def needs_operator(health):
        return health.stop is not None and "--accept-data-loss" in health.stop.remedy

    health = await wait_for_health(network, lambda item: item.is_healthy or needs_operator(item))
    if not health.is_healthy:  # Only the two damaged disks had the last entries.
        kill_replicas(network, range(3))
        start_replicas(network, range(3), ["--accept-data-loss", "--keep-keys"])
        del expected_entries[common_index:]
    await wait_for_index(network, len(expected_entries))
    kill_replicas(network, range(3))
    assert expected_entries[STALE_INDEX - 1] != stale_entry
    for replica_id, path in enumerate(log_paths):
        log = network.cluster.get_log_path(Role.REPLICA, replica_id).read_text()
        assert "InvariantError" not in log
        assert ("is damaged" in log) == (replica_id == 0)
        assert read_entries(path)[: len(expected_entries)] == expected_entries
