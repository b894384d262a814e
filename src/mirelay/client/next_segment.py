"""Requests the next version's segment before that version exists (journal/channels.md).

The nearest replica holds the request, and answers when it learns of the acceptance.
"""

import asyncio
import time
from collections.abc import Sequence
from itertools import accumulate, pairwise

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import MAX_DOWNLOAD_CHUNK_BYTES, describe_blob
from mirelay.client.upload_stream import DURATION_FACTOR, MARGIN_S
from mirelay.protocol.records import Version
from mirelay.protocol.types import BlobReference

_SILENCE_TIMEOUT_S = 0.3  # Once the segment is needed. An ordinary download then takes over.
_MIN_REQUEST_INTERVAL_S = 1.0


class NextSegment:
    """At most one request is in flight, and only while the device is called or has a turn."""

    def __init__(self, client: NetworkClient) -> None:
        self._client = client
        self._version: int | None = None
        self._task: asyncio.Task[bytes | None] | None = None
        self._progress_time = 0.0
        self._is_needed = False
        self._retry_time = 0.0  # Until then, no request is in flight.

    def request_child(self, parent: Version) -> None:
        if self._task is not None:
            self._task.cancel()
        self._version, self._task = parent.version + 1, None
        self._is_needed, self._retry_time = False, 0.0
        # These need a download in chunks.
        is_large = 2 * sum(blob.size_bytes for blob in parent.segments) > MAX_DOWNLOAD_CHUNK_BYTES
        if not is_large and self._client.link.downlink.max_bytes_per_s is None:
            self._task = self._client.start_task(self._wait_for_segment(self._version))

    async def take_segments(self, version: int, blobs: Sequence[BlobReference]) -> list[bytes]:
        """Return the verified contents of `blobs`, or none if they do not arrive in time."""
        offsets = [0, *accumulate(blob.size_bytes for blob in blobs)]
        content = await self._take_content(version, offsets[-1]) or b""
        segments = [content[start:stop] for start, stop in pairwise(offsets)]
        return segments if list(map(describe_blob, segments)) == list(blobs) else []

    async def _take_content(self, version: int, size_bytes: int) -> bytes | None:
        if (task := self._task) is None or version != self._version:
            return None
        self._task, self._is_needed, start_time = None, True, time.monotonic()
        bytes_per_s = self._client.link.downlink.bytes_per_s or size_bytes or 1
        end_time = start_time + DURATION_FACTOR * size_bytes / bytes_per_s + MARGIN_S
        try:
            if start_time < self._retry_time:
                return None
            while not task.done():
                silence_end_time = max(start_time, self._progress_time) + _SILENCE_TIMEOUT_S
                if (timeout_s := min(silence_end_time, end_time) - time.monotonic()) <= 0:
                    return None
                await asyncio.wait([task], timeout=timeout_s)
        finally:
            task.cancel()
        return None if task.cancelled() else task.result()

    async def _wait_for_segment(self, version: int) -> bytes | None:
        def record_progress(byte_count: int) -> None:
            self._progress_time = time.monotonic()

        while self._client.retry_policy.priority_token is not None:
            retry_time = time.monotonic() + _MIN_REQUEST_INTERVAL_S
            content = await self._client.poll_segment(version, record_progress)
            if content or self._is_needed:
                return content
            self._retry_time = retry_time
            await asyncio.sleep(retry_time - time.monotonic())
        return None
