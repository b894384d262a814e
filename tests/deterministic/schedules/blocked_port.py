"""The leader's internal port refuses new connections, so no follower can fetch its segments."""

from tests.deterministic.schedules.persistent_fault import PersistentFaultSimulation


class Schedule(PersistentFaultSimulation):
    def inject_persistent_fault(self, leader):
        leader.is_port_blocked = True
        self.world.record_event("fault", "blocked_port", leader)
