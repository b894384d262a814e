"""Large responses, sent in blocks so that a slow reader holds little memory for a bounded time."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Iterable, Iterator

from aiohttp import hdrs, web

from mirelay.protocol.api import PACED_RATE_HEADER
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.replica.serving.channel import FileRange
from mirelay.replica.serving.connections import Connection
from mirelay.replica.serving.file_ranges import BLOCK_BYTES, read_blocks, slice_range
from mirelay.replica.serving.http import CONNECTION
from mirelay.replica.serving.pacing import BulkPacer

BLOCK_TIMEOUT_S = 30.0
_WRITE_BUFFER_BYTES = 64 * 1024


class Download(web.StreamResponse):
    """A response that the middleware sends once it has acquired the client's quota."""

    def __init__(self, source: list[bytes | FileRange]) -> None:
        super().__init__()
        self.source = source
        # It keeps the source's files from being evicted while they are sent.
        self.retention: contextlib.AbstractContextManager[None] = contextlib.nullcontext()
        self.content_length = sum(map(_count_bytes, source))

    async def send(self, request: web.BaseRequest, pacer: BulkPacer) -> None:
        """Close the connection if the client stalls or the source fails after the headers."""
        blocks = _iterate_blocks(self.source)
        try:
            block = await anext(blocks, b"")
            if (transport := request.transport) is None or transport.is_closing():
                return
            transport.set_write_buffer_limits(_WRITE_BUFFER_BYTES)
            self.headers[PACED_RATE_HEADER] = str(pacer.estimate_share_bytes_per_s())
            try:
                await self.prepare(request)
                while block and request.method != hdrs.METH_HEAD:
                    size_bytes = await _acquire_block(request, pacer, len(block))
                    async with asyncio.timeout(BLOCK_TIMEOUT_S):
                        await self.write(block[:size_bytes])
                    block = block[size_bytes:] or await anext(blocks, b"")
            except (OSError, RequestError):
                connection = request.get(CONNECTION)
                (connection if isinstance(connection, Connection) else transport).abort()
        finally:
            await blocks.aclose()


def create_json_download(body: bytes) -> Download:
    download = Download([body])
    download.content_type = "application/json"
    return download


def create_file_download(request: web.Request, *parts: bytes | FileRange) -> Download:
    """Unlike `web.FileResponse`, this has a timeout and refuses a bad range with an error code."""
    size_bytes = sum(map(_count_bytes, parts))
    try:
        start, stop, _ = request.http_range.indices(size_bytes)
    except ValueError:
        start = stop = 0
    # aiohttp reads the empty suffix "-0" as the whole file.
    if start >= stop or request.headers.get(hdrs.RANGE, "").rstrip("0").endswith("=-"):
        raise RequestError(
            ErrorCode.INVALID_RANGE,
            f"Range must be one interval of bytes that starts below {size_bytes}, "
            f"got {request.headers.get(hdrs.RANGE, '')[:80]!r}.",
        )
    download = Download(list(_slice_parts(parts, start, stop)))
    download.headers[hdrs.ACCEPT_RANGES] = "bytes"
    if hdrs.RANGE in request.headers:
        download.set_status(web.HTTPPartialContent.status_code)
        download.headers[hdrs.CONTENT_RANGE] = f"bytes {start}-{stop - 1}/{size_bytes}"
    return download


async def _acquire_block(request: web.BaseRequest, pacer: BulkPacer, max_bytes: int) -> int:
    """Wait until a block may be encrypted and sent, and return its size."""
    connection = request.get(CONNECTION)
    if connection and not connection.has_priority:
        size_bytes = await pacer.acquire_bytes(max_bytes)
        await connection.wait_for_download_dispatch()
        return size_bytes
    pacer.record_unpaced_bytes(max_bytes)
    # Neither a cached read nor a write has to yield.
    await (connection.wait_for_dispatch() if connection else asyncio.sleep(0))
    return max_bytes


def _count_bytes(part: bytes | FileRange) -> int:
    return len(part) if isinstance(part, bytes) else part.stop - part.start


def _slice_parts(
    parts: Iterable[bytes | FileRange], start: int, stop: int
) -> Iterator[bytes | FileRange]:
    for part in parts:
        size_bytes = _count_bytes(part)
        if (first := max(start, 0)) < (last := min(stop, size_bytes)):
            if isinstance(part, bytes):
                yield part[first:last]
            else:
                yield slice_range(part, first, last)
        start, stop = start - size_bytes, stop - size_bytes


async def _iterate_blocks(parts: list[bytes | FileRange]) -> AsyncGenerator[bytes, None]:
    for part in parts:
        blocks = _split_body(part) if isinstance(part, bytes) else read_blocks(part)
        async with contextlib.aclosing(blocks):
            async for block in blocks:
                yield block


async def _split_body(body: bytes) -> AsyncGenerator[bytes, None]:
    for offset in range(0, len(body), BLOCK_BYTES):
        yield body[offset : offset + BLOCK_BYTES]
