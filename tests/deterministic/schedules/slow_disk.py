"""A bare majority has to elect a leader and commit, although writes take up to 6 s."""

from mirelay.protocol import commands
from tests.deterministic.schedules.persistent_fault import (
    PROGRESS_TIMEOUT_MS,
    PersistentFaultSimulation,
)


class Schedule(PersistentFaultSimulation):
    def inject_persistent_fault(self, leader):
        world = self.world
        for machine in world.machines:
            machine.write_delay_ms = world.random.choice([0, 0, 3000, 6000])
        world.stop_machine(leader)
        world.start_machine(leader)
        for machine in self.draw_minority():
            world.stop_machine(machine)

    def require_progress_during_fault(self):
        codes = []
        self._operator.send_request(commands.FundPool(1), codes.append)

        def is_request_applied():
            return codes == [None]

        self.world.run_until(is_request_applied, PROGRESS_TIMEOUT_MS, step_ms=50)
