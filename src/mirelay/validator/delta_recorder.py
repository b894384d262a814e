"""Keeps the history of deltas in the data directory equal to the ledger's versions."""

import asyncio
import sqlite3
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

import numpy as np
from torch.utils.dlpack import from_dlpack

from mirelay.client.errors import InvalidResponseError
from mirelay.client.network_client import NetworkClient
from mirelay.ledger.lineage import CHECKPOINT_INTERVAL
from mirelay.protocol.api import MAX_PAGE_SIZE
from mirelay.protocol.records import Version
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.photos.cache import is_damage_error
from mirelay.validation import signature_table
from mirelay.validation.delta_history import METRIC_POWERS, DeltaHistory
from mirelay.validation.shared_signatures import SharedSignatures
from mirelay.validation.undone_copies import list_baseline_versions
from mirelay.validator.lost_versions import LostVersions
from mirelay.validator.pausing import PauseMode
from mirelay.validator.replay import VersionReplay
from mirelay.validator.versions import VersionReader

_GATE_LAG = 4  # The background may not have read so many versions yet. A gate does without them.
_MAX_PENDING_COUNT = 16  # Of versions that an audit may have to read first.
_BLOCK_SIZE = 128  # A replay reads the newest block first, and each needs a snapshot.
_TREND_PART_COUNT = 4


