"""A directory of full weights: a bounded cache, or a replica's checkpoints."""

import sys
import threading
from collections import OrderedDict
from pathlib import Path

from mirelay.storage.files import (
    create_directory,
    open_atomically,
    remove_temporary_files,
    write_gradually,
)
from mirelay.storage.hashes import check_hash, list_hash_names
from mirelay.weights.model_weights import Weights
from mirelay.weights.snapshot import SnapshotError, iterate_snapshot_parts, load_weights

_SUFFIX = ".safetensors"


def get_snapshot_path(directory: Path, weights_hash: str) -> Path:
    return directory / f"{check_hash(weights_hash)}{_SUFFIX}"


def read_snapshot(path: Path, weights_hash: str) -> Weights | None:
    """Return None if the file is absent or malformed, or does not have `weights_hash`."""
    try:
        weights = load_weights(path)
    except (SnapshotError, FileNotFoundError):
        return None
    return weights if weights.compute_hash() == weights_hash else None


def write_snapshot(path: Path, weights: Weights, weights_hash: str) -> None:
    """Write `path` atomically, unless `weights` do not have `weights_hash`."""
    if (actual_hash := weights.compute_hash()) != weights_hash:
        raise ValueError(f"weights have hash {actual_hash}, expected {weights_hash}")
    with open_atomically(path) as file:
        write_gradually(file, iterate_snapshot_parts(weights))


class SnapshotCache:
    """Snapshots by weights hash, with least-recently-used eviction above `max_count`.

    Methods are thread-safe. A later `save` may evict a returned path, but a file that is already
    open stays readable. A directory has one instance at a time.
    """

    def __init__(self, directory: Path, max_count: int = sys.maxsize) -> None:
        if max_count < 1:
            raise ValueError(f"max_count is {max_count}, expected at least 1")
        self.directory = directory
        self._max_count = max_count
        # Never held while a snapshot is deleted, because an event loop calls `get_path`.
        self._lock = threading.Lock()
        create_directory(directory)
        remove_temporary_files(directory)
        # Recency is kept in memory, so a clock jump cannot evict the newest entry. Modification
        # times only order the entries of an earlier process.
        hashes = list_hash_names(directory, _SUFFIX)
        hashes.sort(key=lambda weights_hash: self._build_path(weights_hash).stat().st_mtime_ns)
        self._recency = OrderedDict.fromkeys(hashes)
        self._evict_excess(self._max_count)

    def save(self, weights: Weights, weights_hash: str) -> Path:
        """Atomically store `weights` and return the path of the snapshot."""
        path = self.reserve_path(weights_hash)
        write_snapshot(path, weights, weights_hash)
        self.record_snapshot(weights_hash)
        return path

    def reserve_path(self, weights_hash: str) -> Path:
        """Evict before a write to the returned path, so that its temporary file counts too."""
        self._evict_excess(self._max_count - 1)
        return self._build_path(weights_hash)

    def record_snapshot(self, weights_hash: str) -> None:
        """Add the snapshot that was written to the path from `reserve_path`."""
        with self._lock:
            self._recency[weights_hash] = None
            self._recency.move_to_end(weights_hash)
        self._evict_excess(self._max_count)

    def load(self, weights_hash: str) -> Weights | None:
        """Return verified weights, or None if the snapshot is absent or was corrupt."""
        if (path := self.get_path(weights_hash)) is None:
            return None
        if (weights := read_snapshot(path, weights_hash)) is None:
            self.delete(weights_hash)
        return weights

    def delete(self, weights_hash: str) -> None:
        with self._lock:
            self._recency.pop(weights_hash, None)
        self._build_path(weights_hash).unlink(missing_ok=True)

    def list_hashes(self) -> list[str]:
        with self._lock:
            return list(self._recency)

    def get_path(self, weights_hash: str) -> Path | None:
        """Return the path of a cached snapshot without verifying it. This counts as a use."""
        path = self._build_path(weights_hash)
        with self._lock:
            if weights_hash not in self._recency:
                return None
            if not path.exists():
                del self._recency[weights_hash]
                return None
            self._recency.move_to_end(weights_hash)
        return path

    def _build_path(self, weights_hash: str) -> Path:
        return get_snapshot_path(self.directory, weights_hash)

    def _evict_excess(self, max_count: int) -> None:
        with self._lock:
            excess_count = len(self._recency) - max_count
            evicted_hashes = [self._recency.popitem(last=False)[0] for _ in range(excess_count)]
        for weights_hash in evicted_hashes:
            self._build_path(weights_hash).unlink(missing_ok=True)
