"""The operator undoes recent versions, cancels undos and reverts inverses, during the faults."""

from mirelay.protocol import commands, events
from tests.deterministic.simulator import FAULT_PHASE_MS, Simulation


class Schedule(Simulation):
    def __init__(self, seed, trace=None):
        super().__init__(seed, trace)
        self.world.event_listeners.append(self._send_operator_request)

    def _send_operator_request(self, event):
        world, random = self.world, self.world.random
        if not isinstance(event, events.VersionAccepted) or world.now_ms > FAULT_PHASE_MS:
            return
        version = max(event.version - random.randrange(3), 1)
        undo = commands.UndoVersion(version, "", is_whole=random.random() < 0.5)
        choices = [[], [undo], [undo], [undo, commands.CancelUndo(version)]]
        if event.inverse:
            choices = [[undo], [commands.RevertVersion(version, "")]]
        for request in random.choice(choices):
            world.schedule_event(random.randrange(100), self._operator.send_request, request)
