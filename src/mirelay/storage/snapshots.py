"""A directory of full weights: a bounded cache, or a replica's checkpoints."""

import itertools
import os
import sys
import threading
import time
from collections import Counter, OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from mirelay.storage.files import (
    create_directory,
    is_unreadable_file_error,
    open_atomically,
    recreate_directory,
    remove_temporary_files,
    write_gradually,
)
from mirelay.storage.hashes import check_hash, list_hash_names
from mirelay.weights.model_weights import Weights
from mirelay.weights.snapshot import SnapshotError, iterate_snapshot_parts, load_weights

_SUFFIX = ".safetensors"
_HEADER_LENGTH_BYTES = 8
_MAX_HEADER_BYTES = 100_000_000  # The limit of the safetensors format.
_PIN_DURATION_S = 2.0
MAX_RETAINED_COUNT = 4  # Snapshots that stay beyond `max_count`, because downloads read them.


def get_snapshot_path(directory: Path, weights_hash: str) -> Path:
    return directory / f"{check_hash(weights_hash)}{_SUFFIX}"


def read_snapshot(path: Path, weights_hash: str) -> Weights | None:
    """Return None if the file is absent, unreadable or malformed, or lacks `weights_hash`."""
    try:
        # safetensors maps the header, and an unreadable page of a mapping raises SIGBUS.
        with path.open("rb") as file:
            header_bytes = int.from_bytes(file.read(_HEADER_LENGTH_BYTES), "little")
            file.read(min(header_bytes, _MAX_HEADER_BYTES))
        weights = load_weights(path)
    except SnapshotError:
        return None
    except OSError as error:
        if not is_unreadable_file_error(error):
            raise
        return None
    return weights if weights.compute_hash() == weights_hash else None


def write_snapshot(path: Path, weights: Weights, weights_hash: str) -> None:
    """Write `path` atomically, unless `weights` do not have `weights_hash`."""
    if (actual_hash := weights.compute_hash()) != weights_hash:
        raise ValueError(f"weights have hash {actual_hash}, expected {weights_hash}")
    with open_atomically(path) as file:
        write_gradually(file, iterate_snapshot_parts(weights.omit_frozen()))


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
        self._pin_expiries_s: OrderedDict[str, float] = OrderedDict()
        self._reader_counts: Counter[str] = Counter()
        create_directory(directory)
        remove_temporary_files(directory)
        # Recency is kept in memory, so a clock jump cannot evict the newest entry. Modification
        # times only order the entries of an earlier process.
        mtimes_ns: dict[str, int] = {}
        for weights_hash in list_hash_names(directory, _SUFFIX):
            try:
                mtimes_ns[weights_hash] = self._build_path(weights_hash).stat().st_mtime_ns
            except OSError as error:
                if not is_unreadable_file_error(error):
                    raise
        self._recency = OrderedDict.fromkeys(sorted(mtimes_ns, key=mtimes_ns.__getitem__))
        self._evict_excess(self._max_count)

    def save(self, weights: Weights, weights_hash: str) -> Path:
        """Atomically store `weights` and return the path of the snapshot."""
        path = self.reserve_path(weights_hash)
        write_snapshot(path, weights, weights_hash)
        self.record_snapshot(weights_hash)
        return path

    def reserve_path(self, weights_hash: str) -> Path:
        """Evict before a write to the returned path, so that its temporary file counts too."""
        recreate_directory(self.directory)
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

    def pin_snapshot(self, weights_hash: str) -> None:
        """Postpone its eviction until a reader has opened it. The last `max_count` pins count."""
        with self._lock:
            self._pin_expiries_s[weights_hash] = time.monotonic() + _PIN_DURATION_S
            self._pin_expiries_s.move_to_end(weights_hash)
            if len(self._pin_expiries_s) > self._max_count:
                self._pin_expiries_s.popitem(last=False)

    @contextmanager
    def retain_snapshot(self, weights_hash: str) -> Iterator[None]:
        """Postpone its eviction, unless `MAX_RETAINED_COUNT` more recently used ones need that."""
        with self._lock:
            self._reader_counts[weights_hash] += 1
        try:
            yield
        finally:
            with self._lock:
                self._reader_counts -= Counter([weights_hash])

    def invalidate_snapshot(self, weights_hash: str) -> None:
        """Treat the snapshot as absent until `record_snapshot`, but keep its file."""
        with self._lock:
            self._recency.pop(weights_hash, None)

    def delete(self, weights_hash: str) -> None:
        self.invalidate_snapshot(weights_hash)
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
            if not os.path.exists(path):  # noqa: PTH110 (`Path.exists` raises after EIO)
                del self._recency[weights_hash]
                return None
            self._recency.move_to_end(weights_hash)
        return path

    def _build_path(self, weights_hash: str) -> Path:
        return get_snapshot_path(self.directory, weights_hash)

    def _evict_excess(self, max_count: int) -> None:
        with self._lock:
            now = time.monotonic()
            excess = itertools.islice(self._recency, max(len(self._recency) - max_count, 0))
            unpinned = [item for item in excess if self._pin_expiries_s.get(item, now) <= now]
            retained = [item for item in unpinned if item in self._reader_counts]
            evicted_hashes = set(unpinned).difference(retained[-MAX_RETAINED_COUNT:])
            for weights_hash in evicted_hashes:
                del self._recency[weights_hash]
        for weights_hash in evicted_hashes:
            self._build_path(weights_hash).unlink(missing_ok=True)
