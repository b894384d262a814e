"""Verifies stored blobs, on demand and in rotation, and reports the lost ones to the core."""

import asyncio
import logging
import random
import time
from collections import deque

from msgspec.structs import replace

from mirelay.protocol.api import ScrubProgress
from mirelay.protocol.types import BlobReference
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.storage.blobs import BlobStore
from mirelay.storage.files import is_unreadable_file_error

_SCRUB_INTERVAL_S = 5.0
_SCRUB_IDLE_FACTOR = 20  # The scrubber uses at most a twentieth of the disk's time.
_MAX_SCRUB_IDLE_S = 60.0  # A process that was paused must not idle for 20 times the pause.

_logger = logging.getLogger(__name__)


def verify_file(store: BlobStore, blob_hash: str) -> bool:
    """Like `BlobStore.verify`, but a file with an unreadable inode counts as corrupt too."""
    try:
        return store.verify(blob_hash)
    except OSError as error:
        if not is_unreadable_file_error(error):
            raise
    store.quarantine_blob(blob_hash)
    return False


class BlobScrubber:
    def __init__(self, runtime: ReplicaRuntime, store: BlobStore) -> None:
        self.progress = ScrubProgress()
        self._runtime = runtime
        self._core = runtime.core
        self._store = store

    async def verify_blob(self, blob_hash: str) -> bool:
        """Return whether an intact copy is stored. If not, a copy that the log names is fetched."""
        try:
            is_intact = await asyncio.to_thread(verify_file, self._store, blob_hash)
        except OSError as error:
            if not is_unreadable_file_error(error):
                raise
            self._runtime.record_lost_blob(blob_hash)  # It can be neither read nor quarantined.
            return False
        if not is_intact and not self._store.contains(blob_hash):
            self._runtime.record_lost_blob(blob_hash)
        return is_intact

    async def run(self) -> None:
        while True:
            blobs = deque(self._core.inventory.named_blobs)
            # A pass can outlast a process. From a fixed start, it would never reach the end.
            blobs.rotate(random.randint(0, len(blobs)))
            self.progress = replace(self.progress, checked_count=0, total_count=len(blobs))
            for blob in blobs:
                start_time = time.monotonic()
                is_damaged = await self._scrub_blob(blob)
                self.progress = replace(
                    self.progress,
                    checked_count=self.progress.checked_count + 1,
                    damaged_count=self.progress.damaged_count + is_damaged,
                )
                idle_s = _SCRUB_IDLE_FACTOR * (time.monotonic() - start_time)
                await asyncio.sleep(min(idle_s, _MAX_SCRUB_IDLE_S))
            self.progress = replace(self.progress, pass_count=self.progress.pass_count + 1)
            await asyncio.sleep(_SCRUB_INTERVAL_S)

    async def _scrub_blob(self, blob: BlobReference) -> bool:
        """Return whether a blob that counted as stored is lost or corrupt."""
        try:
            if not self._core.inventory.is_stored(blob) or await self.verify_blob(blob.hash):
                return False
        except OSError as error:
            _logger.warning("Cannot scrub blob %s: %s", blob.hash, error)
            return False
        _logger.warning("Blob %s is lost or corrupt, and will be repaired.", blob.hash)
        return True
