"""A rebuild that is slow or fails affects only the requests that need it."""

import asyncio
import threading

import pytest

from mirelay.client.mirrors import get_weights_key
from mirelay.operator.stores.archiving import archive_versions
from mirelay.protocol.errors import ErrorCode
from mirelay.replica.blobs import rebuilder, served_files
from mirelay.storage.snapshots import SnapshotCache
from tests.support.end_to_end import archive as shared_archive
from tests.support.end_to_end.archive import wait_for_files
from tests.support.end_to_end.rebuild_faults import delete_snapshots
from tests.support.faults import flip_bit
from tests.support.object_stores import list_copies, serve_archive
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.slow

network = shared_archive.network


async def get_weights(network, version):
    async with asyncio.timeout(TIMEOUT_S):
        return await network.send_raw(0, "GET", f"/v1/versions/{version}/weights")


@pytest.mark.parametrize("is_blob", [False, True])
async def test_slow_archive_delays_no_unarchived_version(network, tmp_path, monkeypatch, is_blob):
    is_requested, is_released = asyncio.Event(), asyncio.Event()
    append_from_url = rebuilder.mirrors.append_from_url

    async def append_when_released(*arguments, **keywords):
        is_requested.set()
        await is_released.wait()
        await append_from_url(*arguments, **keywords)

    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        await archive_versions(network.operator, stores, keep_count=1)
        await wait_for_files(network, 0, (4, 5), checkpoints=(4,))
        delete_snapshots(network)
        monkeypatch.setattr(rebuilder.mirrors, "append_from_url", append_when_released)
        blob_path = f"/v1/blobs/{network.versions[3].segments[0].hash}"
        path = blob_path if is_blob else "/v1/versions/3/weights"
        archived = asyncio.create_task(network.send_raw(0, "GET", path))
        await is_requested.wait()
        try:
            for version in (0, 4, 5):
                assert (await get_weights(network, version)).status == 200
        finally:
            is_released.set()
        assert (await archived).status == 200


async def test_stored_weights_do_not_wait_for_a_replay(network, monkeypatch):
    await wait_for_files(network, 0, range(6), checkpoints=(2, 4))
    is_started, is_released = threading.Event(), threading.Event()
    replay_turns = rebuilder.replay_turns

    def replay_when_released(*arguments):
        is_started.set()
        is_released.wait()
        replay_turns(*arguments)

    monkeypatch.setattr(rebuilder, "replay_turns", replay_when_released)
    monkeypatch.setattr(served_files._VerifiedFiles, "find_file", lambda self, path: None)
    delete_snapshots(network)
    rebuilt = asyncio.create_task(get_weights(network, 5))
    try:
        await asyncio.to_thread(is_started.wait, TIMEOUT_S)
        assert (await get_weights(network, 2)).status == 200
    finally:
        is_released.set()
    assert (await rebuilt).status == 200


async def test_one_corrupt_checkpoint_in_the_archive_is_skipped(network, tmp_path, monkeypatch):
    expected = await network.fetch_raw(0, "/v1/versions/3/weights")
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        await archive_versions(network.operator, stores, keep_count=1)
        await wait_for_files(network, 0, (4, 5), checkpoints=(4,))
        delete_snapshots(network)
        for path in list_copies(tmp_path / "store", get_weights_key(network.versions[2])):
            flip_bit(path)
        assert (await get_weights(network, 3)).body == expected.body


async def test_deleted_snapshot_directory_is_recreated(network, tmp_path):
    network.get_data_directory(0).snapshot_directory.rename(tmp_path / "deleted")
    assert (await network.fetch_raw(0, "/v1/versions/3/weights")).status == 200


@pytest.mark.parametrize("error_type", [ValueError, MemoryError])  # A wrong hash; a memory limit.
async def test_failed_replay_does_not_end_the_replica(network, monkeypatch, error_type):
    directory, failed_directories = network.get_data_directory(0), set()

    def fail_write(cache, weights_hash):
        failed_directories.add(cache.directory)
        raise error_type("the replay has failed")

    async def have_both_failed():
        assert not network.replicas.tasks[0].done()
        return failed_directories == {directory.snapshot_directory, directory.checkpoint_directory}

    with monkeypatch.context() as patch:
        patch.setattr(SnapshotCache, "reserve_path", fail_write)
        await network.operator.revert_version(4, "Test")  # Version 6 is a new checkpoint.
        delete_snapshots(network)
        await wait_until(have_both_failed)
        error = (await get_weights(network, 6)).decode_error()
        assert error.code is ErrorCode.STORAGE_UNAVAILABLE
    assert (await get_weights(network, 6)).status == 200
