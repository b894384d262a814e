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

import aiohttp
import msgspec

from mirelay.client.mirrors import MirrorError, MirrorMissError
from mirelay.ledger.lineage import CHECKPOINT_INTERVAL, is_checkpoint
from mirelay.ledger.state import LedgerState
from mirelay.protocol.averages import AVERAGES_PATH, StoredAverage
from mirelay.protocol.records import Version
from mirelay.replica.blobs.rebuilder import (
    REBUILD_ERRORS,
    VersionRebuilder,
    complete_file,
    is_kept_checkpoint,
    require_free_space,
)
from mirelay.replica.blobs.replay import ReplayProcess, replay_average, verify_snapshot
from mirelay.replica.core import ReplicaCore
from mirelay.storage.files import write_file_atomically
from mirelay.storage.snapshots import SnapshotCache, get_snapshot_path

_CHECK_INTERVAL_S, _RETRY_DELAY_S, _VERIFICATION_INTERVAL_S = 1.0, 30.0, 600.0
_PEER_TIMEOUT_S = 3.0
_INDEX_FILE = "index.json"
_INDEX_DECODER = msgspec.json.Decoder(list[StoredAverage])

_logger = logging.getLogger(__name__)


class AverageStore:
    """Each pass also writes the checkpoint at its end, so that a replica decodes a version once."""

    def __init__(
        self,
        core: ReplicaCore,
        directory: Path,
        rebuilder: VersionRebuilder,
        process: ReplayProcess,
        peer_session: aiohttp.ClientSession,
    ) -> None:
        self.files = SnapshotCache(directory)
        self._core, self._rebuilder, self._process = core, rebuilder, process
        self._peer_session = peer_session
        self._lock = asyncio.Lock()
        self._peer_query_time = 0.0
        self._verification_time = 0.0
        self.items = read_average_index(directory)  # Oldest first.

    async def run(self) -> NoReturn:
        core = self._core
        while True:
            try:
                while core.is_serving and await self._add_next_average(core.get_ledger().state):
                    pass
            except REBUILD_ERRORS as error:
                _logger.warning("Cannot store the running average: %s", error)
                await asyncio.sleep(_RETRY_DELAY_S)
            await asyncio.sleep(_CHECK_INTERVAL_S)

    async def add_average_at(self, state: LedgerState, checkpoint: Version) -> None:
        """Run the pass that ends at `checkpoint`, if it is the next one and needs no archive."""
        first_version = self.items[-1].version if self.items else 0
        is_next = _list_next_versions(state, first_version)[-1:] == [checkpoint]
        if is_next and first_version >= state.archived_count:
            with suppress(*REBUILD_ERRORS):  # `run` reports it.
                await self._add_next_average(state)

    async def _add_next_average(self, state: LedgerState) -> bool:
        """Return False if the newest checkpoint of the lineage has one."""
        async with self._lock:
            await self._discard_invalid_averages(state)
            await self._adopt_newer_average(state)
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
            await self._append_item(item)
            return True

    async def _adopt_newer_average(self, state: LedgerState) -> None:
        """Download a peer's average and checkpoint, instead of replaying several intervals."""
        min_version = (self.items[-1].version if self.items else 0) + 2 * CHECKPOINT_INTERVAL
        if state.head.version < min_version or time.monotonic() < self._peer_query_time:
            return
        peers = self._core.peers
        for url in [peers.get_peer(peer_id).internal_url for peer_id in peers.peer_ids]:
            try:
                async with asyncio.timeout(_PEER_TIMEOUT_S):
                    response = await self._peer_session.get(url + AVERAGES_PATH)
                    items = _INDEX_DECODER.decode(await response.read())
                items = [item for item in items if is_current_average(state, item)]
                if items and items[-1].version >= min_version:
                    await self._download_average(state, items[-1], url)
                    return
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                _logger.debug("%s supplies no average: %r", url, error)
        self._peer_query_time = time.monotonic() + _RETRY_DELAY_S

    async def _download_average(self, state: LedgerState, item: StoredAverage, url: str) -> None:
        session, record = self._peer_session, state.versions[item.version]
        path, size_bytes = (
            self.files.reserve_path(item.average_hash),
            state.genesis.weights.size_bytes,
        )
        await require_free_space(self.files.directory, size_bytes)
        try:
            file_url = f"{url}{AVERAGES_PATH}/{item.average_hash}"
            await complete_file(session, file_url, path, size_bytes, _PEER_TIMEOUT_S)
            call = partial(verify_snapshot, path, item.average_hash)
            if not await self._process.run_call(call, size_bytes):
                raise MirrorError(f"{file_url} is corrupt")
        except OSError:
            await asyncio.to_thread(self.files.delete, item.average_hash)
            raise
        if self._rebuilder.find_path(record) is None:
            with suppress(MirrorError):  # A replay can build it too.
                await self._rebuilder.fetch_checkpoint(state, record, session, url, _PEER_TIMEOUT_S)
        await self._append_item(item)

    async def _discard_invalid_averages(self, state: LedgerState) -> None:
        items = [
            item
            for item in self.items
            if is_current_average(state, item) and self.files.get_path(item.average_hash)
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
            checkpoints, weights_hash = rebuilder.checkpoints, records[-1].weights_hash
            output_path = None
            if is_kept_checkpoint(state, records[-1]) and not checkpoints.get_path(weights_hash):
                output_path = await asyncio.to_thread(checkpoints.reserve_path, weights_hash)
            await require_free_space(self.files.directory, size_bytes * (2 if output_path else 1))
            arguments = (self.files.directory, base, path, records[1:], turns, output_path)
            item = await self._process.run_call(partial(replay_average, *arguments), size_bytes)
        if output_path:
            checkpoints.record_snapshot(weights_hash)
        return item

    async def _append_item(self, item: StoredAverage) -> None:
        self.files.record_snapshot(item.average_hash)
        await self._replace_items([*(old for old in self.items if _is_kept(old, item)), item])

    async def _replace_items(self, items: list[StoredAverage]) -> None:
        self.items = items
        await asyncio.to_thread(replace_average_index, self.files, items)


def read_average_index(directory: Path) -> list[StoredAverage]:
    try:
        return _INDEX_DECODER.decode((directory / _INDEX_FILE).read_bytes())
    except (OSError, msgspec.DecodeError):
        return []


def replace_average_index(files: SnapshotCache, items: list[StoredAverage]) -> None:
    """Also delete the files of all other averages."""
    write_file_atomically(files.directory / _INDEX_FILE, msgspec.json.encode(items))
    for average_hash in set(files.list_hashes()) - {item.average_hash for item in items}:
        files.delete(average_hash)


def is_current_average(state: LedgerState, item: StoredAverage) -> bool:
    is_in_lineage = state.is_in_lineage(item.version)
    return is_in_lineage and state.versions[item.version].weights_hash == item.weights_hash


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
