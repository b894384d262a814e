"""Writes, repairs and deletes checkpoints in the background (journal/weight-checkpoints.md)."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import AsyncIterator
from typing import NoReturn

import aiohttp

from mirelay.client.mirrors import MirrorError, MirrorMissError
from mirelay.client.public_errors import describe_public_error
from mirelay.ledger.lineage import is_base_checkpoint
from mirelay.ledger.state import LedgerState
from mirelay.protocol.records import Version
from mirelay.replica.blobs.averages import AverageStore
from mirelay.replica.blobs.rebuilder import (
    REBUILD_ERRORS,
    ArchiveRequiredError,
    VersionRebuilder,
    is_kept_checkpoint,
)
from mirelay.replica.core import ReplicaCore
from mirelay.storage.blobs import BlobUnavailableError

_CHECK_INTERVAL_S = 1.0
_RECOVERY_POLL_INTERVAL_S = 0.01
_RESCAN_INTERVAL_S = 600.0
_SCAN_BATCH_LENGTH = 64
# The timeout doubles after each expiry, because a slow link and a paused peer look alike.
_MIN_PEER_TIMEOUT_S = 10.0
_MAX_PEER_TIMEOUT_S = 160.0

_logger = logging.getLogger(__name__)


class _NoCopyError(MirrorError):
    """Every peer has denied having a checkpoint, and the archive does not supply it."""


class CheckpointManager:
    """A scan verifies the base checkpoints, which local blobs cannot rebuild.

    They are as necessary as blobs, so a replica without them stays RECOVERING.
    """

    def __init__(
        self,
        core: ReplicaCore,
        rebuilder: VersionRebuilder,
        averages: AverageStore,
        session: aiohttp.ClientSession,
    ) -> None:
        self._core = core
        self._rebuilder = rebuilder
        self._averages = averages
        self._session = session
        self._first_version = 0  # Of the last complete scan.
        self._next_version = 0
        self._rescan_time = 0.0
        self._problem: str | None = "the checkpoints are not verified yet"
        self._base_change_times_ns: dict[str, int | None] = {}  # At verification, by hash.
        self._peer_timeouts_s: dict[int, float] = {}
        core.node.is_activation_deferred = True

    def describe_missing_base(self) -> str | None:
        """Return why this disk alone may be unable to rebuild the unarchived versions, or None."""
        if not self._core.applied_index:
            return None
        state = self._core.get_applied_state().ledger_state
        if not state.archived_count:
            return None
        base = state.versions[state.archived_count]
        if not self._is_stored(base) and not state.is_optional_checkpoint(base):
            return self._problem or f"the checkpoint of version {state.archived_count} is missing"
        return self._problem

    def is_blob_protected(self, blob_hash: str) -> bool:
        """Archived segments stay until this disk can rebuild the later versions without them."""
        state = self._core.get_ledger().state
        return self._first_version != state.archived_count and blob_hash in state.public_blob_hashes

    async def run(self) -> NoReturn:
        core = self._core
        while True:
            try:
                if not core.node.is_active:
                    await self._complete_recovery()
                elif core.is_serving:
                    core.node.is_activation_deferred = True  # For any later recovery.
                    await self.update_checkpoints(core.get_ledger().state)
                    self._problem = None
            except REBUILD_ERRORS as error:
                problem = f"cannot write a checkpoint: {describe_public_error(error)}"
                if problem != self._problem:
                    _logger.warning("Cannot write a checkpoint: %s", error)
                self._problem = problem
            await asyncio.sleep(_CHECK_INTERVAL_S)

    async def update_checkpoints(self, state: LedgerState) -> None:
        if (
            self._first_version == state.archived_count
            and time.monotonic() < self._rescan_time
            and not self._has_changed_base()
        ):
            _, error = await self._write_checkpoints(state, self._next_version)
        else:
            error = await self._scan_checkpoints(state)
        if error:
            raise error

    async def _scan_checkpoints(self, state: LedgerState) -> Exception | None:
        """Release the archived files once the bases exist, since the rest may need their space."""
        self._rescan_time = 0.0  # A failed scan is repeated.
        self._base_change_times_ns.clear()
        checkpoints, first_version = self._rebuilder.checkpoints, state.archived_count
        stored_hashes = set(checkpoints.list_hashes())
        kept_hashes, error = await self._write_checkpoints(state, first_version)
        for weights_hash in stored_hashes - kept_hashes:
            await asyncio.to_thread(checkpoints.delete, weights_hash)
        self._first_version = first_version
        if error is None:
            self._rescan_time = time.monotonic() + _RESCAN_INTERVAL_S
        return error

    async def _complete_recovery(self) -> None:
        """Let the node become ACTIVE once it has each base checkpoint that exists anywhere."""
        core, node = self._core, self._core.node
        while core.applied_index < (node.committed_rejoin_index or math.inf):
            if node.is_active:
                return
            await asyncio.sleep(_RECOVERY_POLL_INTERVAL_S)
        state = core.get_applied_state().ledger_state
        if archived_count := state.archived_count:
            async for version in _iterate_checkpoints(state, archived_count, len(state.versions)):
                if is_base_checkpoint(version, archived_count):
                    # Waiting for weights that no replica has would only stop the ledger.
                    is_optional = state.is_optional_checkpoint(version)
                    with contextlib.suppress(MirrorError if is_optional else _NoCopyError):
                        await self._write_checkpoint(state, version)
        node.is_activation_deferred = state.archived_count != archived_count

    async def _write_checkpoints(
        self, state: LedgerState, first_version: int
    ) -> tuple[set[str], Exception | None]:
        """Write the absent ones from `first_version` on. Return all hashes and the first error.

        If a base checkpoint has failed, raise that error instead.
        """
        weights_hashes, stop_version = set(), len(state.versions)
        first_error: Exception | None = None
        has_all_bases = True
        async for version in _iterate_checkpoints(state, first_version, stop_version):
            weights_hashes.add(weights_hash := version.weights_hash)
            is_base = is_base_checkpoint(version, state.archived_count)
            try:
                if is_base or not self._is_stored(version):
                    await self._write_checkpoint(state, version)
                if is_base:
                    self._base_change_times_ns[weights_hash] = self._get_change_time(weights_hash)
            except REBUILD_ERRORS as error:
                if isinstance(error, MirrorError) and state.is_optional_checkpoint(version):
                    _logger.warning("Undone version %d has no weights: %s", version.version, error)
                else:
                    first_error, has_all_bases = first_error or error, has_all_bases and not is_base
        if first_error is None:
            self._next_version = stop_version
        elif not has_all_bases:
            raise first_error
        return weights_hashes, first_error

    def _is_stored(self, version: Version) -> bool:
        return self._rebuilder.checkpoints.get_path(version.weights_hash) is not None

    def _get_change_time(self, weights_hash: str) -> int | None:
        path = self._rebuilder.checkpoints.get_path(weights_hash)
        return path.stat().st_ctime_ns if path else None

    def _has_changed_base(self) -> bool:
        """Return whether one was modified or deleted, or a rebuild has found it damaged."""
        return any(
            time_ns is None or self._get_change_time(weights_hash) != time_ns
            for weights_hash, time_ns in self._base_change_times_ns.items()
        )

    async def _write_checkpoint(self, state: LedgerState, version: Version) -> None:
        """Use local files, else a peer's copy, else the archive, which may be slow."""
        if not is_base_checkpoint(version, state.archived_count):
            await self._averages.add_average_at(state, version)
        with contextlib.suppress(ArchiveRequiredError, BlobUnavailableError):
            await self._rebuilder.write_local_version(state, version.version)
            return
        peer_errors = []
        timeouts_s = self._peer_timeouts_s
        for peer_id in sorted(self._core.peers.peer_ids, key=lambda item: timeouts_s.get(item, 0)):
            try:
                await self._fetch_checkpoint(state, version, peer_id)
                return
            except MirrorError as error:
                peer_errors.append(error)
        try:
            await self._rebuilder.write_version(state, version.version)
        except MirrorError as error:
            is_absent = all(isinstance(item, MirrorMissError) for item in peer_errors)
            error_type = _NoCopyError if is_absent else MirrorError
            raise error_type("; ".join(map(str, (error, *peer_errors)))) from error

    async def _fetch_checkpoint(self, state: LedgerState, version: Version, peer_id: int) -> None:
        url = self._core.peers.get_peer(peer_id).internal_url
        timeout_s = self._peer_timeouts_s.pop(peer_id, _MIN_PEER_TIMEOUT_S)
        try:
            await self._rebuilder.fetch_checkpoint(state, version, self._session, url, timeout_s)
        except MirrorError as error:
            if isinstance(error.__cause__, TimeoutError):
                self._peer_timeouts_s[peer_id] = min(2 * timeout_s, _MAX_PEER_TIMEOUT_S)
            raise


async def _iterate_checkpoints(state: LedgerState, start: int, stop: int) -> AsyncIterator[Version]:
    for number in range(start, stop):
        if number % _SCAN_BATCH_LENGTH == 0:
            await asyncio.sleep(0)
        if is_kept_checkpoint(state, version := state.versions[number]):
            yield version
