"""`mirror archive --accept-data-loss` counts no outage as a loss, and waits for no lost store."""

import asyncio
import shutil

import pytest

from mirelay.client import mirrors
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.operator.stores.archiving import archive_versions
from tests.support.end_to_end import archive as shared_archive
from tests.support.end_to_end.archive_damage import archive_segments, read_files
from tests.support.end_to_end.archive_outages import withhold_responses
from tests.support.object_stores import serve_archive, serve_directory
from tests.support.waiting import TIMEOUT_S

pytestmark = pytest.mark.slow

network = shared_archive.network


async def accept_loss(network, stores):
    async with asyncio.timeout(TIMEOUT_S):
        return await archive_versions(network.operator, stores, 1, is_loss_accepted=True)


@pytest.mark.parametrize("kept_index", [0, 1])
async def test_lost_store_is_replaced_from_the_other(network, tmp_path, monkeypatch, kept_index):
    async with serve_archive(tmp_path / "old", monkeypatch) as old_stores:
        await archive_segments(network, old_stores)
    expected = read_files(kept_directory := tmp_path / "old" / str(kept_index))
    async with serve_archive(tmp_path / "new", monkeypatch) as stores:
        shutil.move(kept_directory / "v1", tmp_path / "new" / str(kept_index))
        await archive_versions(network.operator, stores, 1)
    assert read_files(tmp_path / "new" / str(1 - kept_index)) == expected


async def test_unresponsive_archive_is_not_asked_for_every_file(network, tmp_path, monkeypatch):
    async with serve_archive(tmp_path / "old", monkeypatch) as old_stores:
        keys = await archive_segments(network, old_stores)
    monkeypatch.setattr(mirrors, "MIRROR_TIMEOUT_S", 0.3)
    url, second_url = old_stores
    async with (
        withhold_responses(url) as paths,
        withhold_responses(second_url) as second_paths,
        serve_archive(tmp_path / "new", monkeypatch) as stores,
    ):
        lost_keys = (await accept_loss(network, stores)).lost_keys
    assert set(lost_keys) == {*keys, mirrors.get_weights_key(network.versions[2])}
    assert paths[1:] == second_paths[1:] == ["/v1/probes/0"]  # After one file.


async def test_unreadable_copy_is_not_lost(network, tmp_path, monkeypatch):
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        key, *_ = await archive_segments(network, stores)
        store, second_store = stores.values()
        await store.delete_object(key)
        download_object = second_store.download_object

        async def download_or_fail(requested_key, path):
            if requested_key == key:
                raise OSError("Test outage")
            await download_object(requested_key, path)

        second_store.download_object = download_or_fail
        monkeypatch.setattr(mirrors, "MIRROR_TIMEOUT_S", 0)
        with pytest.raises(OSError, match="Test outage"):
            await accept_loss(network, stores)


async def test_unreadable_copy_does_not_block_the_repair_of_others(network, tmp_path, monkeypatch):
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        keys = await archive_segments(network, stores)
        store, second_store = stores.values()
        for key in keys:
            await store.delete_object(key)
        download_object = second_store.download_object

        async def download_or_fail(requested_key, path):
            if requested_key == keys[0]:
                raise OSError("Damaged object")
            await download_object(requested_key, path)

        second_store.download_object = download_or_fail
        monkeypatch.setattr(mirrors, "MIRROR_TIMEOUT_S", 0)
        with pytest.raises(OSError, match="Damaged object"):
            await accept_loss(network, stores)
        assert [await store.contains(key) for key in keys] == [False] + [True] * (len(keys) - 1)
        assert len(keys) > 1


async def test_mirror_supplies_a_file_that_both_stores_have_lost(network, tmp_path, monkeypatch):
    async with (
        serve_archive(directory := tmp_path / "store", monkeypatch) as stores,
        serve_directory(tmp_path / "mirror", monkeypatch) as (_, mirror_url),
    ):
        await archive_segments(network, stores)
        await network.operator.set_mirrors((mirror_url,))
        shutil.move(directory / "0" / "v1", tmp_path / "mirror")
        shutil.rmtree(directory / "1" / "v1")
        assert (await accept_loss(network, stores)).lost_keys == ()
    assert read_files(directory / "1") == read_files(tmp_path / "mirror")


async def test_replica_outage_loses_no_checkpoint_of_a_revert(network, tmp_path, monkeypatch):
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        await archive_segments(network, stores)
        await network.operator.revert_version(3, "Test")  # Version 6 restores version 2.
        await network.synchronize()
        await network.pay_turn(network.holders[-1])

        async def raise_error(client, path):
            raise NetworkUnavailableError("Test outage")

        with monkeypatch.context() as patch, pytest.raises(OSError, match="Test outage"):
            patch.setattr(NetworkClient, "wait_for_file", raise_error)
            await accept_loss(network, stores)
        assert (await network.client.get_network()).archive.version_count == 4
        summary = await accept_loss(network, stores)
    assert (summary.version_count, summary.lost_keys) == (6, ())
