"""A snapshot stays until the reader that received its path can open it."""

from types import SimpleNamespace

from mirelay.storage import snapshots
from tests.support.models import create_stub_model


def test_pins_postpone_eviction_and_are_bounded(tmp_path, monkeypatch):
    monkeypatch.setattr(snapshots, "time", clock := SimpleNamespace(monotonic=lambda: 0.0))
    cache, weights, paths = snapshots.SnapshotCache(tmp_path, 1), create_stub_model().weights, []

    def save_pinned_snapshot():
        weights.parameters += 1
        paths.append(cache.save(weights, weights.compute_hash()))
        cache.pin_snapshot(weights.compute_hash())

    for _ in range(3):
        save_pinned_snapshot()
    assert [path.exists() for path in paths] == [False, True, True]
    clock.monotonic = lambda: 60.0
    save_pinned_snapshot()
    assert [path.exists() for path in paths] == [False, False, False, True]
