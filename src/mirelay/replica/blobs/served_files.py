"""Verified files for downloads: blobs and rebuilt versions."""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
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
from mirelay.replica.serving.file_ranges import describe_file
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
        self._records: OrderedDict[Path, tuple[FileRange, int, float]] = OrderedDict()

    def find_file(self, path: Path) -> FileRange | None:
        with contextlib.suppress(KeyError, OSError):
            file, change_time_ns, expiry_s = self._records[path]
            if time.monotonic() < expiry_s and path.stat().st_ctime_ns == change_time_ns:
                return file
        return None

    async def verify_file(
        self, path: Path, find_intact_path: Callable[[], Awaitable[Path | None]]
    ) -> FileRange | None:
        """`path` is the expected result of `find_intact_path`, which hashes the file."""
        self._records.pop(path, None)
        file, change_time_ns = None, 0
        with contextlib.suppress(OSError):  # `find_intact_path` handles the cause.
            change_time_ns = (await asyncio.to_thread(path.stat)).st_ctime_ns
            file = await asyncio.to_thread(describe_file, path)
        if (intact_path := await find_intact_path()) is None:
            return None
        if intact_path != path:
            return await self.verify_file(intact_path, find_intact_path)
        # Garbage collection may have deleted it since.
        if file is None or not await asyncio.to_thread(os.path.exists, path):
            return None
        lifetime_s = max(_VERIFICATION_LIFETIME_S, file.stop // _MAX_VERIFIED_BYTES_PER_S)
        self._records[path] = (file, change_time_ns, time.monotonic() + lifetime_s)
        if len(self._records) > _MAX_VERIFIED_FILE_COUNT:
            self._records.popitem(last=False)
        return file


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
        self._requested_version = -math.inf  # Of the last recent snapshot that a client requested.
        # Each leaves at most one operation with a quota ahead of one without.
        self._limited_verification_lock = asyncio.Lock()
        self._limited_rebuild_lock = asyncio.Lock()
        self._limited_archive_lock = asyncio.Lock()
        self._verification_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        # By hash, so that the retries of a request do not download the same files concurrently.
        self._download_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def find_blob_file(self, blob_hash: str) -> FileRange | None:
        path = self._blobs.get_path(blob_hash)

        async def find_intact_path() -> Path | None:
            try:
                return path if await self._scrubber.verify_blob(blob_hash) else None
            except OSError as error:
                raise create_storage_error(error) from error

        if file := self._verified_files.find_file(path):
            return file
        # Concurrent requests would otherwise occupy every thread with hashing the same file.
        async with self._verification_locks.setdefault(blob_hash, asyncio.Lock()):
            file = self._verified_files.find_file(path)
            return file or await self._verified_files.verify_file(path, find_intact_path)

    async def list_model_parts(
        self, snapshot: FileRange, blobs: Sequence[FrozenBlob]
    ) -> list[bytes | FileRange]:
        files = {blob: await self._get_blob_file(blob.blob.hash) for blob in blobs}
        return await list_model_parts(snapshot, files)

    async def fetch_archived_blob(
        self, state: LedgerState, blob_hash: str, quota_key: str | None
    ) -> FileRange:
        """Store a temporary copy, for a client that does not read the archive itself."""
        async with self._acquire_archive(blob_hash, quota_key):
            if file := await self.find_blob_file(blob_hash):
                return file
            try:
                blob = await self._rebuilder.fetch_archived_blob(state, blob_hash)
            except OSError as error:
                raise create_storage_error(error) from error
        self._runtime.record_stored_blob(blob)
        return await self._get_blob_file(blob_hash)

    async def get_version_file(
        self, state: LedgerState, version: int, quota_key: str | None = None
    ) -> FileRange:
        """A rebuild counts against the quotas of `quota_key`, unless newcomers need the version."""
        record = state.versions[version]
        if version == _get_recent_version(state) and quota_key is not None:
            quota_key, self._requested_version = None, version
        try:
            file = (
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
        return file

    def retain_version(self, version: Version) -> contextlib.AbstractContextManager[None]:
        return self._rebuilder.retain_version(version)

    async def get_stored_weights_file(self, weights_hash: str) -> FileRange:
        """For a peer. It needs no ledger, since this replica may be recovering too."""
        checkpoint_path = get_snapshot_path(self._rebuilder.checkpoints.directory, weights_hash)
        try:
            file = await self._verify_weights(weights_hash, checkpoint_path)
        except OSError as error:
            raise create_storage_error(error) from error
        if file is None:
            raise RequestError(ErrorCode.NOT_FOUND, f"No stored weights have hash {weights_hash}.")
        return file

    async def _get_blob_file(self, blob_hash: str) -> FileRange:
        if (file := await self.find_blob_file(blob_hash)) is None:
            raise RequestError(
                ErrorCode.STORAGE_UNAVAILABLE, f"This replica has no intact copy of {blob_hash}."
            )
        return file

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
        """Keep the snapshot that newcomers start from ready, unless they get it from mirrors."""
        while True:
            await asyncio.sleep(_SNAPSHOT_CHECK_INTERVAL_S)
            if not self._core.is_serving:
                continue
            state = self._core.get_ledger().state
            version = _get_recent_version(state)
            has_mirror = state.mirror_urls or state.archive_policy
            if has_mirror and version > self._requested_version + SNAPSHOT_INTERVAL:
                continue
            if self._rebuilder.find_path(state.versions[version]) is None:
                try:
                    await self.get_version_file(state, version)
                except RequestError as error:
                    _logger.warning("No snapshot of version %d: %s", version, error)

    def _find_verified_snapshot(self, version: Version) -> FileRange | None:
        path = self._rebuilder.find_path(version)
        return None if path is None else self._verified_files.find_file(path)

    async def _verify_stored_snapshot(
        self, record: Version, quota_key: str | None
    ) -> FileRange | None:
        if (path := self._rebuilder.find_path(record)) is None:
            return None
        async with self._acquire_rebuilder(self._limited_verification_lock, quota_key):
            return await self._verify_weights(record.weights_hash, path)

    async def _verify_weights(self, weights_hash: str, expected_path: Path) -> FileRange | None:
        async with self._verification_locks.setdefault(weights_hash, asyncio.Lock()):
            file = self._verified_files.find_file(expected_path)
            return file or await self._hash_weights(weights_hash, expected_path)

    async def _hash_weights(self, weights_hash: str, expected_path: Path) -> FileRange | None:
        find_intact_path = partial(self._rebuilder.find_verified_path, weights_hash)
        return await self._verified_files.verify_file(expected_path, find_intact_path)

    async def _rebuild_version(
        self, state: LedgerState, version: int, quota_key: str | None
    ) -> FileRange:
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
    ) -> FileRange:
        record = state.versions[version]
        if file := self._find_verified_snapshot(record):
            return file
        # This counts as a use, so that old versions do not evict the snapshot for newcomers.
        self._rebuilder.find_path(state.versions[_get_recent_version(state)])
        path = await write_version(state, version)
        with self._rebuilder.retain_version(record):
            file = await self._hash_weights(record.weights_hash, path)
        if file is None:
            raise RequestError(
                ErrorCode.STORAGE_UNAVAILABLE, f"The rebuilt file of version {version} is damaged."
            )
        return file


def _get_recent_version(state: LedgerState) -> int:
    return state.head.version - state.head.version % SNAPSHOT_INTERVAL
