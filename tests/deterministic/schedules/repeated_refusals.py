"""Before the mixed faults, the gate refuses every turn, until the deferrals reach their limit."""

from tests.deterministic.simulator import Simulation


class Schedule(Simulation):
    def run_phases(self, fault_name=None):
        world = self.world

        def has_longest_deferrals():
            return world.coverage["failure_count.6"] >= 5

        for validator in self._validators:
            validator.refuses_every_turn = True
        world.run_until(has_longest_deferrals, 300_000, step_ms=50)
        world.record_event("phase", "longest_deferrals")
        for validator in self._validators:
            validator.refuses_every_turn = False
        super().run_phases(fault_name)
