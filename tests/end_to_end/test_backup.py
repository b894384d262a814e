"""Backups of running replicas, disaster recovery, and the only copy of a single replica."""

import asyncio
import errno
import itertools
import os
import shutil
import sqlite3
from contextlib import closing
from unittest.mock import Mock

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.consensus import log_format
from mirelay.consensus.errors import LogReadError
from mirelay.consensus.log_files import checkpoint_log
from mirelay.consensus.log_format import open_connection, read_state
from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.protocol import events
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.trust import DataLossError
from mirelay.replica.server import run_replica
from mirelay.storage.blobs import get_blob_path
from tests.support.commands import get_error_message, run_mirelay_json
from tests.support.faults import flip_bit
from tests.support.networks import WRITE_COUNTER_FILE, connect_network, list_events
from tests.support.waiting import wait_until


def get_config_path(network, replica_id):
    return network.cluster.layout.get_config_path(Role.REPLICA, replica_id)


async def back_up_leader(network, backup_directory):
    config_path = get_config_path(network, await network.cluster.wait_until_serving())
    return run_mirelay_json("backup", "create", "--offline", config_path, backup_directory)


@pytest.mark.slow
async def test_one_backup_recovers_from_the_loss_of_every_disk(start_network, tmp_path):
    network, backup_directory = await start_network(3), tmp_path / "backup"
    cluster, holder = network.cluster, await network.add_contributor()
    await network.pay_turn(holder)
    first = await back_up_leader(network, backup_directory)
    turn = await network.pay_turn(holder)
    entries = await network.audit_ledger()
    second = await back_up_leader(network, backup_directory)
    assert first["copied_blob_count"] == first["blob_count"]
    assert second["copied_blob_count"] == len(turn.submission.segments)
    assert second["last_index"] == len(entries)

    blob_hash = turn.submission.segments[0].hash
    flip_bit(get_blob_path(DataDirectory(backup_directory).blob_directory, blob_hash))
    assert blob_hash in get_error_message("backup", "verify", backup_directory)
    assert (await back_up_leader(network, backup_directory))["copied_blob_count"] == 1
    await network.pay_turn(holder)  # The backup lacks this version.
    await network.pay_turn(holder)
    await network.operator.fetch_parameters()  # The operator sees the entries that will be lost.
    await asyncio.gather(holder.stop_polling(), network.validator.stop_polling())

    for replica_id in range(3):
        cluster.kill_node(Role.REPLICA, replica_id)
    restore_arguments = (
        "backup",
        "restore",
        "--keep-keys",
        backup_directory,
        get_config_path(network, 0),
    )
    network.get_data_directory(0).log_path.unlink()  # Its write-ahead log remains.
    assert "may be newer than the backup" in get_error_message(*restore_arguments)
    for replica_id in range(3):
        shutil.rmtree(network.get_data_directory(replica_id).root)
    assert run_mirelay_json(*restore_arguments)["last_index"] == len(entries)
    for replica_id in (0, 1):
        cluster.start_node(Role.REPLICA, replica_id)
    health = await wait_until(
        lambda: fetch_network_health(network.invite),
        lambda health: health.replicas[0].status and health.replicas[1].status,
    )
    assert "replica 0 is recovering" in health.stop.cause
    assert "counts only while all replicas run" in health.stop.remedy
    assert health.replicas[1].lag.entry_count == len(entries)
    assert health.replicas[1].lag.blob_bytes == second["blob_bytes"]
    arguments = ("backup", "create", "--offline", get_config_path(network, 1), backup_directory)
    assert "The log is empty" in get_error_message(*arguments)
    cluster.start_node(Role.REPLICA, 2)

    assert (await network.operator.accept_restore()).version == 2
    async with connect_network(cluster, tmp_path) as restored:
        async with NetworkClient(network.invite, min_index=holder.client.index, timeout_s=3) as old:
            with pytest.raises(NetworkUnavailableError):
                await old.get_head()
        restored.directory = tmp_path / "restored"
        restored.directory.mkdir()
        restored_holder = await restored.add_contributor()
        assert (await restored.pay_turn(restored_holder)).version == 3
        new_entries = await restored.audit_ledger()
        hashes = [entry.hash for entry in new_entries]
        assert hashes[: len(entries)] == [entry.hash for entry in entries]
        assert len(list_events(new_entries, events.VersionAccepted)) == 3
        await restored.check_weights(2)


