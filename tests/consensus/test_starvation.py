"""Replicas that get CPU time only now and then (journal/starved-replicas.md)."""

import pytest

from tests.consensus.cluster import Cluster

MAX_FAILOVER_MS = 2500


def run_starved(cluster, max_pause_ms, duration_ms):
    """Each process runs for 10 ms after each pause. Return the numbers of commits and elections."""
    end_ms, terms = cluster.now_ms + duration_ms, set()
    first_index = max(process.node.commit_index for process in cluster.processes)
    while cluster.now_ms < end_ms:
        for process in cluster.processes:
            if process.resume_ms < cluster.now_ms:
                node = process.node
                if node.is_ready_leader and node.commit_index == node.last_index:
                    cluster.propose_payload(process.replica_id, b"entry")
                process.resume_ms = cluster.now_ms + cluster.random.randrange(max_pause_ms)
            terms.add(process.node.term)
        cluster.run_for(10)
    last_index = max(process.node.commit_index for process in cluster.processes)
    return last_index - first_index, len(terms) - 1


def measure_failover_ms(cluster):
    """Kill the leader, and start it again once it has a successor."""
    leader_id = cluster.wait_for_convergence()
    start_ms = cluster.now_ms
    cluster.stop_replica(leader_id)
    cluster.run_until(cluster.find_ready_leader)
    cluster.start_replica(leader_id)
    return cluster.now_ms - start_ms


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("max_pause_ms", [600, 1500])
def test_starved_replicas_keep_a_leader_and_commit(max_pause_ms, seed):
    cluster = Cluster(5, seed=seed)
    cluster.wait_for_convergence()
    run_starved(cluster, max_pause_ms, 30_000)

    commit_count, election_count = run_starved(cluster, max_pause_ms, 60_000)

    assert election_count == 0
    assert commit_count >= 60_000 / (4 * max_pause_ms)


def test_failover_is_fast_again_after_starvation():
    cluster = Cluster(5)
    cluster.wait_for_convergence()
    run_starved(cluster, 1500, 30_000)
    cluster.run_for(25_000)

    assert measure_failover_ms(cluster) < MAX_FAILOVER_MS


def test_crashes_and_one_long_pause_do_not_slow_a_failover():
    cluster = Cluster(5)
    cluster.processes[cluster.wait_for_convergence()].resume_ms = cluster.now_ms + 5000
    cluster.run_for(6000)

    assert max(measure_failover_ms(cluster) for _ in range(10)) < MAX_FAILOVER_MS
