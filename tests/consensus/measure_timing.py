"""Simulated recovery times with default timeouts: `python -m tests.consensus.measure_timing`."""

import statistics

from tests.consensus.cluster import Cluster

SEED_COUNT = 500


def measure_recovery(seed, replica_count, round_trip_ms, write_delay_ms, is_power_loss):
    """Return the milliseconds from a fault until a new leader has committed an entry."""
    cluster = Cluster(replica_count, seed=seed)
    cluster.get_delays = lambda message: [round_trip_ms // 2]
    for machine in cluster.machines:
        machine.write_delay_ms = write_delay_ms
    leader_id = cluster.wait_for_convergence()
    cluster.run_for(1000 + cluster.random.randrange(100))
    cluster.stop_replica(leader_id)
    if is_power_loss:
        for replica_id in cluster.replica_ids:
            cluster.stop_replica(replica_id, is_reboot=True)
            cluster.start_replica(replica_id)
    start_ms = cluster.now_ms
    cluster.run_until(cluster.find_ready_leader, timeout_ms=120_000, step_ms=5)
    return cluster.now_ms - start_ms


def print_table():
    print("| Fault | Replicas | Round trip | Write | Median | p95 | Maximum |")
    for is_power_loss in (False, True):
        for conditions in ((3, 2, 2), (5, 2, 2), (3, 150, 2), (5, 150, 2), (3, 2, 500)):
            times = [measure_recovery(s, *conditions, is_power_loss) for s in range(SEED_COUNT)]
            quantiles = statistics.quantiles(times, n=20)
            durations = (*conditions[1:], quantiles[9], quantiles[18], max(times))
            cells = ["Power loss" if is_power_loss else "Leader crash", str(conditions[0])]
            print("|", " | ".join(cells + [f"{duration:.0f} ms" for duration in durations]), "|")


if __name__ == "__main__":
    print_table()