async def require_refusal(config, message):
    for _ in range(2):  # The first refusal must not erase the evidence.
        with pytest.raises(DataLossError, match=message):
            await run_replica(config)


@pytest.mark.parametrize("readable_count", [0, 1])
async def test_single_replica_resumes_after_repeated_read_errors(
    start_network, monkeypatch, readable_count
):
    """F1926: no start moves its log, so the operator has no file to move back."""
    network, read_entries = await start_network(1), log_format.read_entries
    await network.pay_turn(holder := await network.add_contributor())
    await asyncio.gather(holder.stop_polling(), network.validator.stop_polling())
    last_index = (await network.audit_ledger())[-1].index
    network.cluster.kill_node(Role.REPLICA, 0)

    def fail_to_read(*arguments):
        yield from itertools.islice(read_entries(*arguments), readable_count * (arguments[1] == 1))
        raise LogReadError("disk I/O error")

    monkeypatch.setattr(log_format, "read_entries", fail_to_read)
    monkeypatch.setattr(os, "pread", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    config = load_config(get_config_path(network, 0), ReplicaConfig)
    await require_refusal(config, f"start again once it has ended.*after index {readable_count} ")
    monkeypatch.undo()
    network.cluster.start_node(Role.REPLICA, 0)
    await network.cluster.wait_until_serving()
    assert (await network.audit_ledger())[-1].index >= last_index


async def test_single_replica_resumes_after_a_loss_only_on_request(start_network, tmp_path):
    network, backup_directory = await start_network(1), tmp_path / "backup"
    cluster, directory = network.cluster, network.get_data_directory(0)
    config_path = get_config_path(network, 0)
    config_path.write_text(config_path.read_text().replace("write_counter_file", "# "))
    config = load_config(config_path, ReplicaConfig)
    (config_path.parent / WRITE_COUNTER_FILE).unlink()
    cluster.kill_node(Role.REPLICA, 0)
    cluster.start_node(Role.REPLICA, 0)
    checkpoint_log(directory.log_path)
    # An open read transaction keeps the scrubber from emptying the write-ahead log.
    with closing(open_connection(directory.log_path, mode="ro")) as reader:
        reader.execute("BEGIN")
        read_state(reader)
        await network.pay_turn(holder := await network.add_contributor())
        last_index = (await back_up_leader(network, backup_directory))["last_index"]
        # A client that has seen the entry that is lost below would get `history_diverged`.
        await asyncio.gather(holder.stop_polling(), network.validator.stop_polling())
        cluster.kill_node(Role.REPLICA, 0)

    # SQLite takes a damaged frame for a torn write, and drops all later transactions.
    flip_bit(directory.log_path.with_name("log.sqlite-wal"))
    await require_refusal(config, "lacks the last write")
    arguments = ("backup", "create", "--offline", config_path, backup_directory)
    assert "lacks entries of the existing backup" in get_error_message(*arguments)
    shutil.rmtree(directory.root)
    await require_refusal(config, "is empty")

    shutil.rmtree(directory.root)
    run_mirelay_json("backup", "restore", "--keep-keys", backup_directory, config_path)
    with closing(sqlite3.connect(directory.log_path)) as connection, connection:
        connection.execute("UPDATE entries SET data = zeroblob(9) WHERE id = ?", (last_index,))
    await require_refusal(config, f"salvaged.*after index {last_index - 1} may be lost")
    for flags in (["--accept-data-loss", "--keep-keys"], []):
        cluster.start_node(Role.REPLICA, 0, flags)
        await cluster.wait_until_serving()
        cluster.kill_node(Role.REPLICA, 0)
