"""`mirror archive` repairs each store from the other, and reports what both have lost."""

import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from mirelay.client.mirrors import get_weights_key
from mirelay.ledger.rules import archives
from mirelay.operator.stores import archiving
from mirelay.operator.stores.archiving import archive_versions
from mirelay.protocol.events import VersionsArchived
from tests.support.end_to_end import archive as shared_archive
from tests.support.end_to_end.archive import wait_for_files
from tests.support.end_to_end.archive_damage import archive_segments, get_segment_key, read_files
from tests.support.faults import flip_bit
from tests.support.object_stores import list_copies, serve_archive, serve_bucket, serve_directory

pytestmark = pytest.mark.slow

network = shared_archive.network


@pytest.mark.parametrize("serve_store", [serve_directory, serve_bucket])
async def test_store_without_an_archived_file_is_not_extended(
    network, tmp_path, monkeypatch, serve_store
):
    async with serve_archive(tmp_path / "store", monkeypatch, serve_store) as stores:
        arguments, key = (network.operator, stores), get_segment_key(network, 1)
        assert (await archive_versions(*arguments, keep_count=4)).version_count == 2
        await wait_for_files(network, 0, range(2, 6), checkpoints=(2, 4))
        for store in stores.values():
            await store.delete_object(key)
        with pytest.raises(ValueError, match=key):
            await archive_versions(*arguments, keep_count=1)
        assert (await network.client.get_network()).archive.version_count == 2
        summary = await archive_versions(*arguments, keep_count=1, is_loss_accepted=True)
        assert (summary.version_count, summary.lost_keys) == (4, (key,))
        for store in stores.values():
            size_bytes = (await store.list_sizes("v1"))[get_segment_key(network, 3)]
            assert size_bytes == network.versions[3].segments[0].size_bytes


async def test_each_store_is_repaired_from_the_other(network, tmp_path, monkeypatch):
    async with serve_archive(directory := tmp_path / "store", monkeypatch) as stores:
        keys = await archive_segments(network, stores)
        expected = read_files(directory / "0")
        (directory / "0" / keys[0]).unlink()
        (directory / "1" / keys[1]).write_bytes(b"truncated")
        flip_bit(directory / "0" / keys[2])
        flip_bit(directory / "1" / get_weights_key(network.versions[2]))
        assert (await archive_versions(network.operator, stores, 1)).uploaded_count == 4
    assert read_files(directory / "0") == read_files(directory / "1") == expected


async def test_large_archive_is_hashed_in_daily_shares(network, tmp_path, monkeypatch):
    monkeypatch.setattr(archiving, "_MAX_FULL_CHECK_BYTES", 0)
    monkeypatch.setattr(archiving, "CHECK_PERIOD_DAYS", 3)
    async with serve_archive(directory := tmp_path / "store", monkeypatch) as stores:
        for key in await archive_segments(network, stores):
            flip_bit(directory / "1" / key)
        times_s = (day_index * 86_400 for day_index in range(100, 103))
        monkeypatch.setattr(archiving, "time", SimpleNamespace(time=times_s.__next__))
        for _ in range(3):
            assert (await archive_versions(network.operator, stores, 1)).uploaded_count == 1
    assert read_files(directory / "0") == read_files(directory / "1")


async def test_full_check_lists_every_corrupt_file(network, tmp_path, monkeypatch):
    monkeypatch.setattr(archiving, "_MAX_FULL_CHECK_BYTES", 0)
    async with serve_archive(directory := tmp_path / "store", monkeypatch) as stores:
        keys = (await archive_segments(network, stores))[::2]
        repairable_key = get_weights_key(network.versions[0])
        expected = (directory / "0" / repairable_key).read_bytes()
        for key in (*keys, repairable_key):
            for path in list_copies(directory, key):
                flip_bit(path)
        with pytest.raises(ValueError, match="2 archived files") as raised:
            await archive_versions(network.operator, stores, 1, is_full_check=True)
    assert tuple(str(raised.value).splitlines()[1:]) == keys
    assert {path.read_bytes() for path in list_copies(directory, repairable_key)} == {expected}


async def test_move_is_recorded_only_with_every_file(network, tmp_path, monkeypatch):
    async with (
        serve_archive(tmp_path / "old", monkeypatch) as old_stores,
        serve_archive(tmp_path / "new", monkeypatch) as stores,
    ):
        *_, key = await archive_segments(network, old_stores)
        expected = read_files(tmp_path / "old" / "0")
        for path in list_copies(tmp_path / "old", key):
            path.replace(tmp_path / "segment")
        with pytest.raises(ValueError, match=key):
            await archive_versions(network.operator, stores, 1)
        assert (await network.client.get_network()).archive.urls == tuple(old_stores)
        (tmp_path / "segment").replace(path)
        await archive_versions(network.operator, stores, 1)
    assert (await network.client.get_network()).archive.urls == tuple(stores)
    assert read_files(tmp_path / "new" / "0") == read_files(tmp_path / "new" / "1") == expected


async def test_released_archive_with_one_store_gets_its_second_copy(network, tmp_path, monkeypatch):
    def record_one_store(state, request):
        return [VersionsArchived(replace(request.archive, second_url=None))]

    async with serve_archive(directory := tmp_path / "store", monkeypatch) as stores:
        with monkeypatch.context() as patch:
            patch.setattr(archives, "archive_versions", record_one_store)
            key, *_ = await archive_segments(network, stores)
        shutil.rmtree(directory / "1" / "v1")
        assert (await network.client.get_network()).archive.urls == tuple(stores)[:1]
        assert (await network.fetch_raw(0, f"/{key}")).body == (directory / "0" / key).read_bytes()
        await archive_versions(network.operator, stores, 1)
    assert (await network.client.get_network()).archive.urls == tuple(stores)
    assert read_files(directory / "0") == read_files(directory / "1")
