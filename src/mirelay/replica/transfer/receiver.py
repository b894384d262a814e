"""Downloads a peer's state, the log through it and the blobs that it names, beside a running node.

The node keeps voting as before, and its log stands still. Only the next start installs the result.
"""

import asyncio
import contextlib
import logging
import random
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import NoReturn

import aiohttp
import msgspec

from mirelay.consensus.log_format import LogTail
from mirelay.consensus.log_store import VerifiedPrefix
from mirelay.protocol.api import UploadCursor
from mirelay.protocol.types import BlobReference, T
from mirelay.replica.disk.snapshot_codec import attach_tables
from mirelay.replica.disk.snapshot_database import (
    SnapshotDatabase,
    UnusableSnapshotError,
    remove_snapshot,
)
from mirelay.replica.disk.state_snapshots import ROOT_KEY
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.transfer import messages
from mirelay.replica.transfer.messages import BlobPart, LogBatch, LogRequest, TransferError
from mirelay.replica.transfer.staging import TransferStaging
from mirelay.storage.blobs import BlobHashMismatchError, BlobStore, PartialOffsetError
from mirelay.storage.files import create_directory

_POLL_INTERVAL_S = 0.05
_CONNECTION_WAIT_S = 1.0
_MIN_RETRY_DELAY_S, _MAX_RETRY_DELAY_S = 1.0, 60.0
_TIMEOUT = aiohttp.ClientTimeout(connect=6.0, sock_read=10.0)
_READ_BUFFER_BYTES = 1 << 20
_STAGED_BATCH_BYTES = 4 << 20
_MAX_WRITE_ATTEMPTS = 200  # RocksDB refuses writes while its flushes lag.
_BLOB_CONCURRENCY = 8
_BLOBS_PER_REQUEST = 64
_NAMES_PER_STEP = 1024
_TRANSFER_ERRORS = (
    TransferError,
    aiohttp.ClientError,
    OSError,
    EOFError,
    msgspec.DecodeError,
    UnusableSnapshotError,
)

_logger = logging.getLogger(__name__)


class RestartRequiredError(Exception):
    """A state transfer is complete, and the next start installs it."""


