"""Obtains the running average at any version, from the nearest one that is already computed."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path

from msgspec.structs import replace

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.lineage_average import LineageAverage
from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.client.transfers import download_average
from mirelay.ledger.lineage import CHECKPOINT_INTERVAL
from mirelay.protocol.averages import StoredAverage
from mirelay.protocol.records import Version
from mirelay.weights.model_weights import Weights

_logger = logging.getLogger(__name__)


class AverageReader:
    """Keeps its last result, so that ascending reads add each version once."""

    def __init__(
        self,
        client: NetworkClient,
        synchronizer: WeightsSynchronizer,
        directory: Path,
        read_weights: Callable[[Version], Awaitable[Weights]] | None = None,
        truncate_lineage: Callable[[list[Version], int], list[Version]] = lambda items, _: items,
    ) -> None:
        """If `truncate_lineage` removes the oldest versions, the average starts after them."""
        self._client, self._synchronizer = client, synchronizer
        self._path = directory / "average.safetensors"
        self._read_weights = read_weights or (lambda item: synchronizer.get_weights(item.version))
        self._truncate_lineage = truncate_lineage
        self._last_result: tuple[Version, LineageAverage] | None = None
        self._lock = asyncio.Lock()

    async def get_average(self, version: int) -> LineageAverage:
        """The next call modifies the result."""
        async with self._lock:
            lineage, average = await self._find_start(version)
            records = self._truncate_lineage(lineage, version)
            if len(records) < len(lineage):
                average = None
            self._last_result = None  # A cancelled update leaves `average` incomplete.
            # A restore outlasts its archived source.
            sources = [*records[:-1], replace(records[-1], version=version)]
            parent = await self._read_weights(sources[0])
            average = average or LineageAverage(await asyncio.to_thread(parent.copy))
            average.weights.frozen = parent.frozen
            for record, source in zip(records[1:], sources[1:], strict=True):
                weights = await self._read_weights(source)
                await asyncio.to_thread(average.add_version, record, parent, weights)
                parent = weights
            self._last_result = lineage[-1], average
            return average

    async def _find_start(self, version: int) -> tuple[list[Version], LineageAverage | None]:
        """Return the lineage, oldest first, from version 0 or from that of the returned average."""
        items = await self._client.get_averages() if version >= CHECKPOINT_INTERVAL else []
        stored = {(item.version, item.weights_hash): item for item in items}
        lineage: list[Version] = []
        while not lineage or lineage[-1].version:
            start = len(lineage)
            lineage = await self._synchronizer.get_lineage(version, 2 * start or 64)
            for index, record in enumerate(lineage[start:], start):
                if self._last_result and self._last_result[0] == record:
                    return lineage[index::-1], self._last_result[1]
                item = stored.get((record.version, record.weights_hash))
                if item and (average := await self._download_average(item)):
                    return lineage[index::-1], average
        return lineage[::-1], None

    async def _download_average(self, stored: StoredAverage) -> LineageAverage | None:
        await asyncio.to_thread(self._path.parent.mkdir, parents=True, exist_ok=True)
        try:
            weights = await download_average(self._client, stored.average_hash, self._path)
        except NetworkUnavailableError as error:
            _logger.warning("No replica serves the average at %d: %s", stored.version, error)
            return None
        await asyncio.to_thread(self._path.unlink)
        return LineageAverage(weights, stored.version_ranges)
