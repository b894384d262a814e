"""Sends this replica's state, log and blobs to a peer, with the capacity that the link has left."""

import asyncio
import logging
import time
from collections.abc import AsyncGenerator
from contextlib import aclosing, closing

import msgspec
from aiohttp import web

from mirelay.consensus.errors import LogCorruptionError
from mirelay.protocol.api import MAX_REQUEST_BYTES
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.replica.disk.snapshot_database import UnusableSnapshotError
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.downloads import BLOCK_TIMEOUT_S
from mirelay.replica.serving.http import read_body
from mirelay.replica.serving.pacing import BulkPacer
from mirelay.replica.serving.quotas import Quotas
from mirelay.replica.transfer.messages import (
    TRANSFER_PATH,
    BlobPart,
    BlobRequest,
    LogBatch,
    LogRequest,
    StateItems,
    TransferRequest,
    encode_frame,
)
from mirelay.storage.blobs import BlobStore

# Consensus shares the event loop, and waits for the creation of one frame at most.
_FRAME_BYTES = 64 * 1024
_BLOB_FRAME_BYTES = 256 * 1024  # A thread reads it.
_YIELD_STEP_S, _MAX_YIELD_S = 0.002, 0.02
_MAX_REQUEST_BYTES = 16 * MAX_REQUEST_BYTES  # A prefix lists every term.

_logger = logging.getLogger(__name__)


class TransferSource:
    def __init__(
        self, runtime: ReplicaRuntime, blobs: BlobStore, quotas: Quotas, pacer: BulkPacer
    ) -> None:
        self._node = runtime.core.node
        self._snapshots, self._log = runtime.snapshots, runtime.snapshots.log
        self._blobs = blobs
        self._quotas = quotas
        self._pacer = pacer

    @property
    def route(self) -> web.RouteDef:
        return web.post(TRANSFER_PATH, self.post_request)

    async def post_request(self, request: web.Request) -> web.StreamResponse:
        frames = self._select_frames(await read_body(request, _MAX_REQUEST_BYTES))
        response = web.StreamResponse()
        # The delay probes of the pacer are frequent only during a download.
        with self._quotas.downloads.acquire(TRANSFER_PATH, has_priority=True):
            try:
                await response.prepare(request)
                async with aclosing(frames):
                    async for frame in frames:
                        await self._send_frame(response, msgspec.msgpack.encode(frame))
                await self._send_frame(response, b"")
            except (LogCorruptionError, UnusableSnapshotError) as error:
                _logger.warning("Cannot complete a state transfer: %s", error)
            except OSError:  # The peer has left, or stalls.
                if request.transport is not None:
                    request.transport.abort()
        return response

    def _select_frames(self, body: bytes) -> AsyncGenerator[object, None]:
        try:
            request = msgspec.msgpack.decode(body, type=TransferRequest)
        except msgspec.DecodeError as error:
            raise RequestError(ErrorCode.MALFORMED_REQUEST, f"Invalid body: {error}.") from error
        if isinstance(request, LogRequest):
            index = request.prefix.tail.index
            if request.start_index > index + 1 or not self._log.has_prefix(request.prefix):
                raise RequestError(
                    ErrorCode.REPLICA_BEHIND, f"This log has not committed that entry {index}."
                )
            return self._read_log(request)
        return self._read_blobs(request) if isinstance(request, BlobRequest) else self._read_state()

    async def _send_frame(self, response: web.StreamResponse, body: bytes) -> None:
        data = memoryview(encode_frame(body))
        while data:
            size_bytes = await self._pacer.acquire_bytes(len(data))
            async with asyncio.timeout(BLOCK_TIMEOUT_S):
                await response.write(data[:size_bytes])
            data = data[size_bytes:]
        await self._yield_to_commits()

    async def _yield_to_commits(self) -> None:
        """The log's thread would wait for the interpreter lock after each call of SQLite."""
        await asyncio.sleep(0)  # Neither the pacer nor a write has to yield.
        deadline = time.monotonic() + _MAX_YIELD_S
        while self._node.has_outstanding_write and time.monotonic() < deadline:  # noqa: ASYNC110
            await asyncio.sleep(_YIELD_STEP_S)

    async def _read_state(self) -> AsyncGenerator[StateItems, None]:
        with closing(self._snapshots.iterate_batches(_FRAME_BYTES)) as batches:
            for batch in batches:
                yield batch

    async def _read_log(self, request: LogRequest) -> AsyncGenerator[LogBatch, None]:
        log, stop_index = self._log, request.prefix.tail.index + 1
        previous = log.read_tail(request.start_index - 1)
        while previous.index + 1 < stop_index:
            entries = log.get_entries(previous.index + 1, stop_index, _FRAME_BYTES)
            yield (batch := LogBatch.create(previous, log.read_tail(entries[-1].index), entries))
            previous = batch.tail

    async def _read_blobs(self, request: BlobRequest) -> AsyncGenerator[BlobPart, None]:
        """The receiver verifies each hash."""
        read_range = self._blobs.read_unverified_range
        for cursor in request.cursors:
            blob, offset = cursor.segment, cursor.offset
            while offset < blob.size_bytes and (
                data := await asyncio.to_thread(
                    read_range, blob.hash, blob.hash, offset, _BLOB_FRAME_BYTES
                )
            ):
                yield BlobPart(blob, offset, data)
                offset += len(data)
