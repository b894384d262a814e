"""Elections in which a log write is slow or never completes."""

import pytest

from tests.support.consensus.availability import start_cluster


@pytest.mark.parametrize("replica_count", [3, 5])
def test_candidate_with_a_frozen_disk_does_not_block_an_election(replica_count):
    cluster, leader_id, (frozen_id, *_) = start_cluster(replica_count)
    term = cluster.get_node(leader_id).term
    cluster.machines[frozen_id].is_disk_frozen = True
    cluster.timerless_ids = set(cluster.replica_ids) - {frozen_id}
    cluster.stop_replica(leader_id)
    cluster.start_replica(leader_id)
    cluster.run_until(lambda: cluster.get_node(leader_id).term > term)
    cluster.timerless_ids = set()
    leader = cluster.run_until(cluster.find_ready_leader, 3000)
    cluster.run_for(30_000)
    assert (leader.node.is_ready_leader, leader.node.term) == (True, term + 2)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("write_delay_ms", [3000, 60_000])
@pytest.mark.parametrize("replica_count", [3, 5])
def test_bare_majority_with_a_slow_disk_elects_in_one_term(replica_count, write_delay_ms, seed):
    cluster, leader_id, (slow_id, *other_ids) = start_cluster(replica_count, seed=seed)
    term = cluster.get_node(leader_id).term
    cluster.machines[slow_id].write_delay_ms = write_delay_ms
    for replica_id in [leader_id, *other_ids][: replica_count // 2]:
        cluster.stop_replica(replica_id)
    cluster.run_until(lambda: max(cluster.checker.leaders) > term, write_delay_ms + 2000)
    assert max(cluster.checker.leaders) == term + 1


@pytest.mark.parametrize("seed", range(4))
def test_cold_start_waits_for_a_slow_disk(seed):
    cluster, _, _ = start_cluster(seed=seed)
    cluster.machines[0].write_delay_ms = 4000
    for replica_id in cluster.replica_ids:
        cluster.stop_replica(replica_id, is_reboot=True)
        cluster.start_replica(replica_id)
    cluster.wait_for_convergence()
    assert len(cluster.checker.leaders) == 2
