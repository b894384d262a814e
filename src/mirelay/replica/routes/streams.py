"""The leader's route on which called devices follow a turn's segments, encrypted."""

import asyncio
import contextlib

from aiohttp import web

from mirelay.protocol import api
from mirelay.protocol.cipher import apply_keystream
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.types import HASH_PATTERN
from mirelay.replica.routes.forwarding import Forwarder
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.http import grant_priority, parse_integer
from mirelay.replica.serving.quotas import Quotas
from mirelay.scheduling.leases import get_partial_name
from mirelay.scheduling.streams import TurnStream
from mirelay.storage.blobs import BlobStore
from mirelay.weights.segment import HEADER_BYTES, read_turn_id

_PATH = f"/v1/streams/{{stream_id:[0-9a-f]{{96}}}}/{{segment_hash:{HASH_PATTERN}}}"
_MAX_OFFSET = 2**36 - api.MAX_UPLOAD_CHUNK_BYTES  # The cipher's block index has 32 bits.


class StreamApi:
    def __init__(
        self, runtime: ReplicaRuntime, blobs: BlobStore, quotas: Quotas, forwarder: Forwarder
    ) -> None:
        self._runtime = runtime
        self._blobs = blobs
        self._quotas = quotas
        self._forwarder = forwarder

    @property
    def routes(self) -> list[web.RouteDef]:
        return [web.get(_PATH, self.get_stream_chunk)]

    async def get_stream_chunk(self, request: web.Request) -> web.Response:
        """Answer as soon as bytes at `offset` exist, or with an empty body after the timeout."""
        stream_id, segment_hash = (
            request.match_info["stream_id"],
            request.match_info["segment_hash"],
        )
        offset = parse_integer("offset", request.query.get("offset", "0"), 0, _MAX_OFFSET)
        if (leader_id := self._forwarder.find_target(request)) is not None:
            with self._quotas.forwarded_requests.acquire(f"Stream {stream_id[-8:]}"):
                return await self._forwarder.forward_request(leader_id, request, b"")
        account_id, _ = self._authorize_read(stream_id, segment_hash)
        grant_priority(request, account_id)
        chunk = b""
        with (
            self._quotas.stream_reads.acquire(f"Account {account_id}"),
            contextlib.suppress(TimeoutError),
        ):
            async with asyncio.timeout(api.MAX_WAIT_MS / 1000):
                while not chunk:
                    chunk = await self._read_or_wait(stream_id, segment_hash, offset)
        return web.Response(body=chunk, content_type="application/octet-stream")

    def _authorize_read(self, stream_id: str, segment_hash: str) -> tuple[str, TurnStream]:
        scheduler = self._runtime.core.get_proposer().scheduler
        account_id, stream = scheduler.streams.resolve_stream_id(stream_id, segment_hash)
        if account_id not in scheduler.calls:
            raise RequestError(ErrorCode.NOT_FOUND, f"Account {account_id} is no longer called.")
        return account_id, stream

    async def _read_or_wait(self, stream_id: str, segment_hash: str, offset: int) -> bytes:
        _, stream = self._authorize_read(stream_id, segment_hash)
        # Before the read, so that a chunk that arrives during it ends the wait.
        change = self._runtime.next_scheduler_change
        try:
            chunk = await asyncio.to_thread(self._read_chunk, stream, segment_hash, offset)
        except OSError as error:
            raise RequestError(
                ErrorCode.STORAGE_UNAVAILABLE, f"Cannot read the segment: {error.strerror}."
            ) from error
        if not chunk:
            await change.wait()
        return chunk

    def _read_chunk(self, stream: TurnStream, segment_hash: str, offset: int) -> bytes:
        names = segment_hash, get_partial_name(stream.turn_id, segment_hash)
        chunk = self._blobs.read_range(*names, offset, api.MAX_UPLOAD_CHUNK_BYTES)
        # After the chunk, because another turn's blob may replace the partial between the reads.
        turn_id = read_turn_id(self._blobs.read_range(*names, 0, HEADER_BYTES))
        if turn_id is None:
            return b""
        # Otherwise a holder could declare another turn's segment, for her successor to decrypt.
        if turn_id != stream.turn_id:
            raise RequestError(
                ErrorCode.NOT_FOUND, f"Segment {segment_hash} is not of turn {stream.turn_id}."
            )
        return apply_keystream(stream.key.hex(), segment_hash, offset, chunk)
