import asyncio

import msgspec
import pytest

from mirelay.client.errors import InvalidResponseError
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.protocol.errors import RequestError
from tests.support.client.synchronizer import check_version


async def test_replay_starts_from_the_cheaper_of_a_snapshot_and_local_weights(mock, synchronizer):
    mock.append_turns(70)
    assert await check_version(mock, synchronizer, 19) == ({16}, 3)
    assert await check_version(mock, synchronizer, 33) == (set(), 14)
    assert await check_version(mock, synchronizer, 70) == ({64}, 6)


async def test_partial_snapshot_is_resumed_after_the_head_has_moved(mock, synchronizer, tmp_path):
    mock.append_turns(17)
    (tmp_path / "weights").mkdir()
    path = tmp_path / "weights" / f"{14:010d}-weights.safetensors.partial"
    path.write_bytes(mock.encode_snapshot(14)[:-100])
    assert await check_version(mock, synchronizer, 17) == ({14}, 3)


async def test_directory_stays_within_its_limit(mock, client, tmp_path):
    mock.append_turns(40)
    directory, max_bytes = tmp_path / "weights", 2 * len(mock.encode_snapshot(0))
    for version in range(0, 41, 5):
        await WeightsSynchronizer(client, directory, max_disk_bytes=max_bytes).get_weights(version)
        assert sum(path.stat().st_size for path in directory.iterdir()) <= max_bytes


async def test_earlier_result_is_not_modified(mock, synchronizer):
    mock.append_turns(2)
    first = await synchronizer.get_weights(1)
    await synchronizer.get_weights(2)
    assert first.compute_hash() == mock.versions[1].weights_hash


async def test_restore_skips_the_undone_versions(mock, synchronizer):
    mock.append_turns(5)
    await synchronizer.get_weights(5)
    mock.append_restore(2)
    mock.append_turns(1)
    assert [item.version for item in await synchronizer.get_lineage(7, 10)] == [7, 2, 1, 0]
    assert await check_version(mock, synchronizer, 6) == (set(), 0)
    assert await check_version(mock, synchronizer, 7) == (set(), 1)


async def test_restart_reuses_verified_files_and_replaces_damaged_ones(mock, client, tmp_path):
    mock.append_turns(3)
    directory = tmp_path / "weights"
    await WeightsSynchronizer(client, directory).get_weights(3)
    assert await check_version(mock, WeightsSynchronizer(client, directory), 3) == (set(), 0)
    for path in directory.iterdir():
        content = path.read_bytes()
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    assert await check_version(mock, WeightsSynchronizer(client, directory), 3) == ({0}, 3)


async def test_directory_stays_below_four_snapshots(mock, synchronizer, tmp_path):
    mock.append_turns(130)
    limit_bytes = 4 * len(mock.encode_snapshot(0))
    assert sum(map(len, mock.blobs.values())) > limit_bytes
    for version in range(0, 131, 5):
        await synchronizer.get_weights(version)
        assert sum(path.stat().st_size for path in (tmp_path / "weights").iterdir()) <= limit_bytes


async def test_replay_with_another_hash_is_an_error(mock, synchronizer):
    mock.append_turns(1)
    mock.versions[1] = msgspec.structs.replace(mock.versions[1], weights_hash="f" * 64)
    with pytest.raises(InvalidResponseError, match="version 1 replays to hash"):
        await synchronizer.get_weights(1)


async def test_version_above_the_head_is_not_found(synchronizer):
    with pytest.raises(RequestError, match="Version 5 does not exist"):
        await synchronizer.get_weights(5)


@pytest.mark.parametrize("new_version_count", [1, 2, 3])
async def test_versions_lost_in_a_ledger_restore_are_forgotten(
    mock, client, synchronizer, tmp_path, new_version_count
):
    """Training on the lost version 3 would forfeit a deposit."""
    mock.append_turns(3)
    await synchronizer.get_weights(3)
    (tmp_path / "weights" / f"{3:010d}-weights.safetensors").write_bytes(mock.encode_snapshot(3))
    del mock.versions[1:], mock.weights[1:]
    mock.append_restore(0)
    mock.append_turns(new_version_count)
    restarted_synchronizer = WeightsSynchronizer(client, tmp_path / "weights")
    await check_version(mock, restarted_synchronizer, mock.versions[-1].version)


async def test_only_the_newest_version_records_are_kept(mock, synchronizer, monkeypatch):
    monkeypatch.setattr("mirelay.client.synchronizer._MAX_RECORD_COUNT", 4)
    mock.append_turns(10)
    assert await synchronizer.get_lineage(10, 11) == mock.versions[::-1]
    mock.requests.clear()
    assert await synchronizer.get_lineage(10, 4) == mock.versions[:6:-1]
    assert not mock.requests
    assert await synchronizer.get_lineage(6, 1) == [mock.versions[6]]
    assert mock.requests


async def test_concurrent_calls_do_not_restart_a_long_lineage(mock, synchronizer, monkeypatch):
    """F1919: each short call evicted the pages that the long one had fetched."""
    monkeypatch.setattr("mirelay.client.synchronizer._MAX_RECORD_COUNT", 4)
    monkeypatch.setattr("mirelay.client.synchronizer._RECORD_PAGE_SIZE", 2)
    mock.append_turns(20)
    mock.requests.clear()
    async with asyncio.TaskGroup() as tasks:
        long_call = tasks.create_task(synchronizer.get_lineage(20, 21))
        while not long_call.done():
            await synchronizer.get_lineage(20, 1)
            await asyncio.sleep(0)
            assert len(mock.requests) <= 21
    assert long_call.result() == mock.versions[::-1]


async def test_base_that_leaves_the_cache_during_a_replay_is_used(mock, synchronizer, monkeypatch):
    mock.append_turns(3)
    await synchronizer.get_weights(1)

    async def replace_cached_weights(sizes):
        synchronizer.add_weights(mock.versions[3].weights_hash, mock.weights[3])

    monkeypatch.setattr(synchronizer, "_evict_files", replace_cached_weights)
    assert await check_version(mock, synchronizer, 2) == (set(), 1)


async def test_replay_length_is_limited_by_bytes(mock, synchronizer, monkeypatch):
    """Otherwise a link that is slow for snapshots never reaches the head (F1410)."""
    monkeypatch.setattr("mirelay.client.synchronizer._RECORD_PAGE_SIZE", 4)
    mock.append_turns(70)
    assert await check_version(mock, synchronizer, 16) == ({16}, 0)
    assert await check_version(mock, synchronizer, 27) == (set(), 11)
    assert await check_version(mock, synchronizer, 66) == ({64}, 2)