class TransferReceiver:
    def __init__(
        self,
        runtime: ReplicaRuntime,
        staging: TransferStaging,
        blobs: BlobStore,
        session: aiohttp.ClientSession,
    ) -> None:
        self._runtime, self._core = runtime, runtime.core
        self._staging = staging
        self._blobs = blobs
        self._session = session
        self._failed_ids: set[int] = set()
        self._staged_tail = LogTail()
        self._needed_blobs: list[BlobReference] = []

    async def run(self) -> NoReturn:
        """After a failure, consensus replicates entries until the next attempt."""
        node, append_filter = self._core.node, self._core.append_filter
        delay_s = _MIN_RETRY_DELAY_S
        while True:
            append_filter.is_transfer_enabled = True
            while append_filter.transfer_index is None or node.durable_index < node.last_index:  # noqa: ASYNC110
                await asyncio.sleep(_POLL_INTERVAL_S)
            try:
                await self._run_transfer(append_filter.transfer_index)
            except _TRANSFER_ERRORS as error:
                _logger.warning("The state transfer is repeated in %g s: %s", delay_s, error)
            append_filter.is_transfer_enabled, append_filter.transfer_index = False, None
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self._staging.discard_files)
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)

    async def _run_transfer(self, min_index: int) -> NoReturn:
        start_time, last_index = time.monotonic(), self._core.node.last_index
        _logger.info("Starting a state transfer at applied index %d.", self._core.applied_index)
        self._failed_ids.clear()
        await asyncio.to_thread(self._staging.discard_files)
        await asyncio.to_thread(create_directory, self._staging.root)
        self._staged_tail = self._runtime.snapshots.log.read_tail(last_index)
        await self._wait_for_connections()
        prefix = await self._ask_peers("state", partial(self._download_state, min_index))
        if prefix.tail.index > last_index:
            await self._ask_peers("log", partial(self._download_log, prefix))
        elif self._runtime.snapshots.log.read_tail(prefix.tail.index) != prefix.tail:
            raise TransferError(f"this log has another entry {prefix.tail.index}")
        await self._ask_peers("blobs", self._download_blobs)
        await asyncio.to_thread(self._staging.mark_complete, prefix)
        raise RestartRequiredError(
            f"the state at index {prefix.tail.index}, its log and its blobs "
            f"were transferred in {time.monotonic() - start_time:.1f} s"
        )

    async def _wait_for_connections(self) -> None:
        """After a start, a distant follower is connected later than a near leader."""
        deadline, peers = time.monotonic() + _CONNECTION_WAIT_S, self._core.peers
        while time.monotonic() < deadline:
            if all(map(self._runtime.transport.is_connected, peers.peer_ids)):
                return
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _ask_peers(self, part_name: str, download: Callable[[int], Awaitable[T]]) -> T:
        """Prefer followers, because the leader's link carries every turn."""
        peer_ids = list(self._core.peers.peer_ids)
        random.shuffle(peer_ids)
        for peer_id in sorted(peer_ids, key=self._rank_peer):
            try:
                result = await download(peer_id)
            except _TRANSFER_ERRORS as error:
                _logger.warning("Replica %d does not supply the %s: %r", peer_id, part_name, error)
                self._failed_ids.add(peer_id)
            else:
                _logger.info("Replica %d has sent the %s.", peer_id, part_name)
                return result
        raise TransferError(f"no peer supplies the {part_name}")

    def _rank_peer(self, peer_id: int) -> tuple[bool, bool, bool]:
        is_connected = self._runtime.transport.is_connected(peer_id)
        return not is_connected, peer_id in self._failed_ids, peer_id == self._core.node.leader_id

    @contextlib.asynccontextmanager
    async def _request_frames(
        self, peer_id: int, request: messages.TransferRequest, frame_type: type[T]
    ) -> AsyncIterator[AsyncIterator[T]]:
        async with self._session.post(
            self._core.peers.get_peer(peer_id).internal_url + messages.TRANSFER_PATH,
            data=msgspec.msgpack.encode(request),
            timeout=_TIMEOUT,
            read_bufsize=_READ_BUFFER_BYTES,
            raise_for_status=True,
        ) as response:
            # A leader that needs this replica for a majority stays while it makes progress.
            record_bytes = self._core.node.record_fetched_bytes
            yield messages.read_frames(response.content, frame_type, record_bytes)

    async def _download_state(self, min_index: int, peer_id: int) -> VerifiedPrefix:
        path, request = self._staging.state_path, messages.StateRequest()
        async with self._request_frames(peer_id, request, messages.StateItems) as frames:
            if not (root_item := await anext(frames, None)):
                raise TransferError("it has no state snapshot")
            prefix, state = self._runtime.snapshots.decode_snapshot_root(root_item[ROOT_KEY])
            if prefix.tail.index < min_index:
                raise TransferError(f"its state has index {prefix.tail.index}, below {min_index}")
            await asyncio.to_thread(remove_snapshot, path)
            with contextlib.closing(SnapshotDatabase(path)) as database:
                async for items in frames:
                    await _write_items(database, items)
                await _write_items(database, root_item)  # Last, since a flush can fail silently.
        await self._confirm_prefix(prefix)
        with contextlib.closing(SnapshotDatabase(path)) as database:
            if database.read_value(ROOT_KEY) is None:
                raise TransferError(f"{path} lacks its last write")
            attach_tables(database, state)
            blobs = {}
            for count, name in enumerate(state.retention.iterate_names(state.ledger_state.genesis)):
                blobs[name.blob.hash] = name.blob
                if count % _NAMES_PER_STEP == 0:
                    await asyncio.sleep(0)
        self._needed_blobs = list(blobs.values())
        return prefix

    async def _confirm_prefix(self, prefix: VerifiedPrefix) -> None:
        """Only the leader knows which history continues after a disaster recovery."""
        if (leader_id := self._core.node.leader_id) is None:
            raise TransferError("no leader confirms its state")
        request = LogRequest(prefix, prefix.tail.index + 1)
        async with self._request_frames(leader_id, request, LogBatch) as frames:
            await anext(frames, None)

    async def _download_log(self, prefix: VerifiedPrefix, peer_id: int) -> None:
        """It resumes after the batches that any peer has sent."""
        tail, size_bytes = self._staged_tail, 0
        entries: list[msgspec.Raw] = []
        request = LogRequest(prefix, tail.index + 1)
        async with self._request_frames(peer_id, request, LogBatch) as frames:
            async for batch in frames:
                batch.check_chain(tail)
                tail = batch.tail
                entries += batch.encoded_entries
                size_bytes += sum(map(len, batch.encoded_entries))
                if size_bytes >= _STAGED_BATCH_BYTES or tail == prefix.tail:
                    batch = LogBatch(self._staged_tail, tail, entries)
                    await asyncio.to_thread(self._staging.write_batch, batch)
                    self._staged_tail, entries, size_bytes = tail, [], 0
        if self._staged_tail != prefix.tail:
            raise TransferError(f"its log does not end with entry {prefix.tail.index} of the state")

    async def _download_blobs(self, peer_id: int) -> None:
        """A blob that the peer lacks is left to the repair, which learns of any later release."""
        is_stored = self._core.inventory.is_stored
        queue = deque(blob for blob in self._needed_blobs if not is_stored(blob))
        try:
            async with asyncio.TaskGroup() as tasks:
                for _ in range(_BLOB_CONCURRENCY):
                    tasks.create_task(self._download_queued_blobs(peer_id, queue))
        except ExceptionGroup as group:
            raise group.exceptions[0] from None

    async def _download_queued_blobs(self, peer_id: int, queue: deque[BlobReference]) -> None:
        while queue:
            count = min(len(queue) // _BLOB_CONCURRENCY + 1, _BLOBS_PER_REQUEST)
            cursors = [self._create_cursor(queue.popleft()) for _ in range(count)]
            request = messages.BlobRequest(cursors)
            async with self._request_frames(peer_id, request, BlobPart) as frames:
                async for part in frames:
                    # The fetcher may still write a blob of an entry that preceded the transfer.
                    with contextlib.suppress(BlobHashMismatchError, PartialOffsetError):
                        if await asyncio.to_thread(self._store_part, part):
                            self._runtime.record_stored_blob(part.blob)

    def _create_cursor(self, blob: BlobReference) -> UploadCursor:
        return UploadCursor(blob, self._blobs.get_partial_size(blob.hash) % blob.size_bytes)

    def _store_part(self, part: BlobPart) -> bool:
        """Return whether the blob is complete."""
        if part.offset == 0:
            self._blobs.discard_partial(part.blob.hash)
        self._blobs.append_partial(part.blob.hash, part.offset, part.data)
        if is_complete := part.offset + len(part.data) == part.blob.size_bytes:
            self._blobs.commit_partial(part.blob.hash)
        return is_complete


async def _write_items(database: SnapshotDatabase, items: messages.StateItems) -> None:
    for _ in range(_MAX_WRITE_ATTEMPTS - 1):
        with contextlib.suppress(OSError):
            return database.write_values(items)
        await asyncio.sleep(_POLL_INTERVAL_S)
    return database.write_values(items)
