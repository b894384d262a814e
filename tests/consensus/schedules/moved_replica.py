"""The mixed faults, while replicas alternate between two machines with separate write counters."""

from dataclasses import replace

from tests.consensus.simulator import Simulation


class Schedule(Simulation):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._faults |= {self.inject_move: 4, self.inject_return_beside_lagging_peers: 6}
        self._weights += list(self._faults.values())[-2:]
        self._idle_machines = {}
        # By replica id, the term and the committed entries as of its last move.
        self._required_states = {}

    def inject_move(self, replica_id):
        """Start on the other machine, with a copy of the disk or with the disk that it kept."""
        cluster = self.cluster
        self._update_damaged_ids()
        if len(cluster.damaged_ids | {replica_id}) >= cluster.checker.majority:
            return
        cluster.stop_replica(replica_id)
        source, target = cluster.machines[replica_id], self._idle_machines.get(replica_id)
        if target is None or self.random.random() < 0.2:
            target = replace(source, store=source.store.copy(), blobs={*source.blobs}, counter=None)
        else:
            cluster.statistics["returns"] += 1
        self._idle_machines[replica_id], cluster.machines[replica_id] = source, target
        term = max(cluster.checker.leaders, default=1)
        self._required_states[replica_id] = term, cluster.checker.history[-1]
        cluster.damaged_ids.add(replica_id)
        cluster.start_replica(replica_id)

    def inject_return_beside_lagging_peers(self, replica_id):
        cluster = self.cluster
        self.inject_move(replica_id)
        self.allow_recovery(replica_id)
        peer_ids = sorted(set(cluster.replica_ids) - {replica_id})
        lagging_ids = set(self.random.sample(peer_ids, len(peer_ids) // 2))
        current_ids = set(peer_ids) - lagging_ids
        cluster.set_partition(current_ids | {replica_id}, lagging_ids)
        cluster.run_for(self.random.choice([0, 1000]))
        self._propose_payloads()
        cluster.run_for(4 * self._max_delay_ms)
        self.inject_move(replica_id)
        cluster.set_partition(current_ids, lagging_ids | {replica_id})
        self._wait_for_new_leader()

    def inject_disk_loss(self, replica_id):
        self._update_damaged_ids()
        super().inject_disk_loss(replica_id)

    def _update_damaged_ids(self):
        """A returned replica starts ACTIVE, but has lost disk state until it has caught up."""
        for replica_id, (term, entry) in self._required_states.items():
            store = self.cluster.machines[replica_id].store.copy()
            if (
                store.load_hard_state().term < term
                or store.get_last_index() < entry.index
                or store.get_term(entry.index) != entry.term
            ):
                self.cluster.damaged_ids.add(replica_id)
