"""Synchronization on observed state."""

import asyncio
import time

TIMEOUT_S = 90.0
POLL_INTERVAL_S = 0.05


async def wait_until(fetch_value, is_expected=bool):
    """Return the first result of the coroutine function `fetch_value` that `is_expected`."""
    deadline = time.monotonic() + TIMEOUT_S
    while not is_expected(value := await fetch_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"The value after {TIMEOUT_S} s is still {value!r}.")
        await asyncio.sleep(POLL_INTERVAL_S)
    return value
