"""An honest account that takes one turn, in a process that then serves the next account."""

from mirelay.protocol.api import PresenceReply
from mirelay.simulation.performance.timed_contributor import TimedContributor


class SlowDeviceError(Exception):
    """The device cannot become ready within `turn_timeout_ms`."""


class PooledContributor(TimedContributor):
    """A slow device that kept waiting would block the accounts behind it, unlike a real one."""

    async def send_poll(self) -> PresenceReply:
        reply = await super().send_poll()
        if self.is_too_slow and reply.turn is None:
            raise SlowDeviceError
        return reply
