"""The base of the schedules that require new versions while a fault lasts."""

from tests.deterministic.simulator import Simulation

PROGRESS_TIMEOUT_MS = 120_000


class PersistentFaultSimulation(Simulation):
    """One such fault precedes the mixed ones. A single replica tolerates none."""

    def inject_persistent_fault(self, leader):
        """`leader` has just proposed a submission, whose segments only it stores."""
        raise NotImplementedError

    def run_phases(self, fault_name=None):
        world = self.world
        if world.replica_count > 1:
            world.run_for(world.random.randrange(4000))
            self.inject_persistent_fault(self._wait_for_submission())
            self.require_progress_during_fault()
            world.record_event("phase", "progress_during_fault")
            for machine in world.machines:
                machine.is_disk_frozen = machine.is_port_blocked = False
                machine.write_delay_ms = 0
                world.start_machine(machine)
        super().run_phases(fault_name)

    def require_progress_during_fault(self):
        lineage = self.world.checker.lineage
        expected_version = lineage.head_version + 2

        def has_new_versions():
            return lineage.head_version >= expected_version

        self.world.run_until(has_new_versions, PROGRESS_TIMEOUT_MS, step_ms=50)

    def draw_minority(self):
        return self.world.random.sample(self.world.machines, self.world.replica_count // 2)

    def _wait_for_submission(self):
        world, machines = self.world, {}
        world.moment_listeners.append(machines.__setitem__)
        return world.run_until(lambda: machines.get("submission_proposed"), step_ms=1)
