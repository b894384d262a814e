"""Forwards uploads to followers and validators while they arrive (journal/streamed-uploads.md).

A submission commits once a majority stores its segments, and its gate needs them too. The feed is
a hint: without it, they are fetched when the submission names them.
"""

import asyncio
from collections.abc import Iterable

import aiohttp
import msgspec
from aiohttp import web

from mirelay.protocol import api
from mirelay.protocol.api import UploadCursor, UploadPart
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.types import BlobReference, decode_json
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.http import read_body, wait_for_scheduler
from mirelay.scheduling.leases import get_partial_name
from mirelay.scheduling.scheduler import UPLOAD_STEP_BYTES
from mirelay.storage.blobs import BlobStore

_MAX_REPLY_BYTES = 2 * UPLOAD_STEP_BYTES
_CURSORS_DECODER = LenientDecoder(list[UploadCursor])
_POLL_TIMEOUT = aiohttp.ClientTimeout(total=api.MAX_WAIT_MS / 1000 + 2)


class UploadFeed:
    def __init__(self, runtime: ReplicaRuntime, blobs: BlobStore) -> None:
        self._runtime = runtime
        self._core = runtime.core
        self._blobs = blobs
        self._read_lock = asyncio.Lock()  # A disk that hangs then occupies only one thread.

    @property
    def routes(self) -> list[web.RouteDef]:
        return [web.post(api.UPLOADS_PATH, self.answer_poll)]

    async def answer_poll(self, request: web.Request) -> web.Response:
        """Hold the request until an expected segment has enough bytes beyond its cursor."""
        cursors = decode_json(await read_body(request, api.MAX_REQUEST_BYTES), _CURSORS_DECODER)
        offsets = {item.segment: item.offset for item in cursors}

        def list_offsets() -> list[tuple[BlobReference, int]]:
            segments = self._core.get_proposer().scheduler.list_expected_segments()
            return [(segment, offsets.get(segment, 0)) for segment in segments]

        await wait_for_scheduler(
            self._runtime, lambda: any(self._has_new_part(*item) for item in list_offsets())
        )
        parts, max_bytes = [], _MAX_REPLY_BYTES
        for segment, offset in list_offsets():
            parts.append(part := await self._read_part(segment, offset, max_bytes))
            max_bytes -= len(part.data)
        return web.Response(body=msgspec.msgpack.encode(parts))

    def _has_new_part(self, segment: BlobReference, offset: int) -> bool:
        end = self._core.get_proposer().scheduler.get_upload_progress(segment).received_bytes
        if end == segment.size_bytes or self._core.inventory.is_stored(segment):
            return offset < segment.size_bytes
        return end // UPLOAD_STEP_BYTES > offset // UPLOAD_STEP_BYTES

    async def _read_part(self, segment: BlobReference, offset: int, max_bytes: int) -> UploadPart:
        scheduler, data = self._core.get_proposer().scheduler, b""
        is_stored = self._core.inventory.is_stored(segment)
        progress = scheduler.get_upload_progress(segment)
        byte_count = (segment.size_bytes if is_stored else progress.received_bytes) - offset
        if byte_count > max_bytes:  # A download of the rest needs no round trip for each part.
            byte_count = 0 if is_stored else max_bytes
        if byte_count > 0:
            name = get_partial_name(progress.turn_id, segment.hash)
            async with self._read_lock:
                data = await asyncio.to_thread(
                    self._blobs.read_unverified_range, segment.hash, name, offset, byte_count
                )
            if not data:  # The upload was discarded, so the next poll must be held.
                scheduler.record_upload_progress(segment, progress.turn_id, 0)
        return UploadPart(segment, offset, data, is_stored)


async def poll_uploads(
    session: aiohttp.ClientSession, url: str, cursors: Iterable[UploadCursor]
) -> list[UploadPart]:
    """Ask the leader at `url`. Raises `aiohttp.ClientError`, `TimeoutError` or `ValueError`."""
    async with session.post(
        url + api.UPLOADS_PATH,
        data=msgspec.json.encode(list(cursors)),
        timeout=_POLL_TIMEOUT,
        raise_for_status=True,
    ) as response:
        return api.UPLOAD_PARTS_DECODER.decode(await response.read())
