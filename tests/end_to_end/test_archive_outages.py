"""How long `mirror archive` probes lost files, and that it reports no recovered file as lost."""

import asyncio
import shutil
import time
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from yarl import URL

from mirelay.client import base_client, mirrors
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.client.transport import AttemptError
from mirelay.operator import archive_reader, publishing
from mirelay.operator.archiving import archive_versions
from mirelay.operator.object_store import ObjectStore
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.replica.blobs import rebuilder
from mirelay.storage.blobs import BlobStore, get_blob_path
from tests.end_to_end import test_archive
from tests.end_to_end.test_archive_damage import get_segment_key
from tests.support.object_stores import serve_directory
from tests.support.waiting import TIMEOUT_S

network = test_archive.network


async def archive_segments(network, location, url):
    """Return the keys of three segments whose only copies are then in `location`."""
    await archive_versions(network.operator, ObjectStore(location), url, 1)
    await test_archive.wait_for_files(network, 0, (4, 5), checkpoints=(4,))
    return tuple(get_segment_key(network, version) for version in (1, 2, 3))


async def accept_loss(network, location, url):
    async with asyncio.timeout(TIMEOUT_S):
        store = ObjectStore(location)
        return await archive_versions(network.operator, store, url, 1, is_loss_accepted=True)


async def test_lost_segments_have_no_individual_retry_delay(network, tmp_path, monkeypatch):
    async with serve_directory(directory := tmp_path / "store", monkeypatch) as archive:
        keys = await archive_segments(network, *archive)
        for key in keys:
            (directory / key).unlink()
        monkeypatch.setattr(base_client, "_BUSY_RETRY_DELAY_S", TIMEOUT_S / len(keys))
        assert (await accept_loss(network, *archive)).lost_keys == keys


@pytest.mark.parametrize("is_move", [True, False])
async def test_briefly_unavailable_segment_is_not_lost(network, tmp_path, monkeypatch, is_move):
    async with (
        serve_directory(tmp_path / "old", monkeypatch) as old_archive,
        serve_directory(tmp_path / "new", monkeypatch) as new_archive,
    ):
        corrupt_key, key, _ = await archive_segments(network, *old_archive)
        (tmp_path / "old" / corrupt_key).write_bytes(b"corrupt")
        expected = (path := tmp_path / "old" / key).read_bytes()
        path.unlink()
        wait_for_file = NetworkClient.wait_for_file

        async def restore_after_failure(client, url_path, **options):
            try:
                await wait_for_file(client, url_path, **options)
            except NetworkUnavailableError:
                if url_path == f"/{key}":
                    path.write_bytes(expected)
                raise

        monkeypatch.setattr(NetworkClient, "wait_for_file", restore_after_failure)
        summary = await accept_loss(network, *(new_archive if is_move else old_archive))
    assert summary.lost_keys == (corrupt_key,)
    assert (tmp_path / ("new" if is_move else "old") / key).read_bytes() == expected


@asynccontextmanager
async def serve_with_faults(directory, url, inject_fault):
    """Serve `directory` at `url`. Each request first awaits `inject_fault(key)`."""

    async def get_file(request):
        await inject_fault(key := request.path.lstrip("/"))
        return web.FileResponse(directory / key)

    app = web.Application()
    app.router.add_get("/{key:.*}", get_file)
    async with TestServer(app, host="127.0.0.1", port=URL(url).port):
        yield


@pytest.fixture
def move_archive(network, tmp_path, monkeypatch):
    """Return a function that moves the archive from `old` to `new`, and returns the lost keys."""

    async def run_move(inject_fault, prepare_files=lambda: None):
        async with serve_directory(tmp_path / "old", monkeypatch) as (location, url):
            await archive_segments(network, location, url)
        prepare_files()
        monkeypatch.setattr(mirrors, "MIRROR_TIMEOUT_S", 0.3)
        monkeypatch.setattr(base_client, "_BUSY_RETRY_DELAY_S", 0.1)
        monkeypatch.setattr(publishing, "_LOST_FILE_RETRY_DELAY_S", 0.1)
        async with (
            serve_with_faults(tmp_path / "old", url, inject_fault),
            serve_directory(tmp_path / "new", monkeypatch) as new_archive,
        ):
            return (await accept_loss(network, *new_archive)).lost_keys

    return run_move


