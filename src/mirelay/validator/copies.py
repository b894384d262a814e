"""The earlier versions that the gate compares a submission with. Every validator has the same."""

import asyncio
import math
from collections import OrderedDict

from mirelay.client.network_client import NetworkClient
from mirelay.protocol.records import Turn
from mirelay.tasks.metric.metric import Metric
from mirelay.validation.public_checks import Delta
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.recent_copies import COPY_VERSION_COUNT
from mirelay.validation.undone_copies import UndoneCopyTest
from mirelay.validator.delta_recorder import DeltaRecorder
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import FloatArray, Weights

_MAX_SAMPLE_COUNT = 2 * COPY_VERSION_COUNT  # A caller can lag behind another.
_MAX_REQUEST_COUNT = 8


class CopySources:
    def __init__(
        self, client: NetworkClient, worker: Worker, reader: VersionReader, recorder: DeltaRecorder
    ) -> None:
        self._client, self._worker, self._reader, self._recorder = client, worker, reader, recorder
        # By the hashes of the secret dataset, which determines the coordinates, and of the weights.
        self._samples: OrderedDict[tuple[str | None, str], FloatArray] = OrderedDict()
        self._samples_lock = asyncio.Lock()
        self._authors: dict[int, str | None] = {}  # By version. A restore or an inverse has none.
        self._request_slots = asyncio.Semaphore(_MAX_REQUEST_COUNT)

    async def prepare_sources(self, version: int, metric: Metric) -> None:
        """Read what the gate of a child of `version` needs, so that it does not have to."""
        await self._recorder.record_undone_versions(version, metric)
        await self.sample_ancestors(version)

    async def sample_ancestors(self, version: int) -> list[FloatArray]:
        async with self._samples_lock:
            worker = self._worker
            secret_hash, detector = worker.secret_data_hash, worker.copy_detector
            lineage = await self._reader.list_lineage(version, COPY_VERSION_COUNT)
            keys = [(secret_hash, record.weights_hash) for record in lineage]
            for key, record in zip(keys, lineage, strict=True):
                if key not in self._samples:
                    _, weights = await self._reader.get_weights(record.version, record.weights_hash)
                    self._samples[key] = detector.sample_weights(weights)
                self._samples.move_to_end(key)
            for key in list(self._samples)[:-_MAX_SAMPLE_COUNT]:
                del self._samples[key]
            return [self._samples[key] for key in keys]

    async def is_copy(
        self, turn: Turn, limits: GateLimits, metric: Metric, child: Weights, delta: Delta
    ) -> bool:
        worker, min_limits = self._worker, limits.min_copy_cosines
        ancestors = await self.sample_ancestors(turn.parent_version)
        return math.isfinite(delta.norm) and (
            await worker.run_function(worker.copy_detector.is_copy, ancestors, child, min_limits[0])
            or await self.is_undone_copy(turn, metric, delta.values, min_limits)
        )

    async def is_undone_copy(
        self, turn: Turn, metric: Metric, delta: FloatArray, min_limits: tuple[float, float]
    ) -> bool:
        """Return whether `delta` repeats undone turns of other accounts."""
        if not await self._recorder.record_undone_versions(turn.parent_version, metric):
            return False
        with self._recorder.open_history(metric) as history:
            test = await self._worker.run_function(
                UndoneCopyTest, history, metric, delta, turn.parent_version
            )
        await asyncio.gather(*map(self._fetch_author, test.versions))
        own_versions = [item for item in test.versions if self._authors[item] == turn.account_id]
        turn_versions = {item for item in test.versions if self._authors[item] is not None}
        foreign_versions = sorted(turn_versions.difference(own_versions))
        return await self._worker.run_function(
            test.is_copy, foreign_versions, own_versions, min_limits
        )

    async def _fetch_author(self, version: int) -> None:
        if version not in self._authors:
            async with self._request_slots:
                (record,) = await self._client.get_versions(version, 1)
                turn = await self._client.get_turn(record.turn_id) if record.turn_id else None
            self._authors[version] = turn.account_id if turn else None
