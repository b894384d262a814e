"""Routes that only the leader answers: signed requests, presence and uploads."""

import asyncio

import msgspec
from aiohttp import web

from mirelay.protocol import api
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.signing import SIGNED_MESSAGE_DECODER, Purpose, SignedMessage
from mirelay.protocol.types import BlobReference, decode_json
from mirelay.replica.http import create_json_response, parse_integer, read_body, wait_until
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.scheduling.scheduler import Scheduler
from mirelay.storage.blobs import BlobHashMismatchError, BlobStore, PartialOffsetError

_PRESENCE_DECODER = msgspec.json.Decoder(api.Presence)
_DECLARATION_DECODER = msgspec.json.Decoder(api.UploadDeclaration)


class WriteApi:
    def __init__(self, runtime: ReplicaRuntime, blobs: BlobStore) -> None:
        self._runtime = runtime
        self._core = runtime.core
        self._blobs = blobs

    @property
    def routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/requests", self.post_request),
            web.post("/v1/presence", self.post_presence),
            web.put("/v1/segments", self.put_segment_chunk),
        ]

    @property
    def _scheduler(self) -> Scheduler:
        """Read it again after every await: leadership may have ended."""
        return self._core.get_proposer().scheduler

    async def post_request(self, request: web.Request) -> web.Response:
        message = await _read_signed_message(request)
        message.verify_signature(self._core.network_id, Purpose.REQUEST)
        return create_json_response(await self._runtime.commit_request(message))

    async def post_presence(self, request: web.Request) -> web.Response:
        message = await _read_signed_message(request)
        presence = message.open(self._core.network_id, Purpose.PRESENCE, _PRESENCE_DECODER)
        self._scheduler.record_presence(message.signer, presence)

        def has_news() -> bool:
            reply = self._scheduler.create_presence_reply(message.signer)
            is_called = reply.state is api.QueueState.CALLED
            return not is_called or reply.head_hash != presence.weights_hash

        if not has_news():
            self._runtime.wake()  # This device may be the one that the chain is waiting for.
            interval_ms = self._core.get_ledger().state.parameters.heartbeat_interval_ms
            await wait_until(self._runtime, has_news, min(interval_ms, api.MAX_WAIT_MS))
        return create_json_response(self._scheduler.create_presence_reply(message.signer))

    async def put_segment_chunk(self, request: web.Request) -> web.Response:
        if api.UPLOAD_HEADER not in request.headers:
            raise RequestError(
                ErrorCode.MALFORMED_REQUEST, f"The header {api.UPLOAD_HEADER} is missing."
            )
        message = decode_json(request.headers[api.UPLOAD_HEADER], SIGNED_MESSAGE_DECODER)
        declaration = message.open(self._core.network_id, Purpose.UPLOAD, _DECLARATION_DECODER)
        segment = declaration.segment
        offset = parse_integer("offset", request.query.get("offset", "0"), 0, segment.size_bytes)
        # Before the body, so that only a holder can make the leader buffer a chunk.
        self._scheduler.authorize_upload(message.signer, declaration)
        max_bytes = min(api.MAX_UPLOAD_CHUNK_BYTES, segment.size_bytes - offset)
        chunk = await read_body(request, max_bytes)
        if self._core.inventory.is_stored(segment):
            return create_json_response(api.UploadStatus(segment.size_bytes))
        try:
            received_bytes = await asyncio.to_thread(self._store_chunk, segment, offset, chunk)
        except BlobHashMismatchError as error:
            raise RequestError(ErrorCode.HASH_MISMATCH, f"Upload discarded: {error}.") from error
        except OSError as error:
            self._scheduler.clock.record_disruption()
            raise RequestError(
                ErrorCode.STORAGE_UNAVAILABLE, f"Cannot store the segment: {error.strerror}."
            ) from error
        if received_bytes == segment.size_bytes:
            self._runtime.record_stored_blob(segment)
        return create_json_response(api.UploadStatus(received_bytes))

    def _store_chunk(self, segment: BlobReference, offset: int, chunk: bytes) -> int:
        """Return the number of bytes received. It is the segment's size only once it is durable."""
        try:
            self._blobs.append_partial(segment.hash, offset, chunk)
            received_bytes = offset + len(chunk)
        except PartialOffsetError as error:
            received_bytes = error.expected_offset
        if received_bytes < segment.size_bytes:
            return received_bytes
        self._blobs.commit_partial(segment.hash)
        # Followers fetch exactly size_bytes, so a false size would make the entry unreplicable.
        if (size_bytes := self._blobs.get_path(segment.hash).stat().st_size) != segment.size_bytes:
            raise RequestError(
                ErrorCode.MALFORMED_REQUEST,
                f"Segment {segment.hash} has {size_bytes} bytes, not {segment.size_bytes}.",
            )
        return size_bytes


async def _read_signed_message(request: web.Request) -> SignedMessage:
    return decode_json(await read_body(request, api.MAX_REQUEST_BYTES), SIGNED_MESSAGE_DECODER)
