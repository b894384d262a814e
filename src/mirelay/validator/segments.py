"""Receives the segments of pending turns while they arrive, so that a gate waits for none."""

import asyncio
import contextlib
import shutil
import tempfile
from collections.abc import Collection, Sequence
from pathlib import Path

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import describe_blob, download_blob
from mirelay.protocol.api import UploadCursor
from mirelay.protocol.types import BlobReference

_LAST_PART_TIMEOUT_S = 0.25  # A job can precede that part by a round trip.


class SegmentPrefetcher:
    """The upload quota of each pending turn bounds its memory."""

    def __init__(self, client: NetworkClient, directory: Path) -> None:
        self._client = client
        self._directory = directory
        self._prefixes: dict[BlobReference, bytearray] = {}  # Unverified.
        self._downloads: dict[BlobReference, asyncio.Task[bytes]] = {}
        self._poll_end: asyncio.Event | None = None  # Of the poll in flight.
        shutil.rmtree(directory, ignore_errors=True)

    async def prefetch_segments(self) -> None:
        """Wait briefly for the next bytes of the uploads."""
        cursors = [UploadCursor(item, self._get_offset(item)) for item in self._prefixes]
        self._poll_end = poll_end = asyncio.Event()
        try:
            parts = await self._client.poll_uploads(cursors)
        finally:
            self._poll_end = None
            poll_end.set()
        for part in parts:
            segment, prefix = part.segment, self._prefixes.setdefault(part.segment, bytearray())
            if part.offset == len(prefix):
                prefix += part.data
            if part.is_stored and self._get_offset(segment) < segment.size_bytes:
                self._downloads[segment] = asyncio.create_task(self._download_segment(segment))
        await self.discard_segments([part.segment for part in parts])

    async def take_segments(self, segments: Sequence[BlobReference]) -> list[bytes]:
        """Return the verified contents, and download those that were not prefetched."""
        return [await self._take_segment(segment) for segment in segments]

    async def discard_segments(self, kept_segments: Collection[BlobReference] = ()) -> None:
        for segment in self._prefixes.keys() - kept_segments:
            del self._prefixes[segment]
        tasks = [self._downloads.pop(item) for item in self._downloads.keys() - kept_segments]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _get_offset(self, segment: BlobReference) -> int:
        is_downloaded = segment in self._downloads
        return segment.size_bytes if is_downloaded else len(self._prefixes.get(segment, b""))

    async def _take_segment(self, segment: BlobReference) -> bytes:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_LAST_PART_TIMEOUT_S):
                while self._get_offset(segment) < segment.size_bytes and self._poll_end:
                    await self._poll_end.wait()
                    await asyncio.sleep(0)  # The next poll starts meanwhile.
        if (download := self._downloads.get(segment)) is not None:
            await asyncio.wait([download])
            if not (download.cancelled() or download.exception()):
                return download.result()
        content = bytes(self._prefixes.get(segment, b""))
        is_intact = describe_blob(content) == segment
        return content if is_intact else await self._download_segment(segment)

    async def _download_segment(self, segment: BlobReference) -> bytes:
        self._directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=self._directory, ignore_cleanup_errors=True) as name:
            return await download_blob(self._client, segment, Path(name) / "segment")
