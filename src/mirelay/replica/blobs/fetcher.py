"""Fetches from peers the blobs that the log names, and the uploads that it may soon name."""

import asyncio
import contextlib
import logging
import random
import time
from collections import deque
from collections.abc import Callable, Iterator

import aiohttp
import msgspec

from mirelay.client.transport import iterate_blocks
from mirelay.protocol.api import UploadCursor, UploadPart
from mirelay.protocol.errors import ErrorBody, ErrorCode, RequestError
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.types import BlobReference
from mirelay.replica.blobs.archive_fallback import ArchiveFallback
from mirelay.replica.blobs.scrubber import verify_file
from mirelay.replica.blobs.upload_feed import poll_uploads
from mirelay.replica.runtime import ReplicaRuntime, get_monotonic_ms
from mirelay.storage.blobs import BlobHashMismatchError, BlobStore, PartialOffsetError

_FETCH_CONCURRENCY = 4  # For each of the two queues.
_MIN_BACKLOG_COUNT = 16  # Of held blobs.
_CONNECT_TIMEOUT_S = 2.0
_CONNECTED_PEER_FACTOR = 3  # A peer that answers consensus is not paused, but may be slow.
_READ_TIMEOUT_S = 3.0
_FETCH_RETRY_DELAY_S = 0.2
_FIRST_PART_TIMEOUT_S = 0.2  # A download would take a round trip of its own.
_LEADER_CHECK_INTERVAL_S = 0.05
# A download that falls behind this rate by more than the time slice continues at the next peer.
_EXPECTED_BYTES_PER_S = 1_000_000
_INITIAL_TIME_SLICE_S = 3.0
_SLOWDOWN_STEP = 4
_MAX_SLOWDOWN = 16
_PEER_ERRORS = (
    aiohttp.ClientError,
    TimeoutError,
    msgspec.DecodeError,
    BlobHashMismatchError,
    PartialOffsetError,
)
_ERROR_DECODER = LenientDecoder(ErrorBody)

_logger = logging.getLogger(__name__)


class _SlowPeerError(Exception):
    """The peer has the blob, but has stalled or used up its time slice."""


