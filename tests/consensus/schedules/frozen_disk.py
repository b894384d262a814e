"""A minority's log writes hang, and the leader restarts or hands over."""

from tests.consensus.schedules.persistent_fault import PersistentFaultSimulation


class Schedule(PersistentFaultSimulation):
    def inject_persistent_fault(self, leader_id):
        cluster = self.cluster
        for replica_id in self.draw_minority():
            cluster.machines[replica_id].is_disk_frozen = True
        if self.random.random() < 0.5:
            self._propose_payloads()
        if self.random.random() < 0.5:
            self.inject_transfer(leader_id)
        cluster.run_for(self.random.randrange(200))
        cluster.stop_replica(leader_id)
        self._schedule_start(leader_id)
