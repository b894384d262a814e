"""The base of the schedules that require commits while a fault lasts."""

from tests.consensus.cluster import BLOB_PREFIX
from tests.consensus.simulator import Simulation

ROUND_COUNT = 3
COMMIT_TIMEOUT_MS = 120_000


class PersistentFaultSimulation(Simulation):
    """Each round injects one fault, requires a commit, and only then heals the cluster."""

    def inject_persistent_fault(self, leader_id):
        raise NotImplementedError

    def run_phases(self):
        cluster = self.cluster
        for _ in range(ROUND_COUNT):
            cluster.run_until(cluster.has_converged, COMMIT_TIMEOUT_MS, step_ms=10)
            self.inject_persistent_fault(cluster.find_ready_leader().replica_id)
            self._require_commit()
            cluster.statistics["commits_during_faults"] += 1
            cluster.is_blob_available = lambda payload: True
            cluster.heal_network()
            for replica_id, machine in enumerate(cluster.machines):
                machine.is_disk_frozen, machine.write_delay_ms = False, 1
                cluster.start_replica(replica_id)
        self._require_progress()
        return cluster.statistics

    def draw_minority(self):
        return self.random.sample(self.cluster.replica_ids, self.cluster.checker.majority - 1)

    def _require_commit(self):
        """Like a client, send one entry with a blob to each successive leader."""
        cluster, payloads = self.cluster, {}

        def has_committed():
            if (leader := cluster.find_ready_leader()) and leader.node.term not in payloads:
                payload = b"%s %d" % (BLOB_PREFIX, next(self._payload_ids))
                payloads[leader.node.term] = payload
                cluster.propose_payload(leader.replica_id, payload)
            return any(entry.payload in payloads.values() for entry in cluster.checker.history)

        cluster.run_until(has_committed, COMMIT_TIMEOUT_MS, step_ms=50)
