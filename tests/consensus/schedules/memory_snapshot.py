"""The mixed faults, while a replica is restored with its memory beside lagging peers."""

from tests.consensus.simulator import Simulation


class Schedule(Simulation):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._faults[self.inject_memory_rollback] = 10
        self._weights.append(10)

    def inject_memory_rollback(self, replica_id):
        """No peer reboots, because only their memory has evidence of the rollback."""
        cluster = self.cluster
        self.allow_recovery(replica_id)
        peer_ids = sorted(set(cluster.replica_ids) - {replica_id})
        if cluster.damaged_ids or not (peer_ids and all(cluster.processes)):
            return
        cluster.exchange_clocks()
        restore_snapshot = cluster.processes[replica_id].take_snapshot()
        lagging_ids = set(self.random.sample(peer_ids, len(peer_ids) // 2))
        current_ids = set(peer_ids) - lagging_ids
        cluster.set_partition(current_ids | {replica_id}, lagging_ids)
        for _ in range(2):
            self._propose_payloads()
            cluster.run_for(500)
        restore_snapshot()
        if self.random.random() < 0.3:
            cluster.stop_replica(replica_id)
            cluster.start_replica(replica_id)
            if not cluster.get_node(replica_id).is_active:  # It recovers without a detection.
                cluster.rolled_back_ids.remove(replica_id)
                cluster.damaged_ids.add(replica_id)
        cluster.set_partition(self.random.choice([lagging_ids, current_ids]) | {replica_id})
        for _ in range(3):
            self._propose_payloads()
            cluster.run_for(400)
        cluster.heal_network()
        cluster.run_until(lambda: not cluster.rolled_back_ids, step_ms=50)
