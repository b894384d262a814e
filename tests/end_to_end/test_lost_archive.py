"""Every reader of archived versions survives the loss of either store."""

import shutil

import pytest

from mirelay.client import mirrors
from mirelay.client.exports import export_model
from mirelay.replica.blobs import rebuilder
from tests.support.end_to_end import archive as shared_archive
from tests.support.end_to_end.archive_damage import archive_segments, read_files
from tests.support.end_to_end.archive_outages import withhold_responses
from tests.support.end_to_end.rebuild_faults import delete_snapshots
from tests.support.faults import flip_bit
from tests.support.object_stores import serve_archive

pytestmark = pytest.mark.slow

network = shared_archive.network


@pytest.mark.parametrize("is_corrupt", [False, True])
@pytest.mark.parametrize("name", ["0", "1"])
async def test_saved_version_survives_the_loss_of_a_store(
    network, tmp_path, monkeypatch, name, is_corrupt
):
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        await archive_segments(network, stores)
        delete_snapshots(network)
        files = read_files(directory := tmp_path / "store" / name)
        assert len(files) == 6
        for key in files:
            flip_bit(directory / key)
        if not is_corrupt:
            shutil.rmtree(directory / "v1")
        async with network.create_client() as newcomer:
            newcomer.get_byte_range = None  # Every byte must come from the archive.
            export = await export_model(newcomer, tmp_path / "model.safetensors", 3)
        assert export.weights_hash == network.versions[3].weights_hash
        for key, expected in files.items():
            assert (await network.fetch_raw(0, f"/{key}")).body == expected


async def test_replica_waits_for_a_silent_store_only_once(network, tmp_path, monkeypatch):
    monkeypatch.setattr(rebuilder, "_DOWNLOAD_TIMEOUT_S", 2.0)
    async with serve_archive(tmp_path / "kept", monkeypatch) as kept_stores:
        async with serve_archive(tmp_path / "silent", monkeypatch) as silent_stores:
            stores = dict([silent_stores.popitem(), kept_stores.popitem()])
            keys = await archive_segments(network, stores)
        async with withhold_responses(next(iter(stores))) as paths:
            for key in keys:
                assert (await network.send_raw(0, "GET", f"/{key}")).status == 200
    assert len(paths) == 1


@pytest.mark.parametrize("is_segment", [False, True])
async def test_archived_segments_are_not_written_into_the_reserve_of_the_log(
    network, tmp_path, monkeypatch, is_segment
):
    """F1922."""
    usage, append_from_url, urls = shutil.disk_usage("."), mirrors.append_from_url, []

    async def record_download(session, url, *arguments, **options):
        urls.append(url)
        await append_from_url(session, url, *arguments, **options)

    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        key, *_ = await archive_segments(network, stores)
        delete_snapshots(network)
        path = f"/{key}" if is_segment else "/v1/versions/1/weights"
        monkeypatch.setattr(mirrors, "append_from_url", record_download)
        with monkeypatch.context() as patch:
            patch.setattr(shutil, "disk_usage", lambda path: usage._replace(free=8 << 20))
            response = await network.send_raw(0, "GET", path)
            assert urls == []
            assert "No space left" in response.decode_error().message
        assert (await network.fetch_raw(0, path)).status == 200
