"""The mixed faults, with long pauses. Only one that stops the clock may count as a rollback."""

from tests.consensus.simulator import Simulation


class Schedule(Simulation):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._faults[self.inject_suspension] = 10
        self._weights.append(10)

    def inject_suspension(self, _replica_id):
        """It can stop a majority, and a leader whose proposals its followers have just stored."""
        cluster, random = self.cluster, self.random
        self._propose_payloads()
        cluster.run_for(random.randrange(20))
        duration_ms, is_clock_stopped = random.randrange(1500, 5000), random.random() < 0.5
        for process in cluster.get_running_processes():
            if random.random() < 0.5:
                process.resume_ms = cluster.now_ms + duration_ms
                if is_clock_stopped:
                    process._clock_offset_ms -= duration_ms
                    process.machine.clock = (process.machine.clock[0], process._clock_offset_ms)
                    cluster.rolled_back_ids.add(process.replica_id)
        cluster.run_for(duration_ms)
