"""A bare majority has to elect a leader, although writes take up to 6 s."""

from tests.consensus.schedules.persistent_fault import PersistentFaultSimulation

# The production value. With 300 ms, one lost heartbeat can depose the leader of a bare majority,
# which then happens in most writes, whatever the election does.
ELECTION_TIMEOUT_MS = 700


class Schedule(PersistentFaultSimulation):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._loss_probability = min(self._loss_probability, 0.02)
        self.cluster.config["election_timeout_ms"] = ELECTION_TIMEOUT_MS
        self.inject_power_loss(0)  # New processes read the configuration.

    def inject_persistent_fault(self, leader_id):
        cluster = self.cluster
        for machine in cluster.machines:
            machine.write_delay_ms = self.random.choice([1, 1, 3000, 6000])
        cluster.stop_replica(leader_id)
        cluster.start_replica(leader_id)
        for replica_id in self.draw_minority():
            cluster.stop_replica(replica_id)