class BlobFetcher:
    def __init__(
        self,
        runtime: ReplicaRuntime,
        store: BlobStore,
        session: aiohttp.ClientSession,
        archive: ArchiveFallback | None = None,
    ) -> None:
        self._fetch_error: str | None = None
        self._runtime = runtime
        self._core = runtime.core
        self._store = store
        self._session = session
        self._archive = archive
        self._fetching_hashes: set[str] = set()
        self._upload_offsets: dict[BlobReference, int] = {}  # Of those that the leader lists.
        self._awaited_upload: tuple[BlobReference | None, float] = None, 0.0  # With its deadline.
        self._polled_leader_id: int | None = None  # Of the poll for uploads that is in flight.
        # It multiplies the timeouts and the time slice, and divides the concurrency, because each
        # abandoned download wastes the bytes in flight (journal/bugs/U17-*.md).
        self._slowdown = 1

    @property
    def fetch_error(self) -> str | None:
        """Why the most recent failed fetch failed, while any blob is still needed."""
        return self._fetch_error if self._core.has_needed_blobs else None

    @property
    def pending_hashes(self) -> set[str]:
        """Of the blobs that are being fetched, or that the leader lists as uploads."""
        return self._fetching_hashes | {blob.hash for blob in self._upload_offsets}

    async def run(self) -> None:
        core = self._core
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_uploads())
            # The blobs of new entries have their own workers, so they never wait for a repair.
            for list_blobs in (lambda: core.held_blobs, lambda: core.inventory.missing_blobs):
                queue: deque[BlobReference] = deque()
                for index in range(_FETCH_CONCURRENCY):
                    tasks.create_task(self._fetch_queued_blobs(index, queue, list_blobs))

    async def _fetch_queued_blobs(
        self,
        worker_index: int,
        queue: deque[BlobReference],
        list_blobs: Callable[[], list[BlobReference]],
    ) -> None:
        """The queue is refilled only when it is empty, so a failing blob starves no other."""
        while True:
            if worker_index * self._slowdown >= _FETCH_CONCURRENCY:
                await asyncio.sleep(_FETCH_RETRY_DELAY_S)
                continue
            if not queue:
                await self._runtime.are_blobs_needed.wait()
                queue.extend(filter(self._should_repair, list_blobs()))
            if not queue:
                self._runtime.are_blobs_needed.clear()
            elif self._should_repair(blob := queue.popleft()):
                self._fetching_hashes.add(blob.hash)
                await self._repair_blob(blob)
                self._fetching_hashes.remove(blob.hash)
                self._fetch_error = self.fetch_error

    async def _follow_uploads(self) -> None:
        """Store uploaded segments before a submission names them."""
        core = self._core
        while True:
            leader_id = core.node.leader_id
            if leader_id is None or core.node.is_leader or not core.is_serving:
                self._upload_offsets = {}
                await asyncio.sleep(_FETCH_RETRY_DELAY_S)
                continue
            try:
                parts = await self._poll_uploads(leader_id)
                self._upload_offsets = {part.segment: part.offset for part in parts}
                for part in parts:
                    self._upload_offsets[part.segment] = await self._store_part(part)
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                _logger.debug("Cannot follow the uploads of replica %d: %r", leader_id, error)
                await asyncio.sleep(_FETCH_RETRY_DELAY_S)

    async def _poll_uploads(self, leader_id: int) -> list[UploadPart]:
        core, offsets = self._core, self._upload_offsets
        for blob in filter(core.is_blob_needed, offsets):  # A repair can also use other peers.
            offsets[blob] = blob.size_bytes
        url = core.peers.get_peer(leader_id).internal_url
        self._polled_leader_id = leader_id
        try:
            cursors = (UploadCursor(*item) for item in offsets.items())
            return await poll_uploads(self._session, url, cursors)
        finally:
            self._polled_leader_id = None

    async def _store_part(self, part: UploadPart) -> int:
        """Return the offset of the next part. It is the size if no further one is needed."""
        blob, end = part.segment, part.offset + len(part.data)
        if part.offset >= blob.size_bytes or not self._should_fetch(blob):
            return blob.size_bytes
        self._fetching_hashes.add(blob.hash)
        try:
            with contextlib.suppress(BlobHashMismatchError, PartialOffsetError):
                if part.data:
                    await asyncio.to_thread(self._append_part, part)
                if end == blob.size_bytes:
                    self._runtime.record_stored_blob(blob)
                if end == blob.size_bytes or not part.is_stored:
                    return end
            if part.is_stored and await self._fetch_across_elections(blob):
                self._runtime.record_stored_blob(blob)
            return blob.size_bytes
        finally:
            self._fetching_hashes.remove(blob.hash)

    def _append_part(self, part: UploadPart) -> None:
        blob = part.segment
        if part.offset == 0:  # An earlier leader may have forwarded a prefix.
            self._store.discard_partial(blob.hash)
        self._store.append_partial(blob.hash, part.offset, part.data)
        if part.offset + len(part.data) == blob.size_bytes:
            self._store.commit_partial(blob.hash)

    def _should_fetch(self, blob: BlobReference) -> bool:
        return blob.hash not in self._fetching_hashes and not self._core.inventory.is_stored(blob)

    def _should_repair(self, blob: BlobReference) -> bool:
        is_needed = self._should_fetch(blob) and self._core.is_blob_needed(blob)
        return is_needed and not self._is_arriving(blob)

    def _is_arriving(self, blob: BlobReference) -> bool:
        """The last or only part of an upload can arrive just after the entry that names it."""
        if self._polled_leader_id is None or self._polled_leader_id != self._core.node.leader_id:
            return False
        if offset := self._upload_offsets.get(blob, 0):
            return offset < blob.size_bytes
        if self._core.held_blobs != [blob]:  # A follower that catches up gets no parts.
            return False
        if self._awaited_upload[0] != blob:
            self._awaited_upload = blob, time.monotonic() + _FIRST_PART_TIMEOUT_S
        return time.monotonic() < self._awaited_upload[1]

    async def _repair_blob(self, blob: BlobReference) -> None:
        try:
            if await self._fetch_across_elections(blob):
                self._runtime.record_stored_blob(blob)
            if not self._core.is_blob_needed(blob):
                return
            self._core.record_failed_fetch(blob)
            if self._archive and await self._archive.fetch_blob(blob):
                self._runtime.record_stored_blob(blob)
                return
            message = f"no peer supplies blob {blob.hash}"
        except OSError as error:
            message = f"cannot store blob {blob.hash}: {error.strerror or error}"
        if self._fetch_error is None:
            _logger.warning("Repair is delayed: %s", message)
        self._fetch_error = message
        await asyncio.sleep(_FETCH_RETRY_DELAY_S)

    async def _fetch_across_elections(self, blob: BlobReference) -> bool:
        """Resume the fetch at each loss or change of the leader. An election may need this blob.

        The former leader may be paused, and a download from it would last until its timeout.
        """
        while True:
            fetch = asyncio.create_task(self._fetch_blob(blob))
            leader_id = self._core.node.leader_id
            try:
                while self._core.node.leader_id == leader_id:
                    await asyncio.wait([fetch], timeout=_LEADER_CHECK_INTERVAL_S)
                    if fetch.done():
                        return fetch.result()
            finally:
                fetch.cancel()

    async def _fetch_blob(self, blob: BlobReference) -> bool:
        """Return False if no peer supplies `blob`. A failure of the local disk raises OSError."""
        if await asyncio.to_thread(verify_file, self._store, blob.hash):
            return True
        while True:
            with contextlib.suppress(_SlowPeerError):
                return await self._fetch_from_peers(blob)

    async def _fetch_from_peers(self, blob: BlobReference) -> bool:
        """Ask each peer once. Raise `_SlowPeerError` if only a slow one can supply `blob`."""
        has_slow_peer = False
        peer_ids = self._core.peers.peer_ids
        random.shuffle(peer_ids)
        peer_ids.sort(key=self._core.health.get_contact_ms, reverse=True)  # Silent peers are last.
        # Only the leader is certain to have a new blob. A backlog would fill its link.
        leader_id, is_connected = self._core.node.leader_id, self._runtime.transport.is_connected
        peer_ids.sort(key=lambda peer_id: peer_id != leader_id)
        if len(self._core.held_blobs) >= _MIN_BACKLOG_COUNT:
            peer_ids.sort(key=lambda peer_id: peer_id == leader_id or not is_connected(peer_id))
        for peer_id in peer_ids:
            url = self._core.peers.get_peer(peer_id).internal_url
            try:
                await self._download_blob(url, blob, self._get_connect_timeout_s(peer_id))
            except _SlowPeerError:
                has_slow_peer = True
            except RequestError as error:
                release_index = error.body.ledger_index
                if error.code is ErrorCode.STORAGE_UNAVAILABLE and release_index is not None:
                    if self._archive:
                        await self._archive.learn_urls(url, release_index)
                    self._core.record_peer_release(peer_id, blob, release_index, get_monotonic_ms())
                    self._runtime.schedule_advance()
                if not self._core.is_blob_needed(blob):
                    return False
            except _PEER_ERRORS as error:
                _logger.debug("Cannot fetch %s from replica %d: %r", blob.hash, peer_id, error)
            else:
                return True
        if has_slow_peer:
            raise _SlowPeerError
        return False

    def _get_connect_timeout_s(self, peer_id: int) -> float:
        is_connected = self._runtime.transport.is_connected(peer_id)
        return _CONNECT_TIMEOUT_S * (_CONNECTED_PEER_FACTOR if is_connected else 1)

    async def _download_blob(self, url: str, blob: BlobReference, connect_timeout_s: float) -> None:
        slowdown, start_time = self._slowdown, time.monotonic()
        time_slice_s, excess_s = slowdown * _INITIAL_TIME_SLICE_S, 0.0
        offset = start_offset = self._store.get_partial_size(blob.hash)
        if offset < blob.size_bytes:
            async with self._session.get(
                f"{url}/v1/blobs/{blob.hash}",
                headers={"Range": f"bytes={offset}-{blob.size_bytes - 1}"},
                timeout=aiohttp.ClientTimeout(
                    connect=slowdown * connect_timeout_s, sock_read=slowdown * _READ_TIMEOUT_S
                ),
            ) as response:
                if not response.ok:
                    raise RequestError.from_body(_ERROR_DECODER.decode(await response.read()))
                # The round trips before the body have their own timeouts, and show no low rate.
                max_excess_s = time_slice_s + time.monotonic() - start_time
                with self._abort_on_timeout(response, slowdown):
                    async for chunk in iterate_blocks(response):
                        await asyncio.to_thread(
                            self._store.append_partial, blob.hash, offset, chunk
                        )
                        offset += len(chunk)
                        self._core.node.record_fetched_bytes(len(chunk))
                        expected_s = (offset - start_offset) / _EXPECTED_BYTES_PER_S
                        excess_s = time.monotonic() - start_time - expected_s
                        if offset < blob.size_bytes and excess_s > max_excess_s:
                            raise TimeoutError
            if excess_s < time_slice_s / _SLOWDOWN_STEP**2:  # More downloads share a shorter slice.
                self._slowdown = max(slowdown // _SLOWDOWN_STEP, 1)
        await asyncio.to_thread(self._store.commit_partial, blob.hash)

    @contextlib.contextmanager
    def _abort_on_timeout(self, response: aiohttp.ClientResponse, slowdown: int) -> Iterator[None]:
        """Only a timeout within a body shows a slow link. A paused peer sends no headers."""
        try:
            yield
        except TimeoutError as error:
            self._slowdown = max(self._slowdown, min(slowdown * _SLOWDOWN_STEP, _MAX_SLOWDOWN))
            if response.connection and response.connection.transport:
                response.connection.transport.abort()  # A TLS shutdown would receive the rest.
            raise _SlowPeerError from error
