"""A replica whose disk has lost the write that replaced an uncommitted entry."""

import shutil
import sqlite3
from contextlib import closing

from msgspec.structs import replace

from mirelay.consensus.log import LogWrite
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import MAX_BATCH_ENTRIES, MAX_PAYLOAD_BYTES
from mirelay.operator.health import fetch_network_health
from mirelay.protocol import commands
from mirelay.protocol.network import Role
from mirelay.replica.disk.state_snapshots import SNAPSHOT_INTERVAL_COUNT
from tests.end_to_end.test_replication import kill_replicas, start_replicas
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


async def stop_current_replicas(network):
    def is_current(health):
        statuses = [item.status for item in health.replicas]
        return all(item and item.applied_index >= network.client.index for item in statuses)

    await wait_for_health(network, is_current)
    kill_replicas(network, range(3), is_reboot=True)


def append_uncommitted_entry(path):
    """Return the entry and its row."""
    with closing(SqliteLogStore(path)) as store:
        entry = replace(get_entry(store, STALE_INDEX - 1), index=STALE_INDEX)
        store.write(LogWrite(store.load_hard_state(), (entry,)))
    with closing(sqlite3.connect(path)) as connection:
        rows = connection.execute("SELECT * FROM entries WHERE id = ?", (STALE_INDEX,))
        return entry, rows.fetchone()


def get_entry(store, index):
    return store.get_entries(index, index + 1, MAX_PAYLOAD_BYTES)[0]


async def test_emptied_replica_stores_no_entry_of_a_stale_page(start_network, tmp_path):
    network = await start_network(3)
    await network.validator.stop_polling()
    directories = [network.cluster.layout.get_data_directory(Role.REPLICA, i) for i in range(3)]
    log_paths = [network.get_data_directory(replica_id).log_path for replica_id in range(3)]
    await commit_until(network, STALE_INDEX - 1)
    await stop_current_replicas(network)
    assert network.client.index == STALE_INDEX - 1
    copy = shutil.copytree(directories[0], tmp_path / "copy") / log_paths[0].name
    stale_entry, stale_row = append_uncommitted_entry(copy)
    start_replicas(network, range(3))
    await commit_until(network, STALE_INDEX + 2 * SNAPSHOT_INTERVAL_COUNT)
    await wait_for_health(network, lambda health: health.is_healthy)
    kill_replicas(network, [1])
    await commit_until(network, network.client.index + 2)  # So replica 0 wins the cold start.
    kill_replicas(network, [0, 2], is_reboot=True)

    with closing(sqlite3.connect(log_paths[0])) as connection, connection:
        connection.execute("REPLACE INTO entries VALUES (?, ?, ?)", stale_row)
    shutil.rmtree(directories[2])
    start_replicas(network, range(3))

    def needs_operator(health):
        return health.stop is not None and "--accept-data-loss" in health.stop.remedy

    health = await wait_for_health(network, lambda item: item.is_healthy or needs_operator(item))
    if not health.is_healthy:  # Two of three disks have lost entries.
        kill_replicas(network, range(3))
        start_replicas(network, range(3), ["--accept-data-loss"])
    await stop_current_replicas(network)
    for replica_id, path in enumerate(log_paths):
        log = network.cluster.get_log_path(Role.REPLICA, replica_id).read_text()
        assert "InvariantError" not in log
        assert ("is damaged" in log) == (replica_id == 0)
        with closing(SqliteLogStore(path)) as store:
            assert get_entry(store, STALE_INDEX) != stale_entry
