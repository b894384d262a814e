"""An honest account that takes one turn, in a process that then serves the next account."""

from mirelay.protocol.api import PresenceReply, QueueState
from mirelay.simulation.performance.timed_contributor import TimedContributor


class SlowDeviceError(Exception):
    """The device's latency exceeds `max_latency_ms`, or it cannot meet the deadline of a turn."""


class PooledContributor(TimedContributor):
    """A slow device that kept waiting would block the accounts behind it, unlike a real one."""

    async def send_poll(self) -> PresenceReply:
        was_ready = self.core.needs_heartbeats and self.core.turn is None
        reply = await super().send_poll()
        if was_ready and reply.state is QueueState.WAITING and await self.exceeds_max_latency():
            raise SlowDeviceError
        if self.is_too_slow and reply.turn is None:
            raise SlowDeviceError
        return reply
