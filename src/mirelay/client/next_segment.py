"""Requests the next versions' segments before they are needed, or exist (journal/channels.md).

The nearest replica holds the request for the head's child until it learns of the acceptance.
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
_MAX_VERSION_COUNT = 4  # That are requested and not yet taken.
_OVERLAP_S = 0.15  # A request starts so long before the previous download ends.


class NextSegments:
    """Keeps the downlink busy while versions remain, if the device is called or has a turn."""

    def __init__(self, client: NetworkClient) -> None:
        self._client = client
        self._tasks: dict[int, asyncio.Task[bytes | None]] = {}  # Of consecutive versions.
        self._next_version: int | None = None  # Its request is due once `_tasks` has room.
        self._expected_bytes = 0
        self._progress_time = 0.0
        self._needed_version: int | None = None
        self._retry_time = 0.0  # Until then, the newest task has no request in flight.

    def request_children(self, parent: Version) -> None:
        self._expected_bytes = sum(blob.size_bytes for blob in parent.segments)
        if parent.version + 1 not in self._tasks:
            self._cancel_requests()
            # These need a download in chunks.
            is_large = 2 * self._expected_bytes > MAX_DOWNLOAD_CHUNK_BYTES
            if not is_large and self._client.link.downlink.max_bytes_per_s is None:
                self._next_version = parent.version + 1
                self._start_request()

    async def take_segments(self, version: int, blobs: Sequence[BlobReference]) -> list[bytes]:
        """Return the verified contents of `blobs`, or none if they do not arrive in time."""
        offsets = [0, *accumulate(blob.size_bytes for blob in blobs)]
        content = await self._take_content(version, offsets[-1]) or b""
        segments = [content[start:stop] for start, stop in pairwise(offsets)]
        if content and list(map(describe_blob, segments)) == list(blobs):
            self._start_request()
            return segments
        self._cancel_requests()  # They would share the link with the caller's download.
        return []

    async def _take_content(self, version: int, size_bytes: int) -> bytes | None:
        if not size_bytes or (task := self._tasks.pop(version, None)) is None:
            return None
        self._needed_version, start_time = version, time.monotonic()
        bytes_per_s = self._client.link.downlink.bytes_per_s or size_bytes
        end_time = start_time + DURATION_FACTOR * size_bytes / bytes_per_s + MARGIN_S
        try:
            while not task.done():
                silence_end_time = max(start_time, self._progress_time) + _SILENCE_TIMEOUT_S
                timeout_s = min(silence_end_time, end_time) - time.monotonic()
                if timeout_s <= 0 or (start_time < self._retry_time and not self._tasks):
                    return None
                await asyncio.wait([task], timeout=timeout_s)
        finally:
            task.cancel()
        return None if task.cancelled() else task.result()

    def _cancel_requests(self) -> None:
        for task in self._tasks.values():
            task.cancel()
        self._tasks, self._next_version, self._needed_version = {}, None, None

    def _start_request(self) -> None:
        if (version := self._next_version) is not None and len(self._tasks) < _MAX_VERSION_COUNT:
            self._next_version, self._retry_time = None, 0.0
            self._tasks[version] = self._client.start_task(self._wait_for_segments(version))

    async def _wait_for_segments(self, version: int) -> bytes | None:
        is_ending = False

        def record_progress(byte_count: int) -> None:
            nonlocal is_ending
            self._progress_time = time.monotonic()
            overlap_bytes = _OVERLAP_S * (self._client.link.downlink.bytes_per_s or 0)
            if not is_ending and byte_count + overlap_bytes >= self._expected_bytes:
                is_ending, self._next_version = True, version + 1
                self._start_request()

        while self._client.retry_policy.priority_token is not None:
            retry_time = time.monotonic() + _MIN_REQUEST_INTERVAL_S
            if content := await self._client.poll_segment(version, record_progress):
                record_progress(self._expected_bytes)
            if content or is_ending or self._needed_version == version:
                return content
            self._retry_time = retry_time
            await asyncio.sleep(retry_time - time.monotonic())
        return None
