"""Rebuilds a version from the nearest full weights (journal/weight-checkpoints.md)."""

import asyncio
import errno
import os
import secrets
import shutil
from collections.abc import AsyncIterator, Sequence
from contextlib import AbstractContextManager, AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import cast

import aiohttp

from mirelay.client import mirrors
from mirelay.client.transfers import count_stored_bytes, read_verified_blob
from mirelay.ledger.lineage import (
    get_base_version,
    get_retention_interval,
    is_base_checkpoint,
    is_checkpoint,
)
from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import NO_TURN_ID
from mirelay.protocol.records import Archive, Version
from mirelay.protocol.types import BlobReference
from mirelay.replica.blobs.archive_selector import ArchiveSelector
from mirelay.replica.blobs.replay import ReplayProcess, TurnFiles, replay_turns, verify_snapshot
from mirelay.storage.blobs import BlobCorruptError, BlobStore, BlobUnavailableError
from mirelay.storage.files import TEMPORARY_SUFFIX, recreate_directory
from mirelay.storage.snapshots import SnapshotCache, get_snapshot_path

# `ValueError` means that an input changed after its verification, or that memory is faulty.
REBUILD_ERRORS = (BlobUnavailableError, MemoryError, OSError, ValueError)
_DOWNLOAD_TIMEOUT_S = 10.0
_MIN_SLOW_ATTEMPT_BYTES = 4 * 1024 * 1024  # A source that times out with fewer is left for another.
_SCAN_BATCH_LENGTH = 64
_DENSE_VERSION_COUNT = 384  # Exports and validators read these, so all their checkpoints stay.
_LOG_RESERVE_BYTES = 8 * 1024 * 1024  # A failed write of the log ends the replica.


class ArchiveRequiredError(Exception):
    """A rebuild needs the archived weights of `checkpoint`, or else the archived `blob_hashes`."""

    def __init__(self, checkpoint: Version | None, blob_hashes: Sequence[str] = ()) -> None:
        super().__init__(checkpoint, blob_hashes)
        self.checkpoint = checkpoint
        self.blob_hashes = blob_hashes


@dataclass
class _Downloads:
    paths: dict[str, Path] = field(default_factory=dict)  # By weights hash or blob hash.
    absent_version: int | None = None  # Of a checkpoint that the archive has no intact copy of.


