"""The gate's `History` at any version, built from the network's segments."""

import asyncio
import itertools
from collections import OrderedDict

from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.protocol.records import Version
from mirelay.validation.compact_delta import CompactDelta
from mirelay.validation.history import HISTORY_LENGTH, History

# A restore moves the history back, usually by one or two versions.
_SPARE_DELTA_COUNT = 2
_MAX_DELTA_COUNT = HISTORY_LENGTH - 1 + _SPARE_DELTA_COUNT


class HistoryCache:
    """Keeps the last history and a fixed number of deltas, which all histories share.

    `synchronizer` should keep at least two versions, because a delta is computed from two.
    """

    def __init__(self, synchronizer: WeightsSynchronizer) -> None:
        self._synchronizer = synchronizer
        self._histories: dict[int, History] = {}
        self._deltas: OrderedDict[int, CompactDelta] = OrderedDict()  # By the child's version.
        self._lock = asyncio.Lock()

    async def get_history(self, version: int) -> History:
        """Return the history whose head is `version`, along the surviving lineage."""
        lineage = await self._synchronizer.get_lineage(version, HISTORY_LENGTH)
        head_version = lineage[0].version
        async with self._lock:
            if head_version not in self._histories:
                self._histories.clear()  # First, because it keeps evicted deltas in memory.
                deltas = await self._get_deltas(lineage[::-1])
                head = await self._synchronizer.get_weights(head_version)
                self._histories[head_version] = await asyncio.to_thread(History, head, deltas)
            return self._histories[head_version]

    async def _get_deltas(self, lineage: list[Version]) -> list[CompactDelta]:
        """Return the deltas between the consecutive items of `lineage`, which is oldest first."""
        versions = [record.version for record in lineage]
        for version in versions[1:]:
            if version in self._deltas:
                self._deltas.move_to_end(version)
        for parent_version, version in itertools.pairwise(versions):
            if version not in self._deltas:
                if len(self._deltas) == _MAX_DELTA_COUNT:
                    self._deltas.popitem(last=False)
                self._deltas[version] = await self._create_delta(parent_version, version)
        return [self._deltas[version] for version in versions[1:]]

    async def _create_delta(self, parent_version: int, version: int) -> CompactDelta:
        parent = await self._synchronizer.get_weights(parent_version)
        child = await self._synchronizer.get_weights(version)
        return await asyncio.to_thread(CompactDelta, parent, child)
