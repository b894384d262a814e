"""Replays each version once, for the head's weights and for the copy detector."""

import asyncio

import numpy as np

from mirelay.validation import copies
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker


class ChainFollower:
    """`detector` has the surviving versions from `first_version` on. Only `worker` may use it."""

    def __init__(self, reader: VersionReader, worker: Worker, first_version: int) -> None:
        parameter_count = worker.runner.manifest.parameter_count
        self.detector = copies.CopyDetector(parameter_count, np.random.default_rng())
        self.reader = reader
        self.version = first_version - 1
        self._recorded_version = first_version - 1  # Below `version` after a revert.
        self._worker = worker
        self._lock = asyncio.Lock()

    async def advance_to(self, version: int) -> None:
        async with self._lock:
            if version > self.version:
                await self._record_lineage(version)
                self.version = version

    async def _record_lineage(self, version: int) -> None:
        count = min(version - self._recorded_version, copies.VERSION_COUNT)
        lineage = await self.reader.list_lineage(version, count + 1)
        known = [record for record in lineage if record.version <= self._recorded_version]
        if known and known[-1].version < self._recorded_version:
            await self._worker.run_function(
                self.detector.discard_versions_after, known[-1].weights_hash
            )
            self._recorded_version = known[-1].version
        for record in lineage[len(known) :]:
            weights = await self.reader.get_weights(record.version, record.weights_hash)
            await self._worker.run_function(self.detector.record_version, *weights)
            self._recorded_version = record.version
