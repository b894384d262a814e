"""`mirror archive` reports every archived file that its store has lost."""

import asyncio
import shutil

import pytest

from mirelay.client.mirrors import get_blob_key, get_weights_key
from mirelay.operator.archiving import archive_versions
from mirelay.operator.object_store import ObjectStore
from tests.end_to_end import test_archive
from tests.end_to_end.test_archive import wait_for_files
from tests.support.faults import flip_bit
from tests.support.object_stores import serve_bucket, serve_directory
from tests.support.waiting import TIMEOUT_S

network = test_archive.network


def get_segment_key(network, version):
    return get_blob_key(network.versions[version].segments[0].hash)


@pytest.mark.parametrize("serve_store", [serve_directory, serve_bucket])
async def test_store_without_an_archived_file_is_not_extended(
    network, tmp_path, monkeypatch, serve_store
):
    async with serve_store(tmp_path / "store", monkeypatch) as (location, url):
        arguments = (network.operator, store := ObjectStore(location), url)
        assert (await archive_versions(*arguments, keep_count=4)).version_count == 2
        await wait_for_files(network, 0, range(2, 6), checkpoints=(2, 4))
        await store.delete_object(key := get_segment_key(network, 1))
        with pytest.raises(ValueError, match=key):
            await archive_versions(*arguments, keep_count=1)
        assert (await network.client.get_network()).archive.version_count == 2
        summary = await archive_versions(*arguments, keep_count=1, is_loss_accepted=True)
        assert (summary.version_count, summary.lost_keys) == (4, (key,))
        size_bytes = (await store.list_sizes("v1"))[get_segment_key(network, 3)]
        assert size_bytes == network.versions[3].segments[0].size_bytes


async def test_full_check_lists_every_corrupt_file(network, tmp_path, monkeypatch):
    async with serve_directory(directory := tmp_path / "store", monkeypatch) as (location, url):
        arguments = (network.operator, ObjectStore(location), url, 1)
        await archive_versions(*arguments)
        await wait_for_files(network, 0, (4, 5), checkpoints=(4,))
        keys = [get_segment_key(network, version) for version in (1, 3)]
        repairable_key = get_weights_key(network.versions[0])
        expected = (directory / repairable_key).read_bytes()
        for key in (*keys, repairable_key):
            flip_bit(directory / key)
        with pytest.raises(ValueError, match="2 archived files") as raised:
            await asyncio.wait_for(archive_versions(*arguments, is_full_check=True), TIMEOUT_S)
    assert str(raised.value).splitlines()[1:] == keys
    assert (directory / repairable_key).read_bytes() == expected


async def test_move_is_recorded_only_with_every_file(network, tmp_path, monkeypatch):
    async with (
        serve_directory(tmp_path / "old", monkeypatch) as (old_location, old_url),
        serve_directory(tmp_path / "new", monkeypatch) as (location, url),
    ):
        await archive_versions(network.operator, ObjectStore(old_location), old_url, 1)
        await wait_for_files(network, 0, (4, 5), checkpoints=(4,))
        arguments, key = (
            (network.operator, ObjectStore(location), url, 1),
            get_segment_key(network, 3),
        )
        shutil.move(tmp_path / "old" / key, tmp_path / "segment")
        with pytest.raises(ValueError, match=key):
            await asyncio.wait_for(archive_versions(*arguments), TIMEOUT_S)
        assert (await network.client.get_network()).archive.url == old_url
        shutil.move(tmp_path / "segment", tmp_path / "old" / key)
        await archive_versions(*arguments)
    assert (await network.client.get_network()).archive.url == url
    assert (tmp_path / "new" / key).read_bytes() == (tmp_path / "old" / key).read_bytes()
