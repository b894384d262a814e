"""Deletion, mirrors and archives. The replicas run in this process, with shorter intervals."""

import asyncio
import errno
import os
import shutil
from functools import partial
from unittest.mock import patch

import pytest

from mirelay.client import synchronizer
from mirelay.client.exports import export_model
from mirelay.client.mirrors import get_blob_key
from mirelay.client.transfers import describe_blob
from mirelay.operator.recovery import backup_log
from mirelay.operator.recovery.backup import create_backup, verify_backup
from mirelay.operator.stores import archiving
from mirelay.operator.stores.archiving import archive_versions
from mirelay.operator.stores.object_store import ObjectStore
from mirelay.protocol.api import RecoveryState
from mirelay.protocol.tokens import encode_invite
from mirelay.replica.blobs import checkpoint_manager, replay
from mirelay.replica.core import ReplicaCore
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.storage.blobs import get_blob_path
from mirelay.validation.recent_copies import COPY_VERSION_COUNT
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end.archive import network as network
from tests.support.end_to_end.archive import wait_for_files
from tests.support.object_stores import list_copies, serve_archive, serve_bucket, serve_directory
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


async def test_rebuild_starts_at_the_nearest_checkpoint_and_repairs_it(network, monkeypatch):
    await wait_for_files(network, 0, range(6), checkpoints=(2, 4))
    turn_ids, apply_segments = [], replay.apply_segments

    def record_turn(*arguments, turn_id, **keywords):
        turn_ids.append(turn_id)
        apply_segments(*arguments, turn_id=turn_id, **keywords)

    monkeypatch.setattr(replay, "apply_segments", record_turn)
    await network.fetch_raw(0, "/v1/versions/5/weights")
    directory = network.get_data_directory(0).checkpoint_directory
    path = directory / f"{network.versions[4].weights_hash}.safetensors"
    content = path.read_bytes()
    path.write_bytes(content[:-4] + b"\x01" * 4)
    assert (await network.fetch_raw(0, "/v1/versions/4/weights")).body == content
    assert turn_ids == [network.versions[number].turn_id for number in (5, 3, 4)]
    assert path.read_bytes() == content


@pytest.mark.parametrize("serve_store", [serve_directory, serve_bucket])
async def test_one_store_is_mirror_and_archive(network, tmp_path, monkeypatch, serve_store):
    async with serve_archive(tmp_path / "store", monkeypatch, serve_store) as stores:
        (url, store), output = next(iter(stores.items())), tmp_path / "model.safetensors"
        for arguments in (
            ("publish", store.location, "--invite", encode_invite(network.invite)),
            ("set", f"{url}/", "--directory", network.cluster.layout.directory),
        ):
            code, _, error = await run_mirelay_process("mirror", *arguments)
            assert code == 0, error
        async with network.create_client() as newcomer:
            newcomer.get_byte_range = None  # Every byte must come from the mirror.
            export = await export_model(newcomer, output, 5)
        assert export.weights_hash == network.versions[5].weights_hash

        [blob] = network.versions[3].segments
        await store.upload_object(get_blob_key(blob.hash), bytes(blob.size_bytes))
        summary = await archive_versions(network.operator, stores, keep_count=1)
        assert (summary.version_count, summary.uploaded_count) == (4, 3 + 6)
        assert not await store.contains(get_blob_key(network.rejected_blob.hash))
        await wait_for_files(network, 0, (4, 5), checkpoints=(4,))

        backup_directory = tmp_path / "backup"
        create_backup(network.replicas.configs[0], backup_directory)
        verify_backup(backup_directory)
        await network.replicas.replace_disk(0, backup_directory)
        await network.check_weights(0)
        assert describe_blob((await network.fetch_raw(0, f"/v1/blobs/{blob.hash}")).body) == blob
        export = await export_model(network.client, output, 3)
        assert export.weights_hash == network.versions[3].weights_hash


