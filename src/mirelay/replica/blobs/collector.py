"""Deletes blobs that have no name in the log, once two successive passes have found them unused."""

import asyncio
import logging
import time
from collections.abc import Callable
from typing import NoReturn

from mirelay.replica.blobs.fetcher import BlobFetcher
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.storage.blobs import BlobStore

_COLLECTION_INTERVAL_S = 10.0
_MAX_DELETION_S = 0.01  # For each pass, because deletions block the event loop.
_BACKLOG_INTERVAL_S = 0.05  # After a pass that has reached that limit.

_logger = logging.getLogger(__name__)


async def collect_garbage(
    runtime: ReplicaRuntime,
    store: BlobStore,
    fetcher: BlobFetcher,
    is_protected: Callable[[str], bool],
) -> NoReturn:
    core = runtime.core
    previous_unused_names: set[str] = set()
    has_backlog = False
    while True:
        await asyncio.sleep(_BACKLOG_INTERVAL_S if has_backlog else _COLLECTION_INTERVAL_S)
        has_backlog = False
        try:
            partial_names = await asyncio.to_thread(store.list_partial_names)
        except OSError as error:
            _logger.warning("Cannot list the partial blobs: %s", error)
            partial_names = []
        # Until it has caught up, a replica's log may lack the entries that name its blobs.
        if not core.is_serving:
            continue
        unnamed_hashes = set(core.inventory.unnamed_hashes)
        used_names = core.list_reserved_hashes() | fetcher.pending_hashes
        unused_names = unnamed_hashes.union(partial_names) - used_names
        # No await from here on: nothing may start to use a blob before it is deleted.
        deadline = time.monotonic() + _MAX_DELETION_S
        expired_names = unused_names & previous_unused_names
        while expired_names and time.monotonic() < deadline:
            if is_protected(name := expired_names.pop()):
                continue
            # Waiting for a thread's fsync would delay consensus messages.
            with store.try_lock(name) as is_locked:
                try:
                    if is_locked and name in unnamed_hashes:
                        runtime.record_lost_blob(name)
                        store.delete(name)
                    if is_locked and not core.inventory.is_missing(name):
                        store.discard_partial(name)
                except OSError as error:
                    _logger.warning("Cannot delete the unused blob %s: %s", name, error)
        has_backlog = bool(expired_names)
        previous_unused_names = expired_names or unused_names
