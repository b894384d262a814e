"""Scores accepted turns, against a history of all earlier deltas in the data directory."""

import asyncio
import sqlite3
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path

import numpy as np

from mirelay.client.errors import InvalidResponseError, NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.commands import ReportAudit
from mirelay.protocol.records import Turn, Version
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.training.optimizers import needs_filtered_score
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.validation.delta_history import DeltaHistory
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.scoring import measure_turn
from mirelay.validation.secret_gradient import SecretGradient
from mirelay.validator.lost_versions import LostVersions
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import Weights

_PAGE_SIZE = 64


class Auditor:
    """The history is a cache. A missing or damaged file is rebuilt by replaying every version."""

    def __init__(
        self,
        client: NetworkClient,
        reader: VersionReader,
        lost_versions: LostVersions,
        path: Path,
        seed: int | None = None,
    ) -> None:
        self.is_replaying = False  # Audits would wait, so other validators should take them.
        self._client, self._reader, self._lost_versions = client, reader, lost_versions
        self._path, self._generator = path, np.random.default_rng(seed)
        self._histories: dict[bool, DeltaHistory] = {}  # By `is_filtered`. Each has its own file.
        self._lock = asyncio.Lock()

    async def audit_turn(
        self,
        turn: Turn,
        worker: Worker,
        versions: tuple[Weights, Weights],
        limits: GateLimits,
        metric: Metric,
        gradient: SecretGradient,
        recipe: RecipeSettings | None = None,
    ) -> ReportAudit:
        """`versions` are the turn's parent and child."""
        is_filtered = recipe is not None and needs_filtered_score(
            worker.runner.task, recipe, metric.manifest
        )
        await self.record_versions(turn.parent_version, metric, is_filtered)
        with self._open_history(metric, is_filtered) as history:
            measurement = await worker.run_function(
                measure_turn,
                worker.runner,
                worker.secret_data,
                history,
                limits=limits,
                metric=metric,
                gradient=gradient,
                parent_version=turn.parent_version,
                parent=versions[0],
                child=versions[1],
                generator=worker.create_generator("audit", turn.turn_id),
                recipe=recipe,
            )
        score_micros, subject_hash = measurement.compute_score_micros(), compute_subject_hash(turn)
        return ReportAudit(turn.turn_id, subject_hash, score_micros, gradient.example_count)

    async def record_versions(
        self, last_version: int, metric: Metric, is_filtered: bool = False
    ) -> None:
        async with self._lock:
            with self._open_history(metric, is_filtered) as history:
                while records := await self._fetch_next_records(history, last_version):
                    self.is_replaying = records[-1].version < last_version
                    for previous, record in pairwise(records):
                        await self._record_version(history, metric, previous, record)
                for version, is_undone in history.list_incomplete_versions(last_version):
                    for pair in pairwise(await self._client.get_versions(version - 1, 2)):
                        await self._record_version(history, metric, *pair, is_undone=is_undone)

    async def _fetch_next_records(self, history: DeltaHistory, last_version: int) -> list[Version]:
        """Return the last recorded version and some of its successors, or nothing at the end."""
        while True:
            version, weights_hash = history.find_last_version() or (0, "")
            count = min(max(last_version - version, 0), _PAGE_SIZE)
            records = list(await self._client.get_versions(version, count + 1))
            if not version or (records and records[0].weights_hash == weights_hash):
                break
            history.delete_version(version)  # A restore from a backup has lost it.
        if count and len(records) < 2:
            raise InvalidResponseError(f"The replica has no record of version {version + 1}.")
        return records if count else []

    async def _record_version(
        self,
        history: DeltaHistory,
        metric: Metric,
        previous: Version,
        record: Version,
        *,
        is_undone: bool = False,
    ) -> None:
        parent, child = await self._find_weights(previous), await self._find_weights(record)

        def add_delta() -> None:
            delta = np.zeros(metric.manifest.parameter_count, np.float32)
            if parent and child:
                np.subtract(child.parameters, parent.parameters, out=delta)
            if record.restored_version is not None:
                history.mark_undone(record.restored_version + 1, record.version)
            if record.inverted_version:
                history.mark_undone(record.inverted_version, record.inverted_version)
            history.add_sketch(
                record.version,
                history.create_sketch(metric, delta),
                record.weights_hash,
                is_undone=is_undone or record.turn_id is None,
            )

        await asyncio.to_thread(add_delta)

    async def _find_weights(self, record: Version) -> Weights | None:
        """Return None if the archive has lost them. Replicas keep an unarchived restore's."""
        lost_versions, is_restore = self._lost_versions, record.restored_version is not None
        is_kept = is_restore and not await lost_versions.is_archived(record.version)
        if is_kept or not lost_versions.propagate_loss(record):
            try:
                return (await self._reader.get_weights(record.version, record.weights_hash)).weights
            except NetworkUnavailableError:
                if not await self._lost_versions.detect_loss(record):
                    raise
        return None

    @contextmanager
    def _open_history(self, metric: Metric, is_filtered: bool) -> Iterator[DeltaHistory]:
        path = self._path.with_stem(f"{self._path.stem}-filtered") if is_filtered else self._path
        try:
            if is_filtered not in self._histories:
                count, seed = metric.manifest.parameter_count, self._generator.integers(1 << 63)
                self._histories[is_filtered] = DeltaHistory(count, int(seed), path, is_filtered)
            yield self._histories[is_filtered]
        except sqlite3.DatabaseError as error:
            if not isinstance(error, sqlite3.OperationalError):  # That includes a full disk.
                self._histories.pop(is_filtered, None)
                for item in path.parent.glob(f"{path.name}*"):
                    item.unlink(missing_ok=True)
            raise OSError(f"{path}: {error}") from error