class VersionRebuilder:
    """Selects and downloads the files that `process` decodes. It never loads weights itself.

    No lock is held during a download, whose duration another machine controls.
    """

    def __init__(
        self,
        blobs: BlobStore,
        snapshots: SnapshotCache,
        checkpoints: SnapshotCache,
        process: ReplayProcess,
    ) -> None:
        self.checkpoints = checkpoints
        self._blobs = blobs
        self._snapshots = snapshots
        self._process = process
        self._lock = asyncio.Lock()  # One replay at a time, so that none evicts another's base.
        self._archive_selector = ArchiveSelector()
        self._verification_lock = asyncio.Lock()  # Stored weights never wait for a replay.
        # Interrupted downloads of checkpoints that this replica keeps, by version number.
        self._partial_paths: dict[int, Path] = {}

    def find_path(self, version: Version) -> Path | None:
        """Return the path of stored weights, without verifying them."""
        weights_hash = version.weights_hash
        return self.checkpoints.get_path(weights_hash) or self._snapshots.get_path(weights_hash)

    async def find_verified_path(self, weights_hash: str) -> Path | None:
        """Return the path of stored and intact weights."""
        async with self._verification_lock:
            # A damaged checkpoint keeps its file: it may be the only copy, and the read at fault.
            path = get_snapshot_path(self.checkpoints.directory, weights_hash)
            if await asyncio.to_thread(os.path.exists, path):
                if await self._verify_weights(path, weights_hash):
                    self.checkpoints.record_snapshot(weights_hash)
                    return path
                self.checkpoints.invalidate_snapshot(weights_hash)
            if cached_path := self._snapshots.get_path(weights_hash):
                if await self._verify_weights(cached_path, weights_hash):
                    return cached_path
                await asyncio.to_thread(self._snapshots.delete, weights_hash)
        return None

    def pin_version(self, version: Version) -> None:
        self._snapshots.pin_snapshot(version.weights_hash)

    def retain_version(self, version: Version) -> AbstractContextManager[None]:
        return self._snapshots.retain_snapshot(version.weights_hash)

    async def write_version(self, state: LedgerState, version: int) -> Path:
        """Return the path of verified weights, or raise one of `REBUILD_ERRORS`."""
        downloads = _Downloads()
        async with AsyncExitStack() as stack:
            while True:
                try:
                    return await self._replay_version(state, version, downloads)
                except ArchiveRequiredError as required:
                    await self._download_required_files(state, required, downloads, stack)

    async def write_local_version(self, state: LedgerState, version: int) -> Path:
        """Like `write_version`, but raise `ArchiveRequiredError` instead of downloading."""
        return await self._replay_version(state, version, _Downloads())

    async def obtain_turn_files(
        self, state: LedgerState, lineage: Sequence[Version], stack: AsyncExitStack
    ) -> list[TurnFiles]:
        """Return those of each version after the first. They exist until `stack` closes."""
        downloads = _Downloads()
        try:
            await self._require_archived_segments(state, lineage[1:], downloads)
        except ArchiveRequiredError as required:
            await self._download_required_files(state, required, downloads, stack)
        return [self._get_turn_files(*pair, downloads) for pair in pairwise(lineage)]

    async def fetch_archived_blob(self, state: LedgerState, blob_hash: str) -> BlobReference:
        async with self._download_archived_blob(state, blob_hash) as path:
            await require_free_space(path.parent, size_bytes := path.stat().st_size)
            await asyncio.to_thread(self._blobs.put_file, path)
            return BlobReference(blob_hash, size_bytes)

    async def fetch_checkpoint(
        self,
        state: LedgerState,
        version: Version,
        session: aiohttp.ClientSession,
        peer_url: str,
        timeout_s: float,
    ) -> None:
        download = self._download_weights(state, version, session, peer_url, timeout_s)
        async with download as path, self._lock:
            await self._save_weights(state, version, self.checkpoints, path, ())

    async def _replay_version(
        self, state: LedgerState, version: int, downloads: _Downloads
    ) -> Path:
        async with self._lock:
            base, later_versions = state.versions[version], []
            while (path := await self._find_weights(state, base, downloads)) is None:
                later_versions.append(base)
                base = state.versions[get_base_version(base) or 0]
                if len(later_versions) % _SCAN_BATCH_LENGTH == 0:
                    await asyncio.sleep(0)  # A ledger from an earlier release has no checkpoints.
            await self._require_archived_segments(state, later_versions, downloads)
            self.pin_version(base)
            turns: list[TurnFiles] = []
            for item in (base, *reversed(later_versions)):
                if item is not base and item.segments:
                    turns.append(self._get_turn_files(base, item, downloads))
                is_stored = self.checkpoints.get_path(item.weights_hash) is not None
                if is_kept_checkpoint(state, item) and not is_stored:
                    path = await self._save_weights(state, item, self.checkpoints, path, turns)
                    turns = []
                base = item
            return self.find_path(base) or (
                await self._save_weights(state, base, self._snapshots, path, turns)
            )

    def _get_turn_files(self, parent: Version, item: Version, downloads: _Downloads) -> TurnFiles:
        segments = [
            (blob.hash, downloads.paths.get(blob.hash, self._blobs.get_path(blob.hash)))
            for blob in item.segments
        ]
        return TurnFiles(
            item.turn_id or NO_TURN_ID, parent.weights_hash, segments, item.scale_percent
        )

    async def _find_weights(
        self, state: LedgerState, version: Version, downloads: _Downloads
    ) -> Path | None:
        """Return the path of verified weights, or None if the replay starts at an older version."""
        genesis_blob, weights_hash = state.genesis.weights, version.weights_hash
        if path := await self.find_verified_path(weights_hash):
            return path
        if version.version == 0:
            if not await asyncio.to_thread(self._blobs.verify, genesis_blob.hash):
                raise BlobCorruptError(genesis_blob.hash)
            return self._blobs.get_path(genesis_blob.hash)
        if (
            version.version <= state.archived_count
            and is_checkpoint(version)
            and weights_hash not in downloads.paths
            and version.version != downloads.absent_version
            and not await self._has_local_inputs(state, version)
        ):
            raise ArchiveRequiredError(version)
        return downloads.paths.get(weights_hash)

    async def _has_local_inputs(self, state: LedgerState, version: Version) -> bool:
        """A restored backup can have the segments of archived versions instead of a checkpoint."""
        while all(self._blobs.contains(blob.hash) for blob in version.segments):
            version = state.versions[get_base_version(version) or 0]
            if version.version == 0 or self.find_path(version):
                return True
            if version.version % _SCAN_BATCH_LENGTH == 0:
                await asyncio.sleep(0)
        return False

    async def _require_archived_segments(
        self, state: LedgerState, versions: Sequence[Version], downloads: _Downloads
    ) -> None:
        if absent_hashes := [
            blob.hash
            for version in versions
            for blob in version.segments
            if version.version < state.archived_count
            and blob.hash not in downloads.paths
            and not await asyncio.to_thread(self._blobs.verify, blob.hash)
        ]:
            raise ArchiveRequiredError(None, absent_hashes)

    async def _download_required_files(
        self,
        state: LedgerState,
        required: ArchiveRequiredError,
        downloads: _Downloads,
        stack: AsyncExitStack,
    ) -> None:
        """The files exist until `stack` closes."""
        for blob_hash in required.blob_hashes:
            download = self._download_archived_blob(state, blob_hash)
            downloads.paths[blob_hash] = await stack.enter_async_context(download)
        if checkpoint := required.checkpoint:
            async with mirrors.create_mirror_session() as session:
                download_weights = partial(self._download_weights, state, checkpoint, session)
                try:
                    path = await self._archive_selector.fetch_file(
                        cast(Archive, state.archive).urls,
                        lambda url: stack.enter_async_context(download_weights(url)),
                    )
                    downloads.paths[checkpoint.weights_hash] = path
                except mirrors.MirrorMissError:
                    # Only one is skipped, so that no request replays the whole archive.
                    if downloads.absent_version is not None:
                        raise
                    downloads.absent_version = checkpoint.version

    async def _verify_weights(self, path: Path, weights_hash: str) -> bool:
        """The caller holds `_verification_lock`."""
        size_bytes = 0
        with suppress(OSError):  # The verification then fails too.
            size_bytes = (await asyncio.to_thread(path.stat)).st_size
        call = partial(verify_snapshot, path, weights_hash)
        return await self._process.run_call(call, size_bytes)

    async def _save_weights(
        self,
        state: LedgerState,
        version: Version,
        cache: SnapshotCache,
        base_path: Path,
        turns: Sequence[TurnFiles],
    ) -> Path:
        path = await asyncio.to_thread(cache.reserve_path, version.weights_hash)
        await require_free_space(cache.directory, state.genesis.weights.size_bytes)
        call = partial(replay_turns, base_path, turns, path, version.weights_hash)
        await self._process.run_call(call, state.genesis.weights.size_bytes)
        await asyncio.to_thread(cache.record_snapshot, version.weights_hash)
        for number in list(self._partial_paths):
            item = state.versions[number]
            if not is_kept_checkpoint(state, item) or self.checkpoints.get_path(item.weights_hash):
                await _delete_file(self._partial_paths.pop(number, None))
        return path

    @asynccontextmanager
    async def _download_weights(
        self,
        state: LedgerState,
        version: Version,
        session: aiohttp.ClientSession,
        base_url: str,
        timeout_s: float = _DOWNLOAD_TIMEOUT_S,
    ) -> AsyncIterator[Path]:
        """After a `MirrorError`, the next download of a kept checkpoint resumes, from any URL."""
        url = f"{base_url}/{mirrors.get_weights_key(version)}"
        size_bytes = state.genesis.weights.size_bytes
        partial_path = self._partial_paths.pop(version.version, None)
        path = partial_path or self._create_download_path()
        try:
            for is_resumed in (True, False) if partial_path else (False,):
                await require_free_space(path.parent, size_bytes - count_stored_bytes(path))
                await complete_file(session, url, path, size_bytes, timeout_s)
                async with self._verification_lock:
                    if await self._verify_weights(path, version.weights_hash):
                        break
                await _delete_file(path)
                if not is_resumed:  # Otherwise another source may have sent the wrong bytes.
                    raise mirrors.MirrorMissError(f"{url} is corrupt: it has other weights")
        except BaseException as error:
            is_resumable = isinstance(error, mirrors.MirrorError) and count_stored_bytes(path)
            if is_resumable and is_kept_checkpoint(state, version):
                self._partial_paths.setdefault(version.version, path)
            if self._partial_paths.get(version.version) != path:
                await _delete_file(path)
            raise
        try:
            yield path
        finally:
            await _delete_file(path)

    @asynccontextmanager
    async def _download_archived_blob(
        self, state: LedgerState, blob_hash: str
    ) -> AsyncIterator[Path]:
        key = mirrors.get_blob_key(blob_hash)
        if state.archive is None:
            raise mirrors.MirrorMissError(f"This replica knows no archive that has {key}.")
        max_bytes = max(parameters.max_upload_bytes for parameters in state.parameter_history)
        max_bytes += state.genesis.weights.size_bytes  # An inverse has more bits than a turn.
        path = self._create_download_path()
        await require_free_space(path.parent, max_bytes)

        async def download_blob(base_url: str) -> None:
            url = f"{base_url}/{key}"
            await _delete_file(path)  # The other store may have sent wrong bytes.
            async with mirrors.create_mirror_session() as session:
                await complete_file(session, url, path, max_bytes, _DOWNLOAD_TIMEOUT_S)
            try:
                await asyncio.to_thread(read_verified_blob, blob_hash, path)
            except ValueError as error:
                raise mirrors.MirrorError(f"{url} is corrupt: {error}") from error

        try:
            await self._archive_selector.fetch_file(state.archive.urls, download_blob)
            yield path
        finally:
            await _delete_file(path)

    def _create_download_path(self) -> Path:
        """The next start of the replica deletes a file with this name."""
        return self._snapshots.directory / f".{secrets.token_hex(8)}{TEMPORARY_SUFFIX}"