@pytest.mark.parametrize("failure_count", [4, 12])
async def test_slow_archive_with_an_outage_loses_no_file(network, move_archive, failure_count):
    failed_keys = []

    async def delay_or_fail(key):
        if key == get_segment_key(network, 1) and len(failed_keys) < failure_count:
            failed_keys.append(key)
            raise web.HTTPServiceUnavailable
        await asyncio.sleep(2 * mirrors.MIRROR_TIMEOUT_S)

    assert await move_archive(delay_or_fail) == ()


async def test_corrupt_file_does_not_exclude_a_mirror(network, tmp_path, monkeypatch):
    async with (
        serve_directory(tmp_path / "store", monkeypatch) as archive,
        serve_directory(tmp_path / "mirror", monkeypatch) as (_, mirror_url),
    ):
        corrupt_key, key, _ = await archive_segments(network, *archive)
        await network.operator.set_mirrors((mirror_url,))
        shutil.move(tmp_path / "store" / "v1", tmp_path / "mirror")
        (tmp_path / "mirror" / corrupt_key).write_bytes(b"corrupt")
        assert (await accept_loss(network, *archive)).lost_keys == (corrupt_key,)
    assert (tmp_path / "store" / key).read_bytes() == (tmp_path / "mirror" / key).read_bytes()


@pytest.fixture
def replica_urls(monkeypatch):
    """Reduce the timeouts, and return a list of the URLs that replicas request from the archive."""
    monkeypatch.setattr(rebuilder, "_DOWNLOAD_TIMEOUT_S", 0.3)
    monkeypatch.setattr(archive_reader, "_RESPONSE_TIMEOUT_S", 2.0)
    monkeypatch.setattr(publishing, "_OUTAGE_TIMEOUT_S", 0)
    urls, complete_file = [], rebuilder._complete_file

    async def record_url(session, url, *arguments):
        urls.append(url)
        await complete_file(session, url, *arguments)

    monkeypatch.setattr(rebuilder, "_complete_file", record_url)
    return urls


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F914: a move waits for timeouts for each file"
)
async def test_unresponsive_archive_is_not_asked_for_every_file(
    network, move_archive, replica_urls, monkeypatch
):
    monkeypatch.setattr(archive_reader, "_RESPONSE_TIMEOUT_S", 0.3)
    requested_keys = set()

    async def block_request(key):
        requested_keys.add(key)
        await asyncio.Event().wait()

    await move_archive(block_request)
    assert not all(get_segment_key(network, version) in requested_keys for version in (1, 2, 3))


@pytest.mark.parametrize("is_queued", [False, True])
async def test_connection_limit_loses_no_available_file(
    network, move_archive, replica_urls, is_queued
):
    """The archive serves one key at a time, and never answers for the first two segments."""
    keys = tuple(get_segment_key(network, version) for version in (1, 2))
    open_keys = []

    async def limit_connections(key):
        for _ in range(1000 if is_queued else 10):  # A closed connection takes time to notice.
            if set(open_keys) <= {key}:
                break
            await asyncio.sleep(0.01)
        else:
            raise web.HTTPServiceUnavailable
        if key in keys:
            open_keys.append(key)
            try:
                await asyncio.Event().wait()
            finally:
                open_keys.remove(key)

    assert await move_archive(limit_connections) == keys


async def test_abandoned_request_loses_no_available_file(
    network, move_archive, replica_urls, monkeypatch
):
    """Each request for the first segment makes the archive refuse all others for 4 s."""
    monkeypatch.setattr(publishing, "_SLOW_FAILURE_S", 6.0)
    monkeypatch.setattr(archive_reader, "_RESPONSE_TIMEOUT_S", 6.0)
    monkeypatch.setattr(publishing, "_OUTAGE_TIMEOUT_S", 5.0)
    blocked_key, release_time = get_segment_key(network, 1), 0.0

    async def block_or_refuse(key):
        nonlocal release_time
        if key == blocked_key:
            release_time = time.monotonic() + 4
            await asyncio.Event().wait()
        if time.monotonic() < release_time:
            raise web.HTTPServiceUnavailable

    assert await move_archive(block_or_refuse) == (blocked_key,)


