"""Repeats a failed load of the dataset while its files may still be incomplete."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable

from mirelay.contributor.state import StateError
from mirelay.contributor.work import InsufficientDataError

_SCAN_INTERVAL_S = 0.5
_MAX_RETRY_DURATION_S = 3600.0  # An unrelated file may never stop changing.

_logger = logging.getLogger(__name__)


async def retry_data_load(
    load_data: Callable[[], Awaitable[None]],
    read_stamps: Callable[[], Awaitable[frozenset[int]]],
    timeout_s: float,
) -> None:
    """Call `load_data` after each change. Raise its error after `timeout_s` without a change.

    Changes do not postpone an `InsufficientDataError`, so exhausted data still ends the run.
    """
    stamps: frozenset[int] | None = None
    start_time = change_time = 0.0
    while True:
        try:
            return await load_data()
        except Exception as error:
            if not timeout_s or isinstance(error, (MemoryError, StateError)):
                raise
            if stamps is None:
                start_time = change_time = time.monotonic()
                _logger.warning(
                    "Files in DATA may still be incomplete. Retrying while they change: %s", error
                )
            is_insufficient = isinstance(error, InsufficientDataError)
            deadline = start_time + (timeout_s if is_insufficient else _MAX_RETRY_DURATION_S)
            previous_stamps = stamps
            while stamps == previous_stamps:
                await asyncio.sleep(_SCAN_INTERVAL_S)
                stamps = await read_stamps()
                if stamps != previous_stamps:
                    change_time = time.monotonic()
                if time.monotonic() > min(deadline, change_time + timeout_s):
                    raise