async def require_free_space(directory: Path, size_bytes: int) -> None:
    """Refuse a write that would fill the disk, even if only until its temporary file is deleted."""
    await asyncio.to_thread(recreate_directory, directory)
    free_bytes = (await asyncio.to_thread(shutil.disk_usage, directory)).free
    if free_bytes < (required_bytes := size_bytes + _LOG_RESERVE_BYTES):
        raise OSError(
            errno.ENOSPC,
            f"{os.strerror(errno.ENOSPC)}: {free_bytes} bytes are free, and the file and the "
            f"log's reserve require {required_bytes}",
        )


async def complete_file(
    session: aiohttp.ClientSession, url: str, path: Path, max_bytes: int, timeout_s: float
) -> None:
    """Resume an interrupted download for as long as it makes progress, but leave a trickle."""
    await asyncio.to_thread(recreate_directory, path.parent)
    await asyncio.to_thread(path.touch)
    while True:
        offset = count_stored_bytes(path)
        try:
            return await mirrors.append_from_url(session, url, path, max_bytes, timeout_s=timeout_s)
        except mirrors.MirrorError as error:
            min_bytes = _MIN_SLOW_ATTEMPT_BYTES if isinstance(error.__cause__, TimeoutError) else 1
            if count_stored_bytes(path) < offset + min_bytes:
                raise


async def _delete_file(path: Path | None) -> None:
    """Deleting a large file blocks."""
    if path is not None:
        await asyncio.to_thread(path.unlink, missing_ok=True)


def is_kept_checkpoint(state: LedgerState, version: Version) -> bool:
    """Version 0 needs none, because it is a blob."""
    if version.version < max(state.archived_count, 1) or not is_checkpoint(version):
        return False
    return (
        state.head.version - version.version < _DENSE_VERSION_COUNT
        or is_checkpoint(version, get_retention_interval(state.genesis))
        or is_base_checkpoint(version, state.archived_count)
    )
