"""How long `mirror archive` probes lost files, and that it reports no recovered file as lost."""

import asyncio

import pytest
from yarl import URL

from mirelay.client import base_client, mirrors
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.operator.archiving import archive_versions
from mirelay.operator.object_store import ObjectStore
from mirelay.replica.blobs import rebuilder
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F914: a move waits for timeouts for each file"
)
async def test_unresponsive_archive_is_not_asked_for_every_file(network, tmp_path, monkeypatch):
    async with serve_directory(tmp_path / "old", monkeypatch) as (location, url):
        keys = await archive_segments(network, location, url)
    monkeypatch.setattr(mirrors, "MIRROR_TIMEOUT_S", 0.3)
    monkeypatch.setattr(rebuilder, "_DOWNLOAD_TIMEOUT_S", 0.3)
    monkeypatch.setattr(base_client, "_BUSY_RETRY_DELAY_S", 0.1)
    requests = bytearray()

    async def record_request(reader, writer):
        try:
            requests.extend(await reader.read())
        finally:
            writer.close()

    async with (
        await asyncio.start_server(record_request, "127.0.0.1", URL(url).port),
        serve_directory(tmp_path / "new", monkeypatch) as new_archive,
    ):
        await accept_loss(network, *new_archive)
    assert not all(key.encode() in requests for key in keys)