async def test_partly_unresponsive_archive_loses_no_available_file(
    network, tmp_path, move_archive, replica_urls, monkeypatch
):
    """Only a replica has the second segment, and the archive answers only for the third."""
    keys = [get_segment_key(network, version) for version in (1, 2, 3)]
    blob_hash = network.versions[2].segments[0].hash

    def copy_segment_to_replica():
        directory = network.get_data_directory(0).blob_directory
        shutil.copy(tmp_path / "old" / keys[1], get_blob_path(directory, blob_hash))
        monkeypatch.setattr(BlobStore, "delete", lambda self, name: None)

    async def block_request(key):
        if key in keys[:2]:
            await asyncio.Event().wait()

    assert await move_archive(block_request, copy_segment_to_replica) == (keys[0],)


@pytest.mark.parametrize("is_blocked", [False, True])
async def test_archive_that_only_replicas_reach_loses_no_available_file(
    network, tmp_path, move_archive, replica_urls, monkeypatch, is_blocked
):
    key, append_from_url = get_segment_key(network, 1), mirrors.append_from_url

    async def time_out_for_operator(session, url, path, *arguments, **options):
        if path.name.startswith("object"):
            await asyncio.sleep(2 * mirrors.MIRROR_TIMEOUT_S)
            raise mirrors.MirrorError(f"{url} is too slow for timeout_s=0")
        await append_from_url(session, url, path, *arguments, **options)

    def break_access():
        (tmp_path / "old" / key).unlink()
        monkeypatch.setattr(rebuilder, "_DOWNLOAD_TIMEOUT_S", 2.0 if is_blocked else TIMEOUT_S)
        monkeypatch.setattr(mirrors, "append_from_url", time_out_for_operator)

    async def block_request(requested_key):
        if is_blocked and requested_key == key:
            await asyncio.Event().wait()

    assert await move_archive(block_request, break_access) == (key,)


@pytest.mark.parametrize("network", [1, 3], indirect=True)
async def test_replica_outage_loses_no_file(network, tmp_path, move_archive, monkeypatch):
    """Only replica 0 has the segment, and is unreachable for the first 4 attempts."""
    path, poll_file = tmp_path / "old" / get_segment_key(network, 1), NetworkClient._poll_file
    blob_hash, errors = path.name, [AttemptError("cannot connect") for _ in range(4)]

    def move_segment_to_replica():
        directory = network.get_data_directory(0).blob_directory
        shutil.move(path, get_blob_path(directory, blob_hash))
        monkeypatch.setattr(BlobStore, "delete", lambda self, name: None)
        monkeypatch.setattr(NetworkClient, "_poll_file", fail_or_poll)

    async def fail_or_poll(client, url_path, replica_id, *arguments):
        if url_path.endswith(blob_hash) and replica_id > 0:
            raise RequestError(ErrorCode.STORAGE_UNAVAILABLE, "Test")
        if url_path.endswith(blob_hash) and errors:
            raise errors.pop()
        await poll_file(client, url_path, replica_id, *arguments)

    assert await move_archive(lambda key: asyncio.sleep(0), move_segment_to_replica) == ()


async def test_checkpoint_of_a_revert_is_requested_again(network, tmp_path, monkeypatch):
    async with serve_directory(tmp_path / "store", monkeypatch) as archive:
        await archive_segments(network, *archive)
        await network.operator.revert_version(3, "Test")  # Version 6 restores version 2.
        await network.synchronize()
        await network.pay_turn(network.holders[-1])
        errors, wait_for_file = [NetworkUnavailableError("Test")], NetworkClient.wait_for_file

        async def fail_once(client, url_path, **options):
            if errors and url_path.startswith("/v1/versions/6/"):
                raise errors.pop()
            await wait_for_file(client, url_path, **options)

        monkeypatch.setattr(NetworkClient, "wait_for_file", fail_once)
        summary = await accept_loss(network, *archive)
    assert (summary.version_count, summary.lost_keys, errors) == (6, (), [])
