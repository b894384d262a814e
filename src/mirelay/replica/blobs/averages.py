"""Keeps the running average at the lineage's checkpoints (journal/export-average.md).

The files are a cache. Without them, an export replays more versions, and has the same bits.
"""

import asyncio
import logging
import time
from collections.abc import Iterator, Sequence
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

import msgspec

from mirelay.client.mirrors import MirrorMissError
from mirelay.ledger.lineage import CHECKPOINT_INTERVAL, is_checkpoint
from mirelay.ledger.state import LedgerState
from mirelay.protocol.averages import StoredAverage
from mirelay.protocol.records import Version
from mirelay.replica.blobs.rebuilder import REBUILD_ERRORS, VersionRebuilder, require_free_space
from mirelay.replica.blobs.replay import ReplayProcess, replay_average, verify_snapshot
from mirelay.replica.core import ReplicaCore
from mirelay.storage.files import write_file_atomically
from mirelay.storage.snapshots import SnapshotCache, get_snapshot_path

_CHECK_INTERVAL_S, _RETRY_DELAY_S, _VERIFICATION_INTERVAL_S = 1.0, 30.0, 600.0

_logger = logging.getLogger(__name__)


class AverageStore:
    def __init__(
        self, directory: Path, rebuilder: VersionRebuilder, process: ReplayProcess
    ) -> None:
        self.files = SnapshotCache(directory)
        self._rebuilder, self._process = rebuilder, process
        self._index_path = directory / "index.json"
        self._verification_time = 0.0
        self.items: list[StoredAverage] = []  # Oldest first.
        with suppress(OSError, msgspec.DecodeError):
            self.items = msgspec.json.decode(
                self._index_path.read_bytes(), type=list[StoredAverage]
            )

    async def run(self, core: ReplicaCore) -> NoReturn:
        while True:
            try:
                while core.is_serving and await self.add_next_average(core.get_ledger().state):
                    pass
            except REBUILD_ERRORS as error:
                _logger.warning("Cannot store the running average: %s", error)
                await asyncio.sleep(_RETRY_DELAY_S)
            await asyncio.sleep(_CHECK_INTERVAL_S)

    async def add_next_average(self, state: LedgerState) -> bool:
        """Return False if the newest checkpoint of the lineage has one."""
        await self._discard_invalid_averages(state)
        base = self.items[-1] if self.items else None
        if not (records := _list_next_versions(state, base.version if base else 0)):
            return False
        try:
            item = await self._write_average(state, base, records)
        except MirrorMissError as error:
            if not (records := _list_next_versions(state, state.archived_count)):
                raise
            _logger.warning("The average restarts at version %d: %s", records[0].version, error)
            item = await self._write_average(state, None, records)
        await self._replace_items([*(old for old in self.items if _is_kept(old, item)), item])
        return True

    async def _discard_invalid_averages(self, state: LedgerState) -> None:
        items = [
            item
            for item in self.items
            if state.is_in_lineage(item.version)
            and state.versions[item.version].weights_hash == item.weights_hash
            and self.files.get_path(item.average_hash)
        ]
        if items and time.monotonic() >= self._verification_time:
            path = get_snapshot_path(self.files.directory, items[-1].average_hash)
            call = partial(verify_snapshot, path, items[-1].average_hash)
            if await self._process.run_call(call, state.genesis.weights.size_bytes):
                self._verification_time = time.monotonic() + _VERIFICATION_INTERVAL_S
            else:
                items.pop()
        if items != self.items:
            await self._replace_items(items)

    async def _write_average(
        self, state: LedgerState, base: StoredAverage | None, records: Sequence[Version]
    ) -> StoredAverage:
        """Without `base`, the average starts at the first of `records`."""
        rebuilder, size_bytes = self._rebuilder, state.genesis.weights.size_bytes
        self._verification_time = 0.0  # In case that a damaged base ends this call.
        async with AsyncExitStack() as stack:
            turns = await rebuilder.obtain_turn_files(state, records, stack)
            stack.enter_context(rebuilder.retain_version(records[0]))
            path = await rebuilder.write_version(state, records[0].version)
            await require_free_space(self.files.directory, size_bytes)
            call = partial(replay_average, self.files.directory, base, path, records[1:], turns)
            item = await self._process.run_call(call, size_bytes)
        self.files.record_snapshot(item.average_hash)
        return item

    async def _replace_items(self, items: list[StoredAverage]) -> None:
        self.items = items
        await asyncio.to_thread(write_file_atomically, self._index_path, msgspec.json.encode(items))
        for average_hash in set(self.files.list_hashes()) - {item.average_hash for item in items}:
            await asyncio.to_thread(self.files.delete, average_hash)


def _list_next_versions(state: LedgerState, first_version: int) -> list[Version]:
    """Return the lineage from `first_version` to its next checkpoint, or nothing without one."""
    if first_version // CHECKPOINT_INTERVAL == state.head.version // CHECKPOINT_INTERVAL:
        return []
    records: list[Version] = []
    for record in _iterate_lineage_from(state, first_version):
        records.append(record)
        if len(records) > 1 and is_checkpoint(record):
            return records
    return []


def _iterate_lineage_from(state: LedgerState, version: int) -> Iterator[Version]:
    while version <= state.head.version:
        last_skipped = [
            item.version
            for item in state.iterate_reverts_after(version - 1)
            if item.restored_version is not None and item.restored_version < version
        ]
        if not last_skipped:
            yield state.versions[version]
        version = max(last_skipped, default=version) + 1


def _is_kept(item: StoredAverage, newest: StoredAverage) -> bool:
    """About log2(n) remain, and a revert of k versions replays at most about 2 k of them."""
    index = item.version // CHECKPOINT_INTERVAL
    return newest.version // CHECKPOINT_INTERVAL - index < 2 * (index & -index)
