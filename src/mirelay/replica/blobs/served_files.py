"""Verified files for downloads: blobs and rebuilt versions."""

import asyncio
import contextlib
import logging
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from weakref import WeakValueDictionary

from mirelay.client.public_errors import create_storage_error
from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import SNAPSHOT_INTERVAL
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import FrozenBlob
from mirelay.protocol.records import Version
from mirelay.replica.blobs.rebuilder import REBUILD_ERRORS, ArchiveRequiredError, VersionRebuilder
from mirelay.replica.blobs.repair import BlobRepair
from mirelay.replica.blobs.whole_model import list_model_parts
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.channel import FileRange
from mirelay.replica.serving.quotas import Quotas
from mirelay.storage.blobs import BlobStore, BlobUnavailableError
from mirelay.storage.snapshots import get_snapshot_path

_VERIFICATION_LIFETIME_S = 60.0
_MAX_VERIFIED_BYTES_PER_S = 5_000_000  # It extends that lifetime for a file above 300 MB.
_MAX_VERIFIED_FILE_COUNT = 1024
_SNAPSHOT_CHECK_INTERVAL_S = 1.0

_logger = logging.getLogger(__name__)


class _VerifiedFiles:
    """Files that were hashed recently and are unmodified, so that each range is served at once."""

    def __init__(self) -> None:
        self._records: OrderedDict[Path, tuple[int, float]] = OrderedDict()

    def __contains__(self, path: Path) -> bool:
        with contextlib.suppress(KeyError, OSError):
            change_time_ns, expiry_s = self._records[path]
            return time.monotonic() < expiry_s and path.stat().st_ctime_ns == change_time_ns
        return False

    def add_path(self, path: Path) -> bool:
        """Return False if `path` was deleted after its verification, as by garbage collection."""
        self._records.pop(path, None)
        try:
            status = path.stat()
        except OSError:
            return False
        lifetime_s = max(_VERIFICATION_LIFETIME_S, status.st_size // _MAX_VERIFIED_BYTES_PER_S)
        self._records[path] = (status.st_ctime_ns, time.monotonic() + lifetime_s)
        if len(self._records) > _MAX_VERIFIED_FILE_COUNT:
            self._records.popitem(last=False)
        return True


class ServedFiles:
    def __init__(
        self,
        runtime: ReplicaRuntime,
        blobs: BlobStore,
        rebuilder: VersionRebuilder,
        repair: BlobRepair,
        quotas: Quotas,
    ) -> None:
        self._runtime = runtime
        self._core = runtime.core
        self._blobs = blobs
        self._rebuilder = rebuilder
        self._scrubber = repair.scrubber
        self._quotas = quotas
        self._verified_files = _VerifiedFiles()
        # Each leaves at most one operation with a quota ahead of one without.
        self._limited_verification_lock = asyncio.Lock()
        self._limited_rebuild_lock = asyncio.Lock()
        self._limited_archive_lock = asyncio.Lock()
        self._verification_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        # By hash, so that the retries of a request do not download the same files concurrently.
        self._download_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def find_blob_path(self, blob_hash: str) -> Path | None:
        path = self._blobs.get_path(blob_hash)
        if path in self._verified_files:
            return path
        # Concurrent requests would otherwise occupy every thread with hashing the same file.
        async with self._verification_locks.setdefault(blob_hash, asyncio.Lock()):
            if path not in self._verified_files:
                try:
                    is_intact = await self._scrubber.verify_blob(blob_hash)
                except OSError as error:
                    raise create_storage_error(error) from error
                if not (is_intact and self._verified_files.add_path(path)):
                    return None
        return path

    async def list_model_parts(
        self, snapshot_path: Path, blobs: Sequence[FrozenBlob]
    ) -> list[bytes | FileRange]:
        paths = {}
        for blob in blobs:
            if (path := await self.find_blob_path(blob.blob.hash)) is None:
                raise RequestError(
                    ErrorCode.STORAGE_UNAVAILABLE,
                    f"This replica has no intact copy of {blob.blob.hash}.",
                )
            paths[blob] = path
        try:
            return await asyncio.to_thread(list_model_parts, snapshot_path, paths)
        except OSError as error:
            raise create_storage_error(error) from error

    async def fetch_archived_blob(
        self, state: LedgerState, blob_hash: str, quota_key: str | None
    ) -> Path:
        """Store a temporary copy, for a client that does not read the archive itself."""
        async with self._acquire_archive(blob_hash, quota_key):
            if path := await self.find_blob_path(blob_hash):
                return path
            try:
                blob = await self._rebuilder.fetch_archived_blob(state, blob_hash)
            except OSError as error:
                raise create_storage_error(error) from error
        self._runtime.record_stored_blob(blob)
        return self._blobs.get_path(blob_hash)

    async def get_version_path(
        self, state: LedgerState, version: int, quota_key: str | None = None
    ) -> Path:
        """A rebuild counts against the quotas of `quota_key`, unless newcomers need the version."""
        record = state.versions[version]
        if version == _get_recent_version(state):
            quota_key = None
        try:
            path = (
                self._find_verified_snapshot(record)
                or await self._verify_stored_snapshot(record, quota_key)
                or await self._rebuild_version(state, version, quota_key)
            )
        except REBUILD_ERRORS as error:
            if isinstance(error, BlobUnavailableError):
                with contextlib.suppress(OSError):
                    await self._scrubber.verify_blob(error.blob_hash)
            raise create_storage_error(error, f"rebuild version {version}") from error
        self._rebuilder.pin_version(record)
        return path

    def retain_version(self, version: Version) -> contextlib.AbstractContextManager[None]:
        return self._rebuilder.retain_version(version)

    async def get_stored_weights_path(self, weights_hash: str) -> Path:
        """For a peer. It needs no ledger, since this replica may be recovering too."""
        checkpoint_path = get_snapshot_path(self._rebuilder.checkpoints.directory, weights_hash)
        try:
            path = await self._verify_weights(weights_hash, checkpoint_path)
        except OSError as error:
            raise create_storage_error(error) from error
        if path is None:
            raise RequestError(ErrorCode.NOT_FOUND, f"No stored weights have hash {weights_hash}.")
        return path

    @contextlib.asynccontextmanager
    async def _acquire_archive(self, file_hash: str, quota_key: str | None) -> AsyncIterator[None]:
        async with (
            self._acquire_rebuilder(self._limited_archive_lock, quota_key),
            self._download_locks.setdefault(file_hash, asyncio.Lock()),
        ):
            yield

    @contextlib.asynccontextmanager
    async def _acquire_rebuilder(
        self, limited_lock: asyncio.Lock, quota_key: str | None
    ) -> AsyncIterator[None]:
        if quota_key is None:
            yield
            return
        rebuild_time = self._quotas.rebuild_time
        rebuild_time.check_quota(quota_key)
        with self._quotas.rebuilds.acquire(
            quota_key, has_priority=quota_key.startswith("Account ")
        ):
            async with limited_lock:
                rebuild_time.check_quota(quota_key)
                start_time = time.monotonic()
                try:
                    yield
                finally:
                    rebuild_time.charge_quota(quota_key, time.monotonic() - start_time)

    async def keep_recent_snapshot(self) -> None:
        """Keep the snapshot that newcomers start from ready, in the background."""
        while True:
            await asyncio.sleep(_SNAPSHOT_CHECK_INTERVAL_S)
            if not self._core.is_serving:
                continue
            state = self._core.get_ledger().state
            version = _get_recent_version(state)
            if self._rebuilder.find_path(state.versions[version]) is None:
                try:
                    await self.get_version_path(state, version)
                except RequestError as error:
                    _logger.warning("No snapshot of version %d: %s", version, error)

    def _find_verified_snapshot(self, version: Version) -> Path | None:
        path = self._rebuilder.find_path(version)
        return path if path is not None and path in self._verified_files else None

    async def _verify_stored_snapshot(self, record: Version, quota_key: str | None) -> Path | None:
        if (path := self._rebuilder.find_path(record)) is None:
            return None
        async with self._acquire_rebuilder(self._limited_verification_lock, quota_key):
            return await self._verify_weights(record.weights_hash, path)

    async def _verify_weights(self, weights_hash: str, expected_path: Path) -> Path | None:
        async with self._verification_locks.setdefault(weights_hash, asyncio.Lock()):
            if expected_path in self._verified_files:
                return expected_path
            path = await self._rebuilder.find_verified_path(weights_hash)
            return path if path and self._verified_files.add_path(path) else None

    async def _rebuild_version(
        self, state: LedgerState, version: int, quota_key: str | None
    ) -> Path:
        weights_hash = state.versions[version].weights_hash
        try:
            async with (
                self._acquire_rebuilder(self._limited_rebuild_lock, quota_key),
                self._verification_locks.setdefault(weights_hash, asyncio.Lock()),
            ):
                return await self._write_once(state, version, self._rebuilder.write_local_version)
        except ArchiveRequiredError:
            async with self._acquire_archive(weights_hash, quota_key):
                return await self._write_once(state, version, self._rebuilder.write_version)

    async def _write_once(
        self,
        state: LedgerState,
        version: int,
        write_version: Callable[[LedgerState, int], Awaitable[Path]],
    ) -> Path:
        if path := self._find_verified_snapshot(state.versions[version]):
            return path
        # This counts as a use, so that old versions do not evict the snapshot for newcomers.
        self._rebuilder.find_path(state.versions[_get_recent_version(state)])
        path = await write_version(state, version)
        self._verified_files.add_path(path)
        return path


def _get_recent_version(state: LedgerState) -> int:
    return state.head.version - state.head.version % SNAPSHOT_INTERVAL
