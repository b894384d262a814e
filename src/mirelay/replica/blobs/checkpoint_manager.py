"""Writes, repairs and deletes checkpoints in the background (journal/weight-checkpoints.md)."""

import asyncio
import contextlib
import logging
import time
from typing import NoReturn

import aiohttp

from mirelay.client.mirrors import MirrorError
from mirelay.ledger.lineage import is_base_checkpoint
from mirelay.ledger.state import LedgerState
from mirelay.protocol.records import Version
from mirelay.replica.blobs.rebuilder import VersionRebuilder, is_kept_checkpoint
from mirelay.replica.core import ReplicaCore
from mirelay.storage.blobs import BlobUnavailableError

_CHECK_INTERVAL_S = 1.0
_RESCAN_INTERVAL_S = 600.0
_SCAN_BATCH_LENGTH = 64

_logger = logging.getLogger(__name__)


class CheckpointManager:
    """A scan verifies the base checkpoints, which local blobs cannot rebuild."""

    def __init__(
        self, core: ReplicaCore, rebuilder: VersionRebuilder, session: aiohttp.ClientSession
    ) -> None:
        self._core = core
        self._rebuilder = rebuilder
        self._session = session
        self._first_version = 0  # Of the last complete scan.
        self._next_version = 0
        self._rescan_time = 0.0
        self._problem: str | None = "the checkpoints are not verified yet"

    def describe_missing_base(self) -> str | None:
        """Return why this disk alone may be unable to rebuild the unarchived versions, or None."""
        if not self._core.is_serving or not (state := self._core.get_ledger().state).archive:
            return None
        if not self._is_stored(state.versions[state.archived_count]):
            return self._problem or f"the checkpoint of version {state.archived_count} is missing"
        return self._problem

    def is_blob_protected(self, blob_hash: str) -> bool:
        """Archived segments stay until this disk can rebuild the later versions without them."""
        state = self._core.get_ledger().state
        return self._first_version != state.archived_count and blob_hash in state.public_blob_hashes

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(_CHECK_INTERVAL_S)
            try:
                if self._core.is_serving:
                    await self.update_checkpoints(self._core.get_ledger().state)
                self._problem = None
            except (BlobUnavailableError, OSError) as error:
                if (problem := f"cannot write a checkpoint: {error}") != self._problem:
                    _logger.warning("Cannot write a checkpoint: %s", error)
                self._problem = problem

    async def update_checkpoints(self, state: LedgerState) -> None:
        if self._first_version == state.archived_count and time.monotonic() < self._rescan_time:
            await self._write_checkpoints(state, self._next_version)
            return
        checkpoints, first_version = self._rebuilder.checkpoints, state.archived_count
        stored_hashes = set(checkpoints.list_hashes())
        for weights_hash in stored_hashes - await self._write_checkpoints(state, first_version):
            await asyncio.to_thread(checkpoints.delete, weights_hash)
        self._first_version = first_version
        self._rescan_time = time.monotonic() + _RESCAN_INTERVAL_S

    async def _write_checkpoints(self, state: LedgerState, first_version: int) -> set[str]:
        """Write the absent ones from `first_version` on, and return the hashes of all of them."""
        weights_hashes, stop_version = set(), len(state.versions)
        for number in range(first_version, stop_version):
            if number % _SCAN_BATCH_LENGTH == 0:
                await asyncio.sleep(0)
            if is_kept_checkpoint(state, version := state.versions[number]):
                weights_hashes.add(version.weights_hash)
                is_base = is_base_checkpoint(version, state.archived_count)
                if is_base or not self._is_stored(version):
                    await self._write_checkpoint(state, version)
        self._next_version = stop_version
        return weights_hashes

    def _is_stored(self, version: Version) -> bool:
        return self._rebuilder.checkpoints.get_path(version.weights_hash) is not None

    async def _write_checkpoint(self, state: LedgerState, version: Version) -> None:
        try:
            await self._rebuilder.write_version(state, version.version)
        except MirrorError:
            for peer_id in self._core.peers.peer_ids:
                with contextlib.suppress(MirrorError):
                    url = self._core.peers.get_peer(peer_id).internal_url
                    await self._rebuilder.fetch_checkpoint(state, version, self._session, url)
                    return
            raise
