"""Reads the log in rotation, since a replica with a state snapshot never reads old entries again.

Unnoticed damage would accumulate on all replicas, and a restart would then lose committed entries.
"""

import asyncio
import logging
import time
from functools import partial
from typing import NoReturn

from mirelay.consensus.log_files import retry_read, verify_log_batch, verify_log_structure
from mirelay.consensus.log_store import SqliteLogStore

_PASS_INTERVAL_S = 5.0
_IDLE_FACTOR = 50  # Decoding holds the interpreter lock, which the event loop needs.

_logger = logging.getLogger(__name__)


async def scrub_log(log: SqliteLogStore, start_index: int = 1) -> NoReturn:
    """Raise `LogCorruptionError`, which stops the replica. Its next start recovers from peers.

    A pass can outlast a process, so the first one should begin at a random `start_index`.
    """
    while True:
        await asyncio.sleep(_PASS_INTERVAL_S)
        try:
            await run_scrub_pass(log, start_index)
            start_index = 1
        except OSError as error:
            _logger.warning("Cannot scrub the log: %s", error)


async def scrub_structure(log: SqliteLogStore) -> None:
    """For a disk that no write counter confirms: it may mix pages of different ages."""
    try:
        await asyncio.to_thread(retry_read, partial(verify_log_structure, log.path))
    except OSError as error:
        _logger.warning("Cannot check the structure of the log: %s", error)


async def run_scrub_pass(log: SqliteLogStore, start_index: int = 1) -> None:
    index: int | None = start_index
    while index is not None:
        await asyncio.to_thread(retry_read, log.verify_last_write)
        started_s = time.monotonic()
        index = await asyncio.to_thread(retry_read, partial(verify_log_batch, log.path, index))
        await asyncio.sleep(min(_IDLE_FACTOR * (time.monotonic() - started_s), _PASS_INTERVAL_S))
    await asyncio.to_thread(retry_read, log.checkpoint)
