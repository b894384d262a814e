"""Base checkpoints survive backups, disk losses and damage without the archive."""

import asyncio
import shutil
from functools import partial

import pytest

from mirelay.client.mirrors import MirrorError
from mirelay.operator.recovery.backup import create_backup, restore_backup, verify_backup
from mirelay.operator.recovery.backup_files import BackupError
from mirelay.protocol.api import RecoveryState
from mirelay.protocol.commands import RevertVersion
from mirelay.protocol.records import Archive
from mirelay.replica.blobs import rebuilder
from mirelay.replica.core import ReplicaCore
from mirelay.replica.disk.data_directory import DataDirectory
from tests.support.end_to_end.archive import network as network
from tests.support.end_to_end.archive import wait_for_files
from tests.support.end_to_end.base_checkpoints import (
    archive_and_lose_versions,
    get_base_path,
    wait_for_state,
)
from tests.support.faults import flip_bit
from tests.support.object_stores import serve_archive
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("network", [1, 3], indirect=True)
async def test_backup_that_ends_with_an_archive_entry_rebuilds_the_head(
    network, tmp_path, monkeypatch
):
    expected = await network.fetch_raw(0, "/v1/versions/5/weights")
    async with serve_archive(tmp_path / "store", monkeypatch) as (url, second_url):
        await network.operator.record_archive(Archive(url, 4, second_url), 0)
    await network.synchronize()
    await network.fetch_raw(0, "/v1/head")
    monkeypatch.setattr(ReplicaCore, "prepare_stop", lambda core, now_ms: None)  # No later entry.
    replica_ids = range(len(network.replicas.configs))
    await asyncio.gather(*map(network.replicas.stop_replica, replica_ids))
    create_backup(network.replicas.configs[0], tmp_path / "backup")
    verify_backup(tmp_path / "backup")
    for replica_id in replica_ids:
        shutil.rmtree(network.get_data_directory(replica_id).root)
    restore_backup(tmp_path / "backup", network.replicas.configs[0])
    for replica_id in replica_ids:
        network.replicas.start_replica(replica_id)
    await network.client.get_head()
    assert (await network.fetch_raw(0, "/v1/versions/5/weights")).body == expected.body
    for replica_id in replica_ids:
        await wait_for_state(network, replica_id, RecoveryState.CURRENT)
        response = await network.send_raw(replica_id, "GET", "/v1/versions/5/weights")
        assert response.body == expected.body


async def test_backup_requires_the_checkpoint_of_a_revert_in_the_last_entry(
    network, tmp_path, monkeypatch
):
    await archive_and_lose_versions(network, tmp_path / "store", monkeypatch)
    await network.client.submit_request(network.operator.key, RevertVersion(2, "Test"))
    with pytest.raises(BackupError, match=network.versions[1].weights_hash):
        create_backup(network.replicas.configs[0], tmp_path / "backup")


async def test_backup_keeps_a_checkpoint_that_it_misreads(network, tmp_path, monkeypatch):
    await archive_and_lose_versions(network, tmp_path / "store", monkeypatch)
    create_backup(network.replicas.configs[0], tmp_path / "backup")
    flip_bit(path := get_base_path(network, DataDirectory(tmp_path / "backup")))
    with pytest.raises(BackupError, match="Checkpoint"):
        verify_backup(tmp_path / "backup")
    flip_bit(path)
    verify_backup(tmp_path / "backup")


@pytest.mark.parametrize("network", [3], indirect=True)
async def test_emptied_replica_recovers_only_with_the_base_checkpoint(
    network, tmp_path, monkeypatch
):
    await archive_and_lose_versions(network, tmp_path / "store", monkeypatch)
    is_requested, is_reachable = asyncio.Event(), False
    fetch_checkpoint = rebuilder.VersionRebuilder.fetch_checkpoint

    async def fetch_if_reachable(*arguments):
        is_requested.set()
        if not is_reachable:
            raise MirrorError("unreachable peer")
        await fetch_checkpoint(*arguments)

    monkeypatch.setattr(rebuilder.VersionRebuilder, "fetch_checkpoint", fetch_if_reachable)
    await network.replicas.replace_disk(2)
    await is_requested.wait()
    status = await wait_until(
        partial(network.client.get_replica_status, 2),
        lambda status: "cannot write a checkpoint" in (status.repair_error or ""),
    )
    assert (status.recovery_state, status.is_serving) == (RecoveryState.RECOVERING, False)
    is_reachable = True
    await wait_for_state(network, 2, RecoveryState.CURRENT)
    assert get_base_path(network, network.get_data_directory(2)).exists()


