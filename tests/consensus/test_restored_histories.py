"""A disk with the history that a disaster recovery lost returns to the restored cluster."""

import pytest

from mirelay.consensus.errors import HistoryConflictError
from tests.consensus.cluster import Cluster


def commit_payloads(cluster, prefix, payload_count):
    leader_id = cluster.wait_for_convergence()
    for index in range(payload_count):
        cluster.propose_payload(leader_id, b"%s %d" % (prefix, index))
    cluster.wait_for_convergence()


def reboot_cluster(cluster, stores):
    """`stores` has the disks that replace the current ones, by replica id."""
    for replica_id in cluster.replica_ids:
        cluster.stop_replica(replica_id, is_reboot=True)
    cluster.run_for(1000)
    for replica_id, machine in enumerate(cluster.machines):
        machine.store = stores.get(replica_id, machine.store).copy()
        cluster.start_replica(replica_id)


def fork_history(cluster, election_count, restored_count=3):
    """Restore a backup on all replicas, and return replica 2's lost disk and write counter."""
    commit_payloads(cluster, b"common", 2)
    backup = cluster.machines[0].store.copy()
    for _ in range(election_count):
        reboot_cluster(cluster, {})
        commit_payloads(cluster, b"lost", 10)
        commit_payloads(cluster, b"last", 1)
    lost = cluster.machines[2].store.copy(), cluster.machines[2].counter
    reboot_cluster(cluster, dict.fromkeys(cluster.replica_ids, backup))
    cluster.checker.check_process = lambda process, messages: None  # It permits no lost entry.
    commit_payloads(cluster, b"restored", restored_count)
    return lost


def read_log(cluster, replica_id):
    store = cluster.machines[replica_id].store.copy()
    return store.get_entries(1, store.get_last_index() + 1, 1 << 20)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("election_count", [1, 4])
def test_lost_history_is_not_elected(election_count, seed):
    cluster = Cluster(3, seed=seed)
    lost_store, _ = fork_history(cluster, election_count)
    reboot_cluster(cluster, {2: lost_store})
    cluster.run_until(lambda: any(item.node.is_leader for item in cluster.processes))
    assert not cluster.get_node(2).is_leader
    with pytest.raises(HistoryConflictError):
        cluster.run_for(1000)


def test_reused_term_does_not_join_two_histories():
    """Release 6b06b76 reuses terms after a restore, like a replica without a wall clock."""
    cluster = Cluster(3)
    cluster.get_wall_time_ms = lambda: 0
    lost_store, _ = fork_history(cluster, 1)
    expected = read_log(cluster, 0)
    reboot_cluster(cluster, {2: lost_store})
    with pytest.raises(HistoryConflictError, match="same term"):
        cluster.run_for(10_000)
    assert read_log(cluster, 0) == read_log(cluster, 1) == expected


@pytest.mark.parametrize("restored_count", [3, 30])
def test_lost_disk_with_its_write_counter_elects_no_lagging_replica(restored_count):
    cluster = Cluster(3)
    cluster.timerless_ids = {1, 2}
    lost = fork_history(cluster, 1, restored_count)
    cluster.stop_replica(1)
    commit_payloads(cluster, b"missed", 1)
    cluster.stop_replica(0)
    cluster.stop_replica(2)
    cluster.run_for(1000)
    cluster.machines[2].store, cluster.machines[2].counter = lost
    cluster.timerless_ids = set()
    cluster.start_replica(1)
    cluster.start_replica(2)
    cluster.run_for(10_000)
    assert [cluster.get_node(index).leader_id for index in (1, 2)] == [None, None]
