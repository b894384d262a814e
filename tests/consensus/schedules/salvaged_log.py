"""The mixed faults, while logs of a minority are salvaged. At last, those of a majority are."""

from tests.consensus.salvage import salvage_random_prefix
from tests.consensus.simulator import ELECTION_TIMEOUT_MS, Simulation


class Schedule(Simulation):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._faults |= {self.inject_salvage: 6}
        self._weights.append(self._faults[self.inject_salvage])

    def run_phases(self):
        statistics = super().run_phases()
        if len(self.cluster.machines) > 1:
            self._salvage_majority()
        return statistics

    def inject_salvage(self, replica_id):
        """Only a cold start needs the vote of the salvaged log."""
        cluster = self.cluster
        if len(cluster.damaged_ids | {replica_id}) < cluster.checker.majority:
            self._salvage_log(replica_id)
            if self.random.random() < 0.3:
                self.inject_power_loss(replica_id)

    def _salvage_log(self, replica_id):
        cluster, machine = self.cluster, self.cluster.machines[replica_id]
        cluster.stop_replica(replica_id)
        machine.store, machine.log_loss = salvage_random_prefix(
            machine.store, machine.log_loss, self.random
        )
        cluster.damaged_ids.add(replica_id)
        cluster.start_replica(replica_id)
        cluster.statistics["salvaged_logs"] += 1

    def _salvage_majority(self):
        """The cluster may stop, but the checker fails if a leader lacks a committed entry."""
        cluster = self.cluster
        replica_count = self.random.randint(cluster.checker.majority, len(cluster.machines))
        for replica_id in self.random.sample(cluster.replica_ids, replica_count):
            self._salvage_log(replica_id)
        cluster.run_for(20 * ELECTION_TIMEOUT_MS)
        cluster.statistics["resumptions" if cluster.find_ready_leader() else "refusals"] += 1
