"""Keeps the blob store equal to what the log names: fetch, scrub and collect garbage."""

import asyncio
import logging
import random
import time

import aiohttp

from mirelay.protocol.types import BlobReference
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.storage.blobs import BlobHashMismatchError, BlobStore, PartialOffsetError

_FETCH_CONCURRENCY = 4
_FETCH_TIMEOUT = aiohttp.ClientTimeout(connect=2, sock_read=3)
_FETCH_RETRY_DELAY_S = 0.2
_SCRUB_INTERVAL_S = 5.0
_SCRUB_IDLE_FACTOR = 20  # The scrubber uses at most a twentieth of the disk's time.
_COLLECTION_INTERVAL_S = 10.0

_logger = logging.getLogger(__name__)


class BlobRepair:
    def __init__(
        self, runtime: ReplicaRuntime, store: BlobStore, session: aiohttp.ClientSession
    ) -> None:
        self._runtime = runtime
        self._core = runtime.core
        self._store = store
        self._session = session
        self._fetching_hashes: set[str] = set()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._scrub_blobs())
            tasks.create_task(self._collect_garbage())
            for _ in range(_FETCH_CONCURRENCY):
                tasks.create_task(self._fetch_needed_blobs())

    async def verify_blob(self, blob_hash: str) -> bool:
        """Return whether an intact copy is stored. If not, a copy that the log names is fetched."""
        is_intact = await asyncio.to_thread(self._store.verify, blob_hash)
        if not is_intact and not self._store.contains(blob_hash):
            self._runtime.record_lost_blob(blob_hash)
        return is_intact

    async def _fetch_needed_blobs(self) -> None:
        while True:
            await self._runtime.are_blobs_needed.wait()
            blobs = (b for b in self._core.needed_blobs if b.hash not in self._fetching_hashes)
            if (blob := next(blobs, None)) is None:
                self._runtime.are_blobs_needed.clear()
                continue
            self._fetching_hashes.add(blob.hash)
            if await self._fetch_blob(blob):
                self._runtime.record_stored_blob(blob)
            else:
                self._core.record_failed_fetch(blob)
                await asyncio.sleep(_FETCH_RETRY_DELAY_S)
            self._fetching_hashes.remove(blob.hash)

    async def _fetch_blob(self, blob: BlobReference) -> bool:
        if await asyncio.to_thread(self._store.verify, blob.hash):
            return True
        peer_ids = self._core.peers.peer_ids
        random.shuffle(peer_ids)
        # Only the leader is certain to have a new blob.
        peer_ids.sort(key=lambda peer_id: peer_id != self._core.node.leader_id)
        for peer_id in peer_ids:
            try:
                await self._download_blob(self._core.peers.get_peer(peer_id).internal_url, blob)
            except (
                aiohttp.ClientError,
                OSError,
                BlobHashMismatchError,
                PartialOffsetError,
            ) as error:
                _logger.info("Cannot fetch %s from replica %d: %r", blob.hash, peer_id, error)
            else:
                return True
        return False

    async def _download_blob(self, url: str, blob: BlobReference) -> None:
        offset = self._store.get_partial_size(blob.hash)
        if offset < blob.size_bytes:
            async with self._session.get(
                f"{url}/v1/blobs/{blob.hash}",
                headers={"Range": f"bytes={offset}-{blob.size_bytes - 1}"},
                timeout=_FETCH_TIMEOUT,
                raise_for_status=True,
            ) as response:
                async for chunk in response.content.iter_any():
                    await asyncio.to_thread(self._store.append_partial, blob.hash, offset, chunk)
                    offset += len(chunk)
        await asyncio.to_thread(self._store.commit_partial, blob.hash)

    async def _scrub_blobs(self) -> None:
        while True:
            for blob in self._core.inventory.named_blobs:
                started_s = time.monotonic()
                if self._core.inventory.is_stored(blob) and not await self.verify_blob(blob.hash):
                    _logger.warning("Blob %s is lost or corrupt, and will be repaired.", blob.hash)
                await asyncio.sleep(_SCRUB_IDLE_FACTOR * (time.monotonic() - started_s))
            await asyncio.sleep(_SCRUB_INTERVAL_S)

    async def _collect_garbage(self) -> None:
        """Delete uploads that no entry names and that two successive passes found unused."""
        suspect_hashes: set[str] = set()
        while True:
            await asyncio.sleep(_COLLECTION_INTERVAL_S)
            partial_hashes = await asyncio.to_thread(self._store.list_partial_hashes)
            # Until it has caught up, a replica's log may lack the entries that name its blobs.
            if not self._core.is_serving:
                continue
            unnamed_hashes = set(self._core.inventory.unnamed_hashes)
            unused_hashes = unnamed_hashes.union(partial_hashes) - self._list_used_hashes()
            # No await from here on: nothing may start to use a blob before it is deleted.
            for blob_hash in unused_hashes & suspect_hashes:
                self._store.discard_partial(blob_hash)
                if blob_hash in unnamed_hashes:
                    self._runtime.record_lost_blob(blob_hash)
                    self._store.delete(blob_hash)
            suspect_hashes = unused_hashes

    def _list_used_hashes(self) -> set[str]:
        core = self._core
        hashes = {blob.hash for blob in (*core.held_blobs, *core.inventory.missing_blobs)}
        if core.proposer is not None:
            hashes |= core.proposer.scheduler.leases.reserved_hashes
        return hashes | self._fetching_hashes
