"""Tells followers and validators which segments are stored, so that they fetch them early.

A submission commits once a majority stores its segments, and no other entry commits meanwhile.
Fetched only then, a large one would delay its gate and stop ledger time
(journal/full-size-validation.md). The feed is a hint: losing it only costs that time.
"""

import aiohttp
import msgspec
from aiohttp import web

from mirelay.protocol.api import MAX_REQUEST_BYTES, MAX_WAIT_MS, UPLOADS_PATH
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.types import BlobReference, decode_json
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.http import create_json_response, read_body, wait_for_scheduler

Uploads = tuple[BlobReference, ...]

_UPLOADS_DECODER = LenientDecoder(Uploads)
_POLL_TIMEOUT = aiohttp.ClientTimeout(total=MAX_WAIT_MS / 1000 + 2)


async def answer_upload_poll(runtime: ReplicaRuntime, request: web.Request) -> web.Response:
    """Hold the request until the stored segments differ from those in its body."""
    seen_uploads = decode_json(await read_body(request, MAX_REQUEST_BYTES), _UPLOADS_DECODER)
    await wait_for_scheduler(runtime, lambda: _list_uploads(runtime) != seen_uploads)
    return create_json_response(_list_uploads(runtime))


async def poll_uploads(session: aiohttp.ClientSession, url: str, seen_uploads: Uploads) -> Uploads:
    """Ask the leader at `url`. Raises `aiohttp.ClientError` or `TimeoutError`."""
    async with session.post(
        url + UPLOADS_PATH,
        data=msgspec.json.encode(seen_uploads),
        timeout=_POLL_TIMEOUT,
        raise_for_status=True,
    ) as response:
        return _UPLOADS_DECODER.decode(await response.read())


def _list_uploads(runtime: ReplicaRuntime) -> Uploads:
    segments = runtime.core.get_proposer().scheduler.list_expected_segments()
    return tuple(filter(runtime.core.inventory.is_stored, segments))
