"""Reports deleted blobs at once and together. The scrubber would need a whole pass for them."""

import asyncio
import logging
import time
from typing import NoReturn

from mirelay.replica.runtime import ReplicaRuntime
from mirelay.storage.blobs import BlobStore

_MIN_INTERVAL_S = 0.2
_MAX_INTERVAL_S = 5.0
_IDLE_FACTOR = 20

_logger = logging.getLogger(__name__)


async def monitor_deletions(runtime: ReplicaRuntime, store: BlobStore) -> NoReturn:
    while True:
        start_time, hashes = time.monotonic(), runtime.core.inventory.list_stored_hashes()
        try:
            absent_hashes = await asyncio.to_thread(store.list_absent_hashes, hashes)
            # The collector may have deleted one meanwhile, or an upload stored it again.
            for blob_hash in absent_hashes:
                if not store.contains(blob_hash):
                    runtime.record_lost_blob(blob_hash)
        except OSError as error:  # The scrubber reports a failing disk.
            _logger.debug("Cannot list the blobs: %s", error)
        idle_s = _IDLE_FACTOR * (time.monotonic() - start_time)
        await asyncio.sleep(min(max(idle_s, _MIN_INTERVAL_S), _MAX_INTERVAL_S))