@pytest.mark.parametrize("index", [0, 1])
async def test_unverified_archive_is_never_recorded(network, tmp_path, monkeypatch, index):
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        url, store = list(stores.items())[index]
        other_stores = stores | {url: ObjectStore(str(tmp_path / "other"))}
        with pytest.raises(ValueError, match="does not serve"):
            await archive_versions(network.operator, other_stores, 1)
        upload_object = store.upload_object
        store.upload_object = lambda key, source: upload_object(
            key, b"?" if "blobs" in key else source
        )
        with pytest.raises(ValueError, match="is corrupt"):
            await archive_versions(network.operator, stores, 1)
    assert (await network.client.get_network()).archive is None


@pytest.mark.parametrize("network", [3], indirect=True)
async def test_empty_replica_needs_no_archive_for_later_versions(network, tmp_path, monkeypatch):
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        await archive_versions(network.operator, stores, keep_count=1)
        for path in list_copies(tmp_path / "store", "v1"):
            shutil.rmtree(path)
        for replica_id in range(3):
            await wait_for_files(network, replica_id, (4, 5), checkpoints=(4,))
        await network.replicas.replace_disk(2)
        await wait_for_files(network, 2, (4, 5), checkpoints=(4,))
        responses = [await network.fetch_raw(index, "/v1/versions/5/weights") for index in (0, 2)]
        assert responses[0] == responses[1] and responses[0].status == 200
        error = (await network.send_raw(2, "GET", "/v1/versions/3/weights")).decode_error()
        assert all(url in error.message for url in stores)


def test_kept_ancestors_include_all_that_validators_read():
    read_count = COPY_VERSION_COUNT + synchronizer._RECORD_PAGE_SIZE
    assert read_count <= archiving.MIN_KEPT_ANCESTOR_COUNT


async def test_ancestors_of_the_head_are_kept_across_a_revert(network, tmp_path, monkeypatch):
    monkeypatch.setattr(archiving, "MIN_KEPT_ANCESTOR_COUNT", 1)
    await network.operator.revert_version(5, "Test")  # The lineage of version 6 is 4, 3, ...
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        summary = await archive_versions(network.operator, stores, keep_count=1)
    assert summary.version_count == 2


async def archive_restored_version(network, directory, monkeypatch):
    """Version 6 restores version 2, which is archived. The archive is then lost."""
    async with serve_archive(directory, monkeypatch) as stores:
        await archive_versions(network.operator, stores, keep_count=1)
        await network.operator.revert_version(3, "Test")
        network.versions = await network.client.get_versions(0)
        await wait_for_files(network, 0, (4, 5), checkpoints=(4, 6))
    # The revert's check has cached these weights, from which the replica could repair itself.
    snapshot_directory = network.get_data_directory(0).snapshot_directory
    (snapshot_directory / f"{network.versions[6].weights_hash}.safetensors").unlink(missing_ok=True)


async def test_backup_needs_no_archive_for_a_restored_version(network, tmp_path, monkeypatch):
    await archive_restored_version(network, tmp_path / "store", monkeypatch)
    expected = await network.fetch_raw(0, "/v1/versions/6/weights")
    create_backup(network.replicas.configs[0], tmp_path / "backup")
    await network.replicas.replace_disk(0, tmp_path / "backup")
    await network.client.get_head()
    assert (await network.send_raw(0, "GET", "/v1/versions/6/weights")).body == expected.body


async def test_replica_without_a_base_checkpoint_is_not_current(network, tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoint_manager, "_RESCAN_INTERVAL_S", 0)
    await archive_restored_version(network, tmp_path / "store", monkeypatch)
    directory = network.get_data_directory(0).checkpoint_directory
    get_status = partial(network.client.get_replica_status, 0)
    for version in (4, 6):
        path = directory / f"{network.versions[version].weights_hash}.safetensors"
        content = path.read_bytes()
        path.write_bytes(content[:-4] + b"\x01" * 4)
        status = await wait_until(get_status, lambda status: status.repair_error)
        assert status.recovery_state is RecoveryState.REPAIRING
        await network.replicas.stop_replica(0)
        path.write_bytes(content)
        network.replicas.start_replica(0)
        await network.client.get_head()
        await wait_until(get_status, lambda status: status.recovery_state is RecoveryState.CURRENT)


