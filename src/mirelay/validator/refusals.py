"""Counts the refused children of the head, which widen the gate's limits."""

import asyncio

from mirelay.client.errors import InvalidResponseError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol import events
from mirelay.protocol.api import MAX_PAGE_SIZE
from mirelay.protocol.entries import GENESIS_INDEX, LedgerEntry

_FIRST_PAGE_SIZE = 8


class RefusalCounter:
    """Reads the ledger back to the head's entry, so that every validator has the same count."""

    def __init__(self, client: NetworkClient) -> None:
        self._client = client
        self._last_index = GENESIS_INDEX
        self._version = self._count = 0
        self._lock = asyncio.Lock()

    async def count_refusals(self, version: int) -> int:
        """Return 0 if `version` is no longer the head, because no child of it can be accepted."""
        async with self._lock:
            head = await self._client.get_head()
            count, has_version = await self._count_new_refusals(head.ledger_index)
            self._count = count if has_version else self._count + count
            self._version, self._last_index = head.version, head.ledger_index
            return self._count if version == self._version else 0

    async def _count_new_refusals(self, last_index: int) -> tuple[int, bool]:
        """Also return whether the count ended at a version, before the entries already read."""
        count, page_size = 0, _FIRST_PAGE_SIZE
        while last_index > self._last_index:
            first_index = max(last_index - page_size, self._last_index) + 1
            entries = await self._fetch_entries(first_index, last_index)
            for event in reversed([event for entry in entries for event in entry.events]):
                if isinstance(event, events.VersionAccepted):
                    return count, True
                count += isinstance(event, events.TurnRefused)
            last_index, page_size = first_index - 1, min(2 * page_size, MAX_PAGE_SIZE)
        return count, False

    async def _fetch_entries(self, first_index: int, last_index: int) -> list[LedgerEntry]:
        entries: list[LedgerEntry] = []
        while (start := first_index + len(entries)) <= last_index:
            if not (page := await self._client.get_ledger(start, last_index - start + 1)):
                raise InvalidResponseError(f"The replica has no entry {start}.")
            entries += page
        return entries
