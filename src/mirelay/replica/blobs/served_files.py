"""Verified files for downloads: blobs, and versions rebuilt from this replica's own disk."""

import asyncio
import contextlib
import logging
import time
from collections import OrderedDict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from weakref import WeakValueDictionary

from mirelay.ledger.lineage import iterate_lineage
from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import SNAPSHOT_INTERVAL
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Version
from mirelay.replica.blobs.repair import BlobRepair
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.quotas import Quotas
from mirelay.storage.blobs import BlobCorruptError, BlobStore, BlobUnavailableError
from mirelay.storage.snapshots import SnapshotCache
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import apply_segments
from mirelay.weights.snapshot import load_weights

_VERIFICATION_LIFETIME_S = 60.0
_MAX_VERIFIED_FILE_COUNT = 1024
_SNAPSHOT_CHECK_INTERVAL_S = 1.0

_logger = logging.getLogger(__name__)


class _VerifiedFiles:
    """Files that were hashed recently and are unmodified, so that each range is served at once."""

    def __init__(self) -> None:
        self._records: OrderedDict[Path, tuple[int, float]] = OrderedDict()

    def __contains__(self, path: Path) -> bool:
        with contextlib.suppress(KeyError, FileNotFoundError):
            change_time_ns, expiry_s = self._records[path]
            return time.monotonic() < expiry_s and path.stat().st_ctime_ns == change_time_ns
        return False

    def add(self, path: Path) -> None:
        self._records.pop(path, None)
        self._records[path] = (path.stat().st_ctime_ns, time.monotonic() + _VERIFICATION_LIFETIME_S)
        if len(self._records) > _MAX_VERIFIED_FILE_COUNT:
            self._records.popitem(last=False)


class ServedFiles:
    def __init__(
        self,
        runtime: ReplicaRuntime,
        blobs: BlobStore,
        snapshots: SnapshotCache,
        repair: BlobRepair,
        quotas: Quotas,
    ) -> None:
        self._core = runtime.core
        self._blobs = blobs
        self._snapshots = snapshots
        self._scrubber = repair.scrubber
        self._quotas = quotas
        self._verified_files = _VerifiedFiles()
        self._rebuild_lock = asyncio.Lock()  # One copy of the weights in memory at a time.
        # Every thread that decodes keeps scratch arrays and a malloc arena with its peak usage.
        self._rebuild_thread = ThreadPoolExecutor(1, "rebuild")
        self._limited_rebuild_lock = asyncio.Lock()
        self._verification_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def find_blob_path(self, blob_hash: str) -> Path | None:
        path = self._blobs.get_path(blob_hash)
        if path in self._verified_files:
            return path
        # Concurrent requests would otherwise occupy every thread with hashing the same file.
        async with self._verification_locks.setdefault(blob_hash, asyncio.Lock()):
            if path not in self._verified_files:
                if not await self._scrubber.verify_blob(blob_hash):
                    return None
                self._verified_files.add(path)
        return path

    async def get_version_path(
        self, state: LedgerState, version: int, quota_key: str | None = None
    ) -> Path:
        """A rebuild counts against the quotas of `quota_key`, unless newcomers need the version."""
        if path := self._find_verified_snapshot(state.versions[version]):
            return path
        if quota_key is None or version == _get_recent_version(state):
            async with self._rebuild_lock:
                return await self._rebuild_version(state, version)
        rebuild_time = self._quotas.rebuild_time
        rebuild_time.check(quota_key)
        with self._quotas.rebuilds.acquire(quota_key):
            # The outer lock leaves at most one limited rebuild ahead of an unlimited one.
            async with self._limited_rebuild_lock, self._rebuild_lock:
                rebuild_time.check(quota_key)
                start_time = time.monotonic()
                try:
                    return await self._rebuild_version(state, version)
                finally:
                    rebuild_time.charge(quota_key, time.monotonic() - start_time)

    async def keep_recent_snapshot(self) -> None:
        """Keep the snapshot that newcomers start from ready, in the background."""
        while True:
            await asyncio.sleep(_SNAPSHOT_CHECK_INTERVAL_S)
            if not self._core.is_serving:
                continue
            state = self._core.get_ledger().state
            version = _get_recent_version(state)
            if self._snapshots.get_path(state.versions[version].weights_hash) is None:
                try:
                    await self.get_version_path(state, version)
                except RequestError as error:
                    _logger.warning("No snapshot of version %d: %s", version, error)

    def _find_verified_snapshot(self, version: Version) -> Path | None:
        path = self._snapshots.get_path(version.weights_hash)
        return path if path is not None and path in self._verified_files else None

    async def _rebuild_version(self, state: LedgerState, version: int) -> Path:
        if path := self._find_verified_snapshot(state.versions[version]):
            return path
        # This counts as a use, so that old versions do not evict the snapshot for newcomers.
        self._snapshots.get_path(state.versions[_get_recent_version(state)].weights_hash)
        try:
            path = await asyncio.wrap_future(
                self._rebuild_thread.submit(self._write_snapshot, state, version)
            )
        except (BlobUnavailableError, OSError) as error:
            if isinstance(error, BlobUnavailableError):
                await self._scrubber.verify_blob(error.blob_hash)
            raise RequestError(
                ErrorCode.STORAGE_UNAVAILABLE, f"Cannot rebuild version {version} now: {error}"
            ) from error
        self._verified_files.add(path)
        return path

    def _write_snapshot(self, state: LedgerState, version: int) -> Path:
        """Runs in a thread. It reads only `versions`, whose existing items never change."""
        later_versions: list[Version] = []
        for base in iterate_lineage(state.versions.__getitem__, version):
            if weights := self._snapshots.load(base.weights_hash):
                break
            if base.version:
                later_versions.append(base)
        else:
            weights = self._load_genesis_weights(state)
        parent_hash = base.weights_hash
        for item in reversed(later_versions):
            segments = (self._blobs.read(segment.hash) for segment in item.segments)
            apply_segments(weights, segments, parent_hash=parent_hash, turn_id=item.turn_id or 0)
            parent_hash = item.weights_hash
        return self._snapshots.get_path(parent_hash) or self._snapshots.save(weights, parent_hash)

    def _load_genesis_weights(self, state: LedgerState) -> Weights:
        blob_hash = state.genesis.weights.hash
        if not self._blobs.verify(blob_hash):
            raise BlobCorruptError(blob_hash)
        return load_weights(self._blobs.get_path(blob_hash))


def _get_recent_version(state: LedgerState) -> int:
    return state.head.version - state.head.version % SNAPSHOT_INTERVAL
