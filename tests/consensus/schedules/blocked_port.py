"""The leader's internal port refuses new connections, so no follower can fetch its blobs."""

from tests.consensus.schedules.persistent_fault import PersistentFaultSimulation

FETCH_RETRY_DELAY_MS = 200


class Schedule(PersistentFaultSimulation):
    def inject_persistent_fault(self, leader_id):
        cluster = self.cluster
        follower_ids = cluster.get_node(leader_id).peer_ids
        machines = [cluster.machines[replica_id] for replica_id in follower_ids]
        cluster.is_blob_available = lambda payload: any(payload in item.blobs for item in machines)
        for machine in machines:
            machine.fetch_delay_ms = FETCH_RETRY_DELAY_MS
        if follower_ids and self.random.random() < 0.3:
            # This follower has lost its connection, but still receives heartbeats.
            cluster.blocked_links = {(self.random.choice(follower_ids), leader_id)}