async def test_segments_stay_until_the_checkpoint_is_verified(network, tmp_path, monkeypatch):
    await wait_for_files(network, 0, range(6), checkpoints=(2, 4))
    [config] = network.replicas.configs
    create_backup(config, tmp_path / "old")
    with patch.object(
        checkpoint_manager.CheckpointManager, "_write_checkpoint", side_effect=OSError
    ):
        async with serve_archive(tmp_path / "store", monkeypatch) as stores:
            await archive_versions(network.operator, stores, keep_count=1)
        method = ReplicaCore.list_reserved_hashes  # Each pass of the collector calls it once.
        with patch.object(ReplicaCore, method.__name__, autospec=True, side_effect=method) as spy:
            await wait_until(lambda: asyncio.sleep(0, result=spy.call_count >= 4))
        store = network.get_data_directory(0).blob_directory
        assert get_blob_path(store, network.versions[1].segments[0].hash).exists()
    await wait_for_files(network, 0, (4, 5), checkpoints=(4,))

    # A backup that copied the log before the deletions starts again.
    log_paths, copy_log = [DataDirectory(tmp_path / "old").log_path], backup_log.backup_log
    monkeypatch.setattr(
        backup_log,
        "backup_log",
        lambda source, target: copy_log(log_paths.pop() if log_paths else source, target),
    )
    genesis = await network.client.get_genesis()
    assert create_backup(config, tmp_path / "new").blob_count == len(genesis.blobs) + 2


@pytest.mark.parametrize("is_base", [False, True])
async def test_archive_frees_a_full_disk_unless_it_lacks_the_base_checkpoint(
    network, tmp_path, monkeypatch, is_base
):
    await wait_for_files(network, 0, range(6), checkpoints=(2, 4))
    write_checkpoint, failures = checkpoint_manager.CheckpointManager._write_checkpoint, []

    async def write_to_full_disk(self, state, version):
        if version.version != (2 if is_base else 4):
            return await write_checkpoint(self, state, version)
        failures.append(state.archived_count)
        raise OSError(errno.ENOSPC, "No space left on device")

    directory = network.get_data_directory(0).checkpoint_directory
    with patch.object(
        checkpoint_manager.CheckpointManager, "_write_checkpoint", write_to_full_disk
    ):
        if not is_base:
            (directory / f"{network.versions[4].weights_hash}.safetensors").unlink()
        async with serve_archive(tmp_path / "store", monkeypatch) as stores:
            await archive_versions(network.operator, stores, keep_count=3)
        await wait_until(lambda: asyncio.sleep(0, result=failures.count(2) >= 30))
        if is_base:
            await wait_for_files(network, 0, range(6), checkpoints=(2, 4))
        else:
            await wait_for_files(network, 0, range(2, 6), checkpoints=(2,))
        assert "No space left" in (await network.client.get_replica_status(0)).repair_error
    await wait_for_files(network, 0, range(2, 6), checkpoints=(2, 4))


FULL_DISK_XFAIL = pytest.mark.xfail(
    strict=True,
    raises=TimeoutError,
    reason="F812: the archive's entry follows one whose segment the follower cannot store",
)


@pytest.mark.parametrize("network", [3], indirect=True)
@pytest.mark.parametrize("is_full", [False, pytest.param(True, marks=FULL_DISK_XFAIL)])
async def test_archive_frees_a_follower_without_space_for_a_segment(
    network, tmp_path, monkeypatch, is_full
):
    follower_id = ((await network.client.get_replica_status(0)).leader_id + 1) % 3
    await wait_for_files(network, follower_id, range(6), checkpoints=(2, 4))
    directory, replace_file = network.get_data_directory(follower_id).blob_directory, os.replace
    archived_path = get_blob_path(directory, network.versions[1].segments[0].hash)

    def replace_on_full_disk(source, destination):
        if is_full and str(destination).startswith(str(archived_path.parent)):
            raise OSError(errno.ENOSPC, "No space left on device")
        replace_file(source, destination)

    monkeypatch.setattr(os, "replace", replace_on_full_disk)
    await network.pay_turn(network.holders[-1])
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        await archive_versions(network.operator, stores, keep_count=3)
    async with asyncio.timeout(15):
        await wait_until(lambda: asyncio.sleep(0, result=not archived_path.exists()))
