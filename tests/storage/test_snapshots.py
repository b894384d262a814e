import contextlib
import os
import stat
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from mirelay.storage import files
from mirelay.storage.snapshots import MAX_RETAINED_COUNT, SnapshotCache
from tests.support.waiting import TIMEOUT_S
from tests.weights.models import create_weights


def save_version(cache, seed):
    weights = create_weights(seed)
    cache.save(weights, weights.compute_hash())
    return weights.compute_hash()


def list_cached_hashes(cache, hashes):
    return [weights_hash for weights_hash in hashes if cache.get_path(weights_hash)]


def test_least_recently_used_snapshot_is_evicted(tmp_path):
    cache = SnapshotCache(tmp_path, 2)
    first, second = save_version(cache, 0), save_version(cache, 1)
    assert cache.load(first).compute_hash() == first
    third = save_version(cache, 2)
    assert list_cached_hashes(cache, [first, second, third]) == [first, third]
    assert cache.load(second) is None
    assert len(list(tmp_path.iterdir())) == 2


def test_disk_use_during_a_write_is_bounded(tmp_path, monkeypatch):
    cache = SnapshotCache(tmp_path, 2)
    file_counts, synced_sizes = [], [0]

    def record_fsync(descriptor):
        if stat.S_ISREG((status := os.fstat(descriptor)).st_mode):
            file_counts.append(len(list(tmp_path.iterdir())))
            synced_sizes.append(status.st_size)

    monkeypatch.setattr(files, "_MAX_UNSYNCED_BYTES", 1000)
    monkeypatch.setattr(files, "fsync_file", record_fsync)
    hashes = [save_version(cache, seed) for seed in range(3)]
    assert max(file_counts) == 2
    assert np.diff(synced_sizes).max() < 2000 < max(synced_sizes)
    assert cache.load(hashes[-1]) is not None


def test_lookup_does_not_wait_for_an_eviction(tmp_path, monkeypatch):
    cache = SnapshotCache(tmp_path, 2)
    first, second = save_version(cache, 0), save_version(cache, 1)
    original_unlink, found_paths = Path.unlink, []

    def unlink_after_lookup(path, missing_ok):
        if path.stem == first:
            found_paths.append(executor.submit(cache.get_path, second).result(TIMEOUT_S))
        original_unlink(path, missing_ok)

    monkeypatch.setattr(Path, "unlink", unlink_after_lookup)
    with ThreadPoolExecutor(1) as executor:
        save_version(cache, 2)
    assert [path.stem for path in found_paths] == [second]


def test_restart_keeps_snapshots_up_to_max_count(tmp_path):
    cache = SnapshotCache(tmp_path, 3)
    hashes = {save_version(cache, seed) for seed in range(3)}
    (tmp_path / ".crashed.tmp").touch()
    assert set(list_cached_hashes(SnapshotCache(tmp_path, 3), hashes)) == hashes
    cached_hashes = list_cached_hashes(SnapshotCache(tmp_path, 1), hashes)
    assert len(cached_hashes) == len(list(tmp_path.iterdir())) == 1


@pytest.mark.parametrize("offset", [0, 20, -5])
def test_corrupt_snapshot_is_removed(tmp_path, offset):
    cache = SnapshotCache(tmp_path, 1)
    weights_hash = save_version(cache, 0)
    path = cache.get_path(weights_hash)
    content = bytearray(path.read_bytes())
    content[offset] ^= 0x40
    path.write_bytes(content)
    assert cache.load(weights_hash) is None
    assert not path.exists()


def test_lost_file_is_a_cache_miss(tmp_path):
    cache = SnapshotCache(tmp_path, 1)
    weights_hash = save_version(cache, 0)
    cache.get_path(weights_hash).unlink()
    assert cache.get_path(weights_hash) is None


def test_wrong_or_malformed_hash_is_refused(tmp_path):
    cache = SnapshotCache(tmp_path, 1)
    with pytest.raises(ValueError, match="weights have hash"):
        cache.save(create_weights(0), "0" * 64)
    with pytest.raises(ValueError, match="invalid hash"):
        cache.load("../weights")


def test_no_flipped_header_bit_survives_a_load(tmp_path):
    """Replicas serve the file itself, and the weights hash does not cover all of its header."""
    cache = SnapshotCache(tmp_path, 1)
    weights_hash = save_version(cache, 0)
    path = cache.get_path(weights_hash)
    original = path.read_bytes()
    for offset in range(8 + int.from_bytes(original[:8], "little")):
        damaged = bytearray(original)
        damaged[offset] ^= 1
        path.write_bytes(damaged)
        assert SnapshotCache(tmp_path, 1).load(weights_hash) is None, offset


def test_only_a_few_snapshots_with_readers_outlast_their_eviction(tmp_path):
    cache, hashes = SnapshotCache(tmp_path, 2), []
    with contextlib.ExitStack() as stack:
        for seed in range(10):
            hashes.append(save_version(cache, seed))
            stack.enter_context(cache.retain_snapshot(hashes[-1]))
        assert cache.list_hashes() == hashes[-2 - MAX_RETAINED_COUNT :]
        assert len(list(tmp_path.iterdir())) == 2 + MAX_RETAINED_COUNT
    save_version(cache, 10)
    assert len(list(tmp_path.iterdir())) == 2
