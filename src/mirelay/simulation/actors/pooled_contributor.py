"""An honest account that takes one turn, in a process that then serves the next account."""

import asyncio
import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from mirelay.protocol.api import PresenceReply
from mirelay.protocol.types import T
from mirelay.simulation.performance.timed_contributor import TimedContributor


def _lower_thread_priority() -> None:
    if sys.platform == "linux":  # Elsewhere, a priority applies to the whole process.
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))


_PREPARATION_EXECUTOR = ThreadPoolExecutor(1, "preparation", _lower_thread_priority)


class SlowDeviceError(Exception):
    """The device cannot become ready within `turn_timeout_ms`."""


class PooledContributor(TimedContributor):
    """A slow device that kept waiting would block the accounts behind it, unlike a real one."""

    async def run_computation(self, function: Callable[[], T]) -> T:
        """A real device has its own cores, so its preparation must not delay another's turn."""
        if self.core.reply is None and (await self.client.get_genesis()).frozen_blobs:
            return await asyncio.wrap_future(_PREPARATION_EXECUTOR.submit(function))
        return await super().run_computation(function)

    async def send_poll(self) -> PresenceReply:
        reply = await super().send_poll()
        if self.is_too_slow and reply.turn is None:
            raise SlowDeviceError
        return reply
