"""The gate's `History` at any version, built from the network's segments."""

import asyncio
from collections import OrderedDict

from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.validation.history import HISTORY_LENGTH, History


class HistoryCache:
    """Keeps `capacity` histories. Those of consecutive versions share all but one set of arrays."""

    def __init__(self, synchronizer: WeightsSynchronizer, capacity: int) -> None:
        self._synchronizer = synchronizer
        self._capacity = capacity
        self._histories: OrderedDict[int, History] = OrderedDict()
        self._lock = asyncio.Lock()

    async def get_history(self, version: int) -> History:
        """Return a read-only history whose head is `version`, along the surviving lineage."""
        lineage = await self._synchronizer.get_lineage(version, HISTORY_LENGTH)
        async with self._lock:
            base_index = next(
                (index for index, item in enumerate(lineage) if item.version in self._histories),
                len(lineage) - 1,
            )
            base_version = lineage[base_index].version
            is_complete = base_version in self._histories
            if is_complete:
                history = self._histories[base_version]
            else:
                weights = await self._synchronizer.get_weights(base_version)
                history = await asyncio.to_thread(History, weights)
            for record in reversed(lineage[:base_index]):
                weights = await self._synchronizer.get_weights(record.version)
                history = history.copy()
                await asyncio.to_thread(history.append, weights)
                # The intermediate steps of a rebuild lack their oldest versions.
                if is_complete:
                    self._store_history(record.version, history)
            self._store_history(lineage[0].version, history)
            return history

    def _store_history(self, version: int, history: History) -> None:
        self._histories[version] = history
        self._histories.move_to_end(version)
        while len(self._histories) > self._capacity:
            self._histories.popitem(last=False)
