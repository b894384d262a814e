"""A minority's disks hang during a submission. A leader with a working disk then restarts."""

from tests.deterministic.schedules.persistent_fault import PersistentFaultSimulation


class Schedule(PersistentFaultSimulation):
    def inject_persistent_fault(self, leader):
        world = self.world
        for machine in self.draw_minority():
            machine.is_disk_frozen = True
            world.record_event("fault", "frozen_disk", machine)
        if not leader.is_disk_frozen:
            leader.process.prepare_stop()
            world.run_for(world.random.choice([0, 500]))
            world.restart_machine(leader)