class DeltaRecorder:
    """The history is a cache. A missing or damaged file is rebuilt from the recent versions.

    The ledger's signatures stand in for the older ones (journal/validator-start.md).
    A version that the archive does not supply stays unread, and `retry_versions` reads it later.
    """

    def __init__(
        self,
        client: NetworkClient,
        create_reader: Callable[[str, LostVersions], VersionReader],
        lost_versions: LostVersions,
        path: Path,
        seed: int | None = None,
        may_run: threading.Event | None = None,
    ) -> None:
        """`create_reader` receives the name of the reader's directory.

        Sketches that no gate needs are computed only while `may_run` is set.
        """
        self._may_run = may_run
        self._client, self._create_reader = client, create_reader
        self._lost_versions = lost_versions
        self._reader = create_reader("history-weights", lost_versions)
        self._path, self._generator = path, np.random.default_rng(seed)
        self._history: DeltaHistory | None = None
        self._skipped_versions: set[int] = set()
        self.unsigned_versions: set[int] = set()  # Unread, and without a signature in the ledger.
        self.shared_signatures: SharedSignatures | None = None  # Set by the first audit.
        self._history_with_trend: DeltaHistory | None = None
        self._pending_count = self._verified_version = 0
        self._index_lock, self._replay_lock = asyncio.Lock(), asyncio.Lock()

    @property
    def is_replaying(self) -> bool:
        """Whether audits would wait, so that other validators should take them."""
        return self._pending_count > _MAX_PENDING_COUNT

    async def index_versions(self, last_version: int, metric: Metric) -> None:
        """Determine `is_replaying`, without reading a delta."""
        await self._index_versions(last_version, metric)
        with self.open_history(metric) as history:
            self._pending_count = len(self._list_pending_versions(history, last_version))

    async def record_versions(self, last_version: int, metric: Metric) -> None:
        """Read the recent versions, which the audit of a child of `last_version` compares."""
        await self._index_versions(last_version, metric)
        async with self._replay_lock:
            with self.open_history(metric) as history:
                versions = self._list_pending_versions(history, last_version)
                if len(versions) > _BLOCK_SIZE:
                    versions.sort(key=lambda version: -((version - 1) // _BLOCK_SIZE))
                try:
                    pending = self._track_pending(versions)
                    await self._read_versions(history, metric, pending, self._reader, self._may_run)
                finally:
                    self._pending_count = 0
                await self._read_trend(history, history.list_compared_versions(last_version).start)

    def count_missing_versions(self, parent_version: int, metric: Metric) -> int:
        """Count those that a validator with the complete history would compare better."""
        with self.open_history(metric) as history:
            undone = (item for item in history.list_undone_versions() if item <= parent_version)
            compared = *history.list_compared_versions(parent_version), *undone
            return len(history.list_incomplete_versions(compared)) or len(self.unsigned_versions)

    async def prepare_audit(self, parent_version: int, metric: Metric) -> None:
        """Also keep these directions while the head advances, since the next audits need them.

        It does not wait for a long replay.
        """
        with self.open_history(metric) as history:
            last_version, _ = history.find_last_version() or (0, "")
            history.audit_lag = max(last_version - parent_version, 0)
        read_versions = self._index_versions if self.is_replaying else self.record_versions
        await read_versions(parent_version, metric)

    async def record_undone_versions(self, last_version: int, metric: Metric) -> bool:
        """Return whether any exists, and read the recent ones that `UndoneCopyTest` needs.

        During a long replay, the gate does without them.
        """
        await self._index_versions(last_version, metric)
        with self.open_history(metric) as history:
            if not (undone := history.list_undone_versions()):
                return False
            baseline = list_baseline_versions(history, last_version)
            compared = {*undone, *(item for item in baseline if item < last_version - _GATE_LAG)}
            start = history.list_compared_versions(last_version).start
            unread = history.list_unread_versions(start, last_version)
            versions = [item for item in unread if item in compared]
            if not self.is_replaying and (versions := self._exclude_skipped(versions)):
                reader = self._create_reader("undone-weights", self._lost_versions)
                await self._read_versions(history, metric, versions, reader, None)
        return True

    async def retry_versions(self, last_version: int, metric: Metric) -> bool:
        """Read the skipped, undone and unsigned versions, and return whether any remains.

        No job waits for it.
        """
        with self.open_history(metric) as history:
            undone = (item for item in history.list_undone_versions() if item <= last_version)
            compared = *history.list_compared_versions(last_version), *undone
            incomplete = history.list_incomplete_versions(compared, len(METRIC_POWERS))
            if self.unsigned_versions:
                self.unsigned_versions &= {*history.list_unread_versions(1, last_version)}
            pending = set(self._list_pending_versions(history, last_version))
            unsigned = sorted(self.unsigned_versions.difference(incomplete))[-_BLOCK_SIZE:]
            if not (versions := [item for item in incomplete + unsigned if item not in pending]):
                return False
            lost_versions = LostVersions(self._client)
            reader = self._create_reader("retried-weights", lost_versions)
            replay = VersionReplay(self._client, reader, lost_versions, fails_fast=False)
            results = [
                await self._read_version(history, metric, item, replay, self._may_run)
                for item in versions
            ]
        return not all(results)

    @contextmanager
    def open_history(self, metric: Metric) -> Iterator[DeltaHistory]:
        history, count = self._history, metric.manifest.parameter_count
        try:
            if history is None:
                seed = int(self._generator.integers(1 << 63))
                history = self._history = DeltaHistory(count, seed, self._path)
            yield history
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:  # It can quote the schema.
            # Another caller can have replaced `history`.
            if is_damage_error(error) and history is self._history:
                self._history = None
                for path in sorted(self._path.parent.glob(f"{self._path.name}*"), reverse=True):
                    path.unlink(missing_ok=True)
            raise OSError(f"{self._path}: {error}") from error

    async def _index_versions(self, last_version: int, metric: Metric) -> None:
        async with self._index_lock:
            with self.open_history(metric) as history:
                while records := await self._fetch_next_records(history, last_version):
                    for record in records:
                        version, inverted_version = record.version, record.inverted_version
                        if record.restored_version is not None:
                            history.mark_undone(record.restored_version + 1, version, version)
                            # It can make lost versions recent or undone, and needed the archive.
                            self._skipped_versions.clear()
                            self._lost_versions.forget_losses()
                        if inverted_version:
                            history.mark_undone(inverted_version, inverted_version, version)
                            self._skipped_versions.discard(inverted_version)
                        history.add_version(
                            version, record.weights_hash, is_undone=record.turn_id is None
                        )

    async def _fetch_next_records(self, history: DeltaHistory, last_version: int) -> list[Version]:
        """Return some successors of the last indexed version, or nothing at the end."""
        while True:
            version, weights_hash = history.find_last_version() or (0, "")
            if version < (start := last_version - signature_table.SEARCHED_VERSION_COUNT):
                history.delete_older_versions(start + 1)
                version, weights_hash = start, ""
            if version == last_version == self._verified_version:
                return []
            count = min(max(last_version - version, 0), MAX_PAGE_SIZE - 1)
            records = list(await self._client.get_versions(version, count + 1))
            if not weights_hash or (records and records[0].weights_hash == weights_hash):
                break
            history.delete_version(version)  # A restore from a backup has lost it.
        if count and len(records) < 2:
            raise InvalidResponseError(f"The replica has no record of version {version + 1}.")
        self._verified_version = records[-1].version
        return records[1:]

    def _list_pending_versions(self, history: DeltaHistory, last_version: int) -> list[int]:
        compared = history.list_compared_versions(last_version)
        return self._exclude_skipped(history.list_incomplete_versions(compared))

    async def _read_trend(self, history: DeltaHistory, stop: int) -> None:
        """If the version before `stop` is unread, a few sums stand in for the deltas up to it."""
        if history is self._history_with_trend:
            return
        if history.list_unread_versions(stop - 1, stop - 1):
            replay = VersionReplay(self._client, self._reader, self._lost_versions, fails_fast=True)
            step = (stop // _TREND_PART_COUNT // CHECKPOINT_INTERVAL or 1) * CHECKPOINT_INTERVAL
            previous = None
            for version in (*range(0, stop - 1, step)[:_TREND_PART_COUNT], stop - 1):
                if (weights := await replay.find_weights(version)) and previous:
                    sketch = history.project_vector(weights.parameters - previous.parameters)
                    history.add_to_trend(version, sketch / (np.linalg.norm(sketch) or 1))
                previous = weights or previous
        self._history_with_trend = history

    def _exclude_skipped(self, versions: Iterable[int]) -> list[int]:
        return [version for version in versions if version not in self._skipped_versions]

    def _track_pending(self, versions: list[int]) -> Iterator[int]:
        for index, version in enumerate(versions):
            self._pending_count = len(versions) - index
            yield version

    async def _read_versions(
        self,
        history: DeltaHistory,
        metric: Metric,
        versions: Iterable[int],
        reader: VersionReader,
        may_run: threading.Event | None,
    ) -> None:
        replay = VersionReplay(self._client, reader, self._lost_versions, fails_fast=True)
        for version in versions:
            if not await self._read_version(history, metric, version, replay, may_run):
                self._skipped_versions.add(version)

    async def _read_version(
        self,
        history: DeltaHistory,
        metric: Metric,
        version: int,
        replay: VersionReplay,
        may_run: threading.Event | None,
    ) -> bool:
        parent, child = await replay.find_weights(version - 1), await replay.find_weights(version)
        if parent is None or child is None:
            return False
        self._lost_versions.forget_versions(version - 1, version)

        def add_delta() -> None:
            with PauseMode(may_run) if may_run else nullcontext():
                # Unlike NumPy, torch faults the result's pages in on all threads.
                delta = (from_dlpack(child.parameters) - from_dlpack(parent.parameters)).numpy()
                if shared := self.shared_signatures:
                    sketch = shared.create_sketch(history, metric, delta, version)
                else:
                    sketch = history.create_sketch(metric, delta)
            history.add_sketch(version, sketch)

        await asyncio.to_thread(add_delta)
        self.unsigned_versions.discard(version)
        return True