@pytest.mark.parametrize("network", [3], indirect=True)
async def test_emptied_replica_asks_its_peers_before_a_silent_archive(
    network, tmp_path, monkeypatch
):
    await archive_and_lose_versions(network, tmp_path / "store", monkeypatch)
    append_from_url = rebuilder.mirrors.append_from_url

    async def append_from_peer(session, url, *arguments, **keywords):
        if not url.startswith("https:"):
            await asyncio.Event().wait()
        await append_from_url(session, url, *arguments, **keywords)

    monkeypatch.setattr(rebuilder.mirrors, "append_from_url", append_from_peer)
    await network.replicas.replace_disk(2)
    await wait_for_state(network, 2, RecoveryState.CURRENT)
    assert get_base_path(network, network.get_data_directory(2)).exists()


@pytest.mark.parametrize("network", [3], indirect=True)
async def test_cold_start_serves_the_ledger_if_no_replica_has_the_base(
    network, tmp_path, monkeypatch
):
    await archive_and_lose_versions(network, tmp_path / "store", monkeypatch)
    for replica_id, config in enumerate(network.replicas.configs):
        await network.replicas.stop_replica(replica_id)
        directory = network.get_data_directory(replica_id)
        shutil.rmtree(directory.checkpoint_directory)
        shutil.rmtree(directory.snapshot_directory)
        config.write_counter_file.unlink()
    for replica_id in range(3):
        network.replicas.start_replica(replica_id)
    for replica_id in range(3):
        await wait_for_state(network, replica_id, RecoveryState.REPAIRING)
    assert (await network.client.get_head()).version == 5


@pytest.mark.parametrize("network", [3], indirect=True)
async def test_damaged_base_is_copied_from_a_peer_before_the_next_scan(
    network, tmp_path, monkeypatch
):
    await archive_and_lose_versions(network, tmp_path / "store", monkeypatch)
    directory = network.get_data_directory(0)
    path = get_base_path(network, directory)
    content = path.read_bytes()

    async def is_repaired():
        return path.exists() and path.read_bytes() == content

    for damage_file in (flip_bit, lambda path: shutil.rmtree(path.parent)):
        directory.snapshot_directory.rename(tmp_path / damage_file.__name__)
        damage_file(path)
        assert await wait_until(is_repaired)
        await wait_for_state(network, 0, RecoveryState.CURRENT)


async def test_only_copy_of_the_base_survives_a_misread(network, tmp_path, monkeypatch):
    await archive_and_lose_versions(network, tmp_path / "store", monkeypatch)
    directory = network.get_data_directory(0)
    await network.replicas.stop_replica(0)
    shutil.rmtree(directory.snapshot_directory)
    flip_bit(path := get_base_path(network, directory))
    network.replicas.start_replica(0)
    await network.client.get_head()
    assert (await network.send_raw(0, "GET", "/v1/versions/4/weights")).status == 503
    flip_bit(path)
    await wait_for_state(network, 0, RecoveryState.CURRENT)
    assert (await network.fetch_raw(0, "/v1/versions/4/weights")).body == path.read_bytes()


async def test_backup_uses_the_new_base_if_the_last_entry_deleted_the_old_one(
    network, tmp_path, monkeypatch
):
    expected = await network.fetch_raw(0, "/v1/versions/5/weights")
    async with serve_archive(tmp_path / "store", monkeypatch) as (url, second_url):
        await network.operator.record_archive(Archive(url, 2, second_url), 0)
        await network.operator.record_archive(Archive(url, 4, second_url), 0)
    await wait_for_files(network, 0, range(2, 6), checkpoints=(4,))
    create_backup(network.replicas.configs[0], tmp_path / "backup")
    verify_backup(tmp_path / "backup")
    await network.replicas.replace_disk(0, tmp_path / "backup")
    await wait_for_state(network, 0, RecoveryState.CURRENT)
    assert (await network.fetch_raw(0, "/v1/versions/5/weights")).body == expected.body


async def test_only_copy_of_the_base_is_repaired_from_a_backup(network, tmp_path, monkeypatch):
    """The remedy of docs/recovery.md, without a restart."""
    await archive_and_lose_versions(network, tmp_path / "store", monkeypatch)
    create_backup(network.replicas.configs[0], tmp_path / "backup")
    flip_bit(path := get_base_path(network, network.get_data_directory(0)))
    get_status = partial(network.client.get_replica_status, 0)
    await wait_until(get_status, lambda status: status.repair_error)
    shutil.copy(get_base_path(network, DataDirectory(tmp_path / "backup")), path)
    await wait_until(get_status, lambda status: not status.repair_error)
    assert (await network.fetch_raw(0, "/v1/versions/5/weights")).status == 200
