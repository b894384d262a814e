"""The leader's route on which a turn's segments are uploaded and made durable."""

import asyncio
import errno
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec
from aiohttp import web

from mirelay.ledger.rules.turns import get_own_training_turn
from mirelay.protocol import api
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.signing import Purpose
from mirelay.protocol.types import BlobReference
from mirelay.replica.routes.forwarding import Forwarder
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.http import (
    create_json_response,
    grant_priority,
    parse_integer,
    read_body,
)
from mirelay.replica.serving.quotas import Quotas
from mirelay.replica.signed_messages import admit_message
from mirelay.scheduling.leases import get_partial_name
from mirelay.storage.blobs import BlobHashMismatchError, BlobStore, PartialOffsetError

_HUNG_DISK_S = 10.0
# A member chooses the size of a segment, so the time to hash and sync it is no fault of the disk.
_MIN_DISK_BYTES_PER_S = 20_000_000
_DECLARATION_DECODER = msgspec.json.Decoder(api.UploadDeclaration)


class UploadApi:
    def __init__(
        self, runtime: ReplicaRuntime, blobs: BlobStore, quotas: Quotas, forwarder: Forwarder
    ) -> None:
        self._runtime = runtime
        self._core = runtime.core
        self._blobs = blobs
        self._quotas = quotas
        self._forwarder = forwarder

    @property
    def routes(self) -> list[web.RouteDef]:
        return [web.put(api.SEGMENTS_PATH, self.put_segment_chunk)]

    async def put_segment_chunk(self, request: web.Request) -> web.Response:
        if api.UPLOAD_HEADER not in request.headers:
            raise RequestError(
                ErrorCode.MALFORMED_REQUEST, f"The header {api.UPLOAD_HEADER} is missing."
            )
        message, declaration = admit_message(
            self._core, request.headers[api.UPLOAD_HEADER], Purpose.UPLOAD, _DECLARATION_DECODER
        )
        account_id, segment = message.signer, declaration.segment
        offset = parse_integer("offset", request.query.get("offset", "0"), 0, segment.size_bytes)
        # Before the body, so that only a pending turn can make a replica buffer a chunk.
        if (leader_id := self._forwarder.find_target(request)) is None:
            self._core.get_proposer().scheduler.authorize_upload(account_id, declaration)
        elif not (state := self._core.get_ledger().state).is_operator_or_validator(account_id):
            get_own_training_turn(state, account_id, declaration.turn_id)
        grant_priority(request, account_id)
        # Members choose how long their chunks take, so each can always have one in progress.
        limit, key = self._quotas.upload_chunks, f"Account {account_id}"
        with limit.acquire(key, has_priority=not limit.count_operations(key)):
            max_bytes = min(api.MAX_UPLOAD_CHUNK_BYTES, segment.size_bytes - offset)
            chunk = await read_body(request, max_bytes)
            if leader_id is not None:
                return await self._forwarder.forward_request(leader_id, request, chunk)
            received_bytes = await self._receive_chunk(declaration, offset, chunk)
        # Leadership may have ended during the write.
        scheduler = self._core.get_proposer().scheduler
        if received_bytes == segment.size_bytes:
            scheduler.record_stored_segment()
            self._runtime.schedule_advance()
        return create_json_response(api.UploadStatus(received_bytes))

    async def _receive_chunk(
        self, declaration: api.UploadDeclaration, offset: int, chunk: bytes
    ) -> int:
        """Return the number of bytes received. It is the segment's size only once it is durable."""
        segment = declaration.segment
        if self._core.inventory.is_stored(segment):
            return segment.size_bytes
        # Otherwise a chunk of one byte would make this replica hash a large blob.
        if self._core.inventory.has_hash(segment.hash):
            raise RequestError(
                ErrorCode.HASH_MISMATCH,
                f"No segment of {segment.size_bytes} bytes has the hash {segment.hash}.",
            )
        name = get_partial_name(declaration.turn_id, segment.hash)
        try:
            with self._watch_disk(len(chunk)):
                received_bytes = await asyncio.to_thread(self._append_chunk, name, offset, chunk)
            if (proposer := self._core.proposer) is not None:  # Forwarding precedes the fsync.
                scheduler = proposer.scheduler
                scheduler.record_upload_progress(segment, declaration.turn_id, received_bytes)
                self._runtime.announce_scheduler_changes()
            if received_bytes < segment.size_bytes:
                return received_bytes
            with self._watch_disk(segment.size_bytes):
                blob = await asyncio.to_thread(self._commit_blob, segment, name)
        except BlobHashMismatchError as error:
            raise RequestError(ErrorCode.HASH_MISMATCH, f"Upload discarded: {error}.") from error
        except OSError as error:
            self._core.record_failed_upload()
            raise RequestError(
                ErrorCode.STORAGE_UNAVAILABLE, f"Cannot store the segment: {error.strerror}."
            ) from error
        self._runtime.record_stored_blob(blob)  # Garbage collection sees only recorded blobs.
        # Followers fetch exactly size_bytes, so a false size would make the entry unreplicable.
        if blob != segment:
            raise RequestError(
                ErrorCode.MALFORMED_REQUEST,
                f"Segment {segment.hash} has {blob.size_bytes} bytes, not {segment.size_bytes}.",
            )
        return segment.size_bytes

    @contextmanager
    def _watch_disk(self, size_bytes: int) -> Iterator[None]:
        """Report a disk that hangs, since it raises no error."""
        loop = asyncio.get_running_loop()
        transfer_s = size_bytes / _MIN_DISK_BYTES_PER_S
        timer = loop.call_later(transfer_s + _HUNG_DISK_S, self._core.record_failed_upload)
        try:
            yield
        finally:
            timer.cancel()

    def _append_chunk(self, partial_name: str, offset: int, chunk: bytes) -> int:
        try:
            self._blobs.append_partial(partial_name, offset, chunk)
        except PartialOffsetError as error:
            return error.expected_offset
        return offset + len(chunk)

    def _commit_blob(self, segment: BlobReference, partial_name: str) -> BlobReference:
        self._blobs.commit_partial(segment.hash, partial_name)
        size_bytes = self._blobs.get_path(segment.hash).stat().st_size
        if size_bytes != segment.size_bytes and not self._blobs.verify(segment.hash):
            raise OSError(errno.EIO, "the disk has changed the verified file")
        return BlobReference(segment.hash, size_bytes)
