"""Downloads the segments of pending turns while they arrive, so that a gate waits for few."""

import asyncio
import shutil
import tempfile
from collections.abc import Collection, Sequence
from pathlib import Path

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import download_blob
from mirelay.protocol.types import BlobReference


class SegmentPrefetcher:
    """The upload quota of each pending turn bounds its memory."""

    def __init__(self, client: NetworkClient, directory: Path) -> None:
        self._client = client
        self._directory = directory
        self._listed_segments: tuple[BlobReference, ...] = ()
        self._downloads: dict[BlobReference, asyncio.Task[bytes]] = {}
        shutil.rmtree(directory, ignore_errors=True)

    async def prefetch_segments(self) -> None:
        """Wait briefly for an upload, and start the downloads of all new ones."""
        previous_segments = self._listed_segments
        self._listed_segments = await self._client.poll_uploads(previous_segments)
        for segment in {*self._listed_segments}.difference(previous_segments, self._downloads):
            self._downloads[segment] = asyncio.create_task(self._download_segment(segment))
        await self.discard_segments(self._listed_segments)

    async def take_segments(self, segments: Sequence[BlobReference]) -> list[bytes]:
        """Return the verified contents, and download those that were not prefetched."""
        contents = []
        for segment in segments:
            task = self._downloads.pop(segment, None)
            contents.append(await (task or self._download_segment(segment)))
        return contents

    async def discard_segments(self, kept_segments: Collection[BlobReference] = ()) -> None:
        tasks = [self._downloads.pop(item) for item in self._downloads.keys() - kept_segments]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _download_segment(self, segment: BlobReference) -> bytes:
        self._directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=self._directory, ignore_cleanup_errors=True) as name:
            return await download_blob(self._client, segment, Path(name) / "segment")
