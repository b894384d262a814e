"""Rebuilds a version from the nearest full weights (journal/weight-checkpoints.md)."""

import asyncio
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import aiohttp

from mirelay.client import mirrors
from mirelay.client.transfers import read_verified_blob, read_verified_weights
from mirelay.ledger.lineage import get_base_version, is_checkpoint
from mirelay.ledger.state import LedgerState
from mirelay.protocol.records import Version
from mirelay.protocol.types import BlobReference, T
from mirelay.storage.blobs import BlobCorruptError, BlobStore, BlobUnavailableError
from mirelay.storage.files import TEMPORARY_SUFFIX
from mirelay.storage.snapshots import SnapshotCache
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import apply_segments
from mirelay.weights.snapshot import load_weights

_DOWNLOAD_TIMEOUT_S = 10.0


class VersionRebuilder:
    """Its thread reads only those parts of a `LedgerState` whose existing items never change."""

    def __init__(
        self, blobs: BlobStore, snapshots: SnapshotCache, checkpoints: SnapshotCache
    ) -> None:
        self.checkpoints = checkpoints
        self._blobs = blobs
        self._snapshots = snapshots
        # Every thread that decodes keeps scratch arrays and a malloc arena with its peak usage.
        self._thread = ThreadPoolExecutor(1, "rebuild")

    def find_path(self, version: Version) -> Path | None:
        """Return the path of stored weights, without verifying them."""
        weights_hash = version.weights_hash
        return self.checkpoints.get_path(weights_hash) or self._snapshots.get_path(weights_hash)

    async def write_version(self, state: LedgerState, version: int) -> Path:
        """Return the path of verified weights, or raise `BlobUnavailableError` or `OSError`."""
        return await self._run_in_thread(lambda: self._write_version(state, version))

    async def fetch_archived_blob(self, state: LedgerState, blob_hash: str) -> BlobReference:
        def store_blob() -> BlobReference:
            data = self._read_archived_blob(state, blob_hash)
            return BlobReference(self._blobs.put(data), len(data))

        return await self._run_in_thread(store_blob)

    async def fetch_checkpoint(
        self, state: LedgerState, version: Version, session: aiohttp.ClientSession, peer_url: str
    ) -> None:
        def save_weights(path: Path) -> None:
            self.checkpoints.save(load_weights(path), version.weights_hash)

        url = f"{peer_url}/{mirrors.get_weights_key(version)}"
        await self._download_file(session, url, state.genesis.weights.size_bytes, save_weights)

    async def _run_in_thread(self, function: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self._thread.submit(function))

    def _write_version(self, state: LedgerState, version: int) -> Path:
        base, later_versions = state.versions[version], []
        while (weights := self._load_weights(state, base)) is None:
            later_versions.append(base)
            base = state.versions[get_base_version(base) or 0]
        self._save_checkpoint(state, base, weights)
        for item in reversed(later_versions):
            if item.turn_id is not None:
                segments = (self._read_segment(state, item, blob) for blob in item.segments)
                apply_segments(
                    weights, segments, parent_hash=base.weights_hash, turn_id=item.turn_id
                )
            self._save_checkpoint(state, item, weights)
            base = item
        return self.find_path(base) or self._snapshots.save(weights, base.weights_hash)

    def _load_weights(self, state: LedgerState, version: Version) -> Weights | None:
        weights_hash = version.weights_hash
        if weights := self.checkpoints.load(weights_hash) or self._snapshots.load(weights_hash):
            return weights
        genesis_blob = state.genesis.weights
        if version.version == 0:
            if not self._blobs.verify(genesis_blob.hash):
                raise BlobCorruptError(genesis_blob.hash)
            return load_weights(self._blobs.get_path(genesis_blob.hash))
        if version.version > state.archived_count or not is_checkpoint(version):
            return None
        key, read = mirrors.get_weights_key(version), partial(read_verified_weights, weights_hash)
        return self._read_archive(state, key, genesis_blob.size_bytes, read)

    def _save_checkpoint(self, state: LedgerState, version: Version, weights: Weights) -> None:
        weights_hash = version.weights_hash
        if is_kept_checkpoint(state, version) and not self.checkpoints.get_path(weights_hash):
            self.checkpoints.save(weights, weights_hash)

    def _read_segment(self, state: LedgerState, version: Version, blob: BlobReference) -> bytes:
        try:
            return self._blobs.read(blob.hash)
        except BlobUnavailableError:
            if version.version >= state.archived_count:
                raise
        return self._read_archived_blob(state, blob.hash)

    def _read_archived_blob(self, state: LedgerState, blob_hash: str) -> bytes:
        max_bytes = max(parameters.max_upload_bytes for parameters in state.parameter_history)
        key, read = mirrors.get_blob_key(blob_hash), partial(read_verified_blob, blob_hash)
        return self._read_archive(state, key, max_bytes, read)

    def _read_archive(
        self, state: LedgerState, key: str, max_bytes: int, read_verified: Callable[[Path], T]
    ) -> T:
        async def download_file(url: str) -> T:
            async with mirrors.create_mirror_session() as session:
                return await self._download_file(session, url, max_bytes, read_verified)

        if state.archive is None:
            raise mirrors.MirrorMissError(f"This replica knows no archive that has {key}.")
        return asyncio.run(download_file(f"{state.archive.url}/{key}"))

    async def _download_file(
        self,
        session: aiohttp.ClientSession,
        url: str,
        max_bytes: int,
        read_verified: Callable[[Path], T],
    ) -> T:
        with tempfile.NamedTemporaryFile(
            suffix=TEMPORARY_SUFFIX, prefix=".", dir=self._snapshots.directory
        ) as file:
            path = Path(file.name)
            await mirrors.append_from_url(
                session, url, path, max_bytes, timeout_s=_DOWNLOAD_TIMEOUT_S
            )
            try:
                return await asyncio.to_thread(read_verified, path)
            except ValueError as error:
                raise mirrors.MirrorError(f"{url} is corrupt: {error}") from error


def is_kept_checkpoint(state: LedgerState, version: Version) -> bool:
    """Version 0 needs none, because it is a blob."""
    return version.version >= max(state.archived_count, 1) and is_checkpoint(version)
