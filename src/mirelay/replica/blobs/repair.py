"""Keeps the blob store equal to what the log names."""

import asyncio
from collections.abc import Callable

import aiohttp

from mirelay.replica.blobs.archive_fallback import ArchiveFallback
from mirelay.replica.blobs.collector import collect_garbage
from mirelay.replica.blobs.deletion_monitor import monitor_deletions
from mirelay.replica.blobs.fetcher import BlobFetcher
from mirelay.replica.blobs.scrubber import BlobScrubber
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.storage.blobs import BlobStore


class BlobRepair:
    def __init__(
        self,
        runtime: ReplicaRuntime,
        store: BlobStore,
        session: aiohttp.ClientSession,
        archive: ArchiveFallback | None = None,
    ) -> None:
        self.fetcher = BlobFetcher(runtime, store, session, archive)
        self.scrubber = BlobScrubber(runtime, store)
        self._runtime = runtime
        self._store = store

    async def run(self, is_protected: Callable[[str], bool]) -> None:
        """`is_protected` postpones the deletion of a released blob."""
        append_filter = self._runtime.core.append_filter

        def is_kept(blob_hash: str) -> bool:
            """No entry names the blobs of a state transfer before its installation."""
            return append_filter.has_unfinished_transfer or is_protected(blob_hash)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.fetcher.run())
            tasks.create_task(self.scrubber.run())
            tasks.create_task(monitor_deletions(self._runtime, self._store))
            tasks.create_task(collect_garbage(self._runtime, self._store, self.fetcher, is_kept))
