"""The mixed faults, on a network that delivers a late copy of every transfer request."""

from mirelay.consensus.messages import TransferRequest
from tests.consensus.simulator import Simulation


class Schedule(Simulation):
    def _draw_delays(self, message):
        delays = super()._draw_delays(message)
        if isinstance(message, TransferRequest):
            delays.append(self.random.randrange(2000))
        return delays
