"""Rebuilds a version from the nearest full weights (journal/weight-checkpoints.md)."""

import asyncio
import tempfile
from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial
from pathlib import Path

import aiohttp

from mirelay.client import mirrors
from mirelay.client.transfers import read_verified_blob
from mirelay.ledger.lineage import get_base_version, is_checkpoint
from mirelay.ledger.state import LedgerState
from mirelay.protocol.records import Version
from mirelay.protocol.types import BlobReference
from mirelay.replica.blobs.replay import ReplayProcess, TurnFiles, replay_turns, verify_snapshot
from mirelay.storage.blobs import BlobCorruptError, BlobStore
from mirelay.storage.files import TEMPORARY_SUFFIX
from mirelay.storage.snapshots import SnapshotCache

_DOWNLOAD_TIMEOUT_S = 10.0
_SCAN_BATCH_LENGTH = 64


class VersionRebuilder:
    """Selects and downloads the files that `process` decodes. It never loads weights itself."""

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
        self._lock = asyncio.Lock()  # For `process`, and against the eviction of a base.

    def find_path(self, version: Version) -> Path | None:
        """Return the path of stored weights, without verifying them."""
        weights_hash = version.weights_hash
        return self.checkpoints.get_path(weights_hash) or self._snapshots.get_path(weights_hash)

    async def write_version(self, state: LedgerState, version: int) -> Path:
        """Return the path of verified weights, or raise `BlobUnavailableError` or `OSError`."""
        async with self._lock, AsyncExitStack() as downloads:
            base, later_versions = state.versions[version], []
            while (path := await self._find_weights(state, base, downloads)) is None:
                later_versions.append(base)
                base = state.versions[get_base_version(base) or 0]
                if len(later_versions) % _SCAN_BATCH_LENGTH == 0:
                    await asyncio.sleep(0)  # A ledger from an earlier release has no checkpoints.
            turns: list[TurnFiles] = []
            for item in (base, *reversed(later_versions)):
                if item is not base and item.turn_id is not None:
                    segments = [
                        (blob.hash, await self._find_segment(state, item, blob.hash, downloads))
                        for blob in item.segments
                    ]
                    turns.append(TurnFiles(item.turn_id, base.weights_hash, segments))
                is_stored = self.checkpoints.get_path(item.weights_hash) is not None
                if is_kept_checkpoint(state, item) and not is_stored:
                    path = await self._save_weights(state, item, self.checkpoints, path, turns)
                    turns = []
                base = item
            return self.find_path(base) or (
                await self._save_weights(state, base, self._snapshots, path, turns)
            )

    async def fetch_archived_blob(self, state: LedgerState, blob_hash: str) -> BlobReference:
        async with self._download_archived_blob(state, blob_hash) as path:
            await asyncio.to_thread(self._blobs.put_file, path)
            return BlobReference(blob_hash, path.stat().st_size)

    async def fetch_checkpoint(
        self, state: LedgerState, version: Version, session: aiohttp.ClientSession, peer_url: str
    ) -> None:
        async with self._lock, self._download_weights(state, version, session, peer_url) as path:
            await self._save_weights(state, version, self.checkpoints, path, ())

    async def _find_weights(
        self, state: LedgerState, version: Version, downloads: AsyncExitStack
    ) -> Path | None:
        """Return the path of verified weights. A download exists until `downloads` closes."""
        for cache in (self.checkpoints, self._snapshots):
            if path := cache.get_path(version.weights_hash):
                if await self._verify_weights(state, version, path):
                    return path
                await asyncio.to_thread(cache.delete, version.weights_hash)
        if version.version == 0:
            genesis_hash = state.genesis.weights.hash
            if not await asyncio.to_thread(self._blobs.verify, genesis_hash):
                raise BlobCorruptError(genesis_hash)
            return self._blobs.get_path(genesis_hash)
        if not (
            state.archive and version.version <= state.archived_count and is_checkpoint(version)
        ):
            return None
        async with mirrors.create_mirror_session() as session:
            download = self._download_weights(state, version, session, state.archive.url)
            return await downloads.enter_async_context(download)

    async def _find_segment(
        self, state: LedgerState, version: Version, blob_hash: str, downloads: AsyncExitStack
    ) -> Path:
        is_archived = version.version < state.archived_count
        if is_archived and not await asyncio.to_thread(self._blobs.verify, blob_hash):
            download = self._download_archived_blob(state, blob_hash)
            return await downloads.enter_async_context(download)
        return self._blobs.get_path(blob_hash)

    async def _verify_weights(self, state: LedgerState, version: Version, path: Path) -> bool:
        call = partial(verify_snapshot, path, version.weights_hash)
        return await self._process.run_call(call, state.genesis.weights.size_bytes)

    async def _save_weights(
        self,
        state: LedgerState,
        version: Version,
        cache: SnapshotCache,
        base_path: Path,
        turns: Sequence[TurnFiles],
    ) -> Path:
        path = await asyncio.to_thread(cache.reserve_path, version.weights_hash)
        call = partial(replay_turns, base_path, turns, path, version.weights_hash)
        await self._process.run_call(call, state.genesis.weights.size_bytes)
        await asyncio.to_thread(cache.record_snapshot, version.weights_hash)
        return path

    @asynccontextmanager
    async def _download_weights(
        self, state: LedgerState, version: Version, session: aiohttp.ClientSession, base_url: str
    ) -> AsyncIterator[Path]:
        url = f"{base_url}/{mirrors.get_weights_key(version)}"
        async with self._download_file(session, url, state.genesis.weights.size_bytes) as path:
            if not await self._verify_weights(state, version, path):
                raise mirrors.MirrorError(f"{url} is corrupt: its weights do not have that hash")
            yield path

    @asynccontextmanager
    async def _download_archived_blob(
        self, state: LedgerState, blob_hash: str
    ) -> AsyncIterator[Path]:
        key = mirrors.get_blob_key(blob_hash)
        if state.archive is None:
            raise mirrors.MirrorMissError(f"This replica knows no archive that has {key}.")
        url = f"{state.archive.url}/{key}"
        max_bytes = max(parameters.max_upload_bytes for parameters in state.parameter_history)
        async with (
            mirrors.create_mirror_session() as session,
            self._download_file(session, url, max_bytes) as path,
        ):
            try:
                await asyncio.to_thread(read_verified_blob, blob_hash, path)
            except ValueError as error:
                raise mirrors.MirrorError(f"{url} is corrupt: {error}") from error
            yield path

    @asynccontextmanager
    async def _download_file(
        self, session: aiohttp.ClientSession, url: str, max_bytes: int
    ) -> AsyncIterator[Path]:
        with tempfile.NamedTemporaryFile(
            suffix=TEMPORARY_SUFFIX, prefix=".", dir=self._snapshots.directory
        ) as file:
            path = Path(file.name)
            await mirrors.append_from_url(
                session, url, path, max_bytes, timeout_s=_DOWNLOAD_TIMEOUT_S
            )
            yield path
            await asyncio.to_thread(file.close)  # Deleting a large file blocks.


def is_kept_checkpoint(state: LedgerState, version: Version) -> bool:
    """Version 0 needs none, because it is a blob."""
    return version.version >= max(state.archived_count, 1) and is_checkpoint(version)
