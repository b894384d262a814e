"""Directed schedules that random ones rarely reach. Each also runs against a mutant."""

from unittest.mock import patch

import pytest

from mirelay.consensus.messages import AppendRequest, Rejoin, VoteRequest
from mirelay.consensus.node import RaftNode
from tests.consensus import mutants
from tests.consensus.checker import ViolationError
from tests.support.consensus.safety import (
    elect_replica,
    heal_cluster,
    restart_replica,
    start_cluster,
)


def get_committed_payloads(cluster):
    return [entry.payload for entry in cluster.checker.history]


def run_lagging_peer(node_type, *, has_backup):
    """Replicas 0 and 1 commit an entry. Replica 1 loses it, and meets replica 2."""
    cluster = start_cluster(3, node_type)
    backup = cluster.machines[1].store.copy() if has_backup else None
    cluster.stop_replica(2)
    index = cluster.propose_payload(0, b"acknowledged")
    cluster.run_until(lambda: cluster.get_node(0).commit_index == index)
    cluster.stop_replica(0)
    cluster.replace_disk(1, backup)
    cluster.start_replica(2)
    cluster.timerless_ids = set()
    cluster.run_for(10_000)
    assert cluster.get_node(2).is_active
    assert not cluster.get_node(1).is_active
    assert len(cluster.checker.leaders) == 1
    heal_cluster(cluster)
    assert cluster.get_node(1).get_entries(index, index + 1)[0].payload == b"acknowledged"


def run_old_disk(node_type):
    run_lagging_peer(node_type, has_backup=True)


def run_empty_disk(node_type):
    run_lagging_peer(node_type, has_backup=False)


def run_deposed_leader(node_type):
    """An empty replica catches up with a leader that does not know it has been replaced."""
    cluster = start_cluster(3, node_type)
    cluster.set_partition([1, 2])
    elect_replica(cluster, 2)
    cluster.run_until(lambda: cluster.get_node(2).is_ready_leader)
    cluster.set_partition()
    cluster.run_for(10)
    cluster.set_partition([0, 1])
    cluster.replace_disk(1)
    for _ in range(3):
        index = cluster.propose_payload(0, b"conflicting")
        cluster.run_for(100)
    assert cluster.get_node(1).last_index >= index
    assert not cluster.get_node(1).is_active
    heal_cluster(cluster)
    assert b"conflicting" not in get_committed_payloads(cluster)


def run_successive_disk_losses(node_type):
    """A candidate collects votes from replicas that lose their disks one at a time."""
    cluster = start_cluster(5, node_type)
    held_requests, backup = {}, cluster.machines[1].store.copy()

    def hold_vote_requests(message):
        if isinstance(message, VoteRequest) and not message.is_pre_vote:
            held_requests[message.target] = message
            return []
        return [1]

    restart_replica(cluster, 0)
    cluster.get_delays = hold_vote_requests
    cluster.run_until(lambda: held_requests)
    cluster.get_delays = lambda message: [1]
    others = [1, 2, 3, 4]
    cluster.set_partition(others)
    elect_replica(cluster, 1)
    assert cluster.get_node(0).term == cluster.get_node(1).term
    cluster.timerless_ids = {0}
    for replica_id in reversed(others):
        cluster.run_for(500)
        cluster.set_partition([0, replica_id])
        cluster.replace_disk(replica_id, backup)
        cluster.send_message(held_requests[replica_id])
        cluster.run_for(50)
        vote = cluster.machines[replica_id].store.load_hard_state().voted_for
        assert vote.replica_id == 0
        cluster.set_partition(others)
        cluster.run_until(lambda: not cluster.damaged_ids)
    assert not cluster.get_node(0).is_leader
    heal_cluster(cluster)


@patch("mirelay.consensus.leader.MAX_BATCH_ENTRIES", 1)
def run_figure_8(node_type):
    """An entry of an earlier term is on a majority of disks, and is still overwritten."""
    cluster = start_cluster(3, node_type)

    def drop_rejoin_entries(message):
        entries = message.entries if isinstance(message, AppendRequest) else ()
        return [] if any(isinstance(entry.payload, Rejoin) for entry in entries) else [1]

    cluster.set_partition([1, 2])
    index = cluster.propose_payload(0, b"old term")
    cluster.get_delays = drop_rejoin_entries
    elect_replica(cluster, 1)
    cluster.run_for(10)
    cluster.stop_replica(1)
    restart_replica(cluster, 0)
    cluster.set_partition([0, 2])
    # The first probe has to reach replica 2, whose rejection makes the leader back off.
    cluster.get_delays = lambda message: (
        drop_rejoin_entries(message) if cluster.get_node(2).last_index >= index else [1]
    )
    elect_replica(cluster, 0)
    cluster.run_for(500)
    assert cluster.machines[2].store.get_last_index() == index
    cluster.stop_replica(0)
    cluster.start_replica(1)
    cluster.set_partition([1, 2])
    elect_replica(cluster, 1)
    heal_cluster(cluster)
    assert b"old term" not in get_committed_payloads(cluster)


SCENARIOS = [
    (run_old_disk, mutants.PlainRaftNode, "lost_entry"),
    (run_empty_disk, mutants.PlainRaftNode, "lost_entry"),
    (run_deposed_leader, mutants.NoRejoinNode, "lost_entry"),
    (run_successive_disk_losses, mutants.NoNonceVectorNode, "two_leaders"),
    (run_figure_8, mutants.OldTermCommitNode, "lost_entry"),
]


@pytest.mark.parametrize("run_scenario", [scenario for scenario, _, _ in SCENARIOS])
def test_node_is_safe(run_scenario):
    run_scenario(RaftNode)


@pytest.mark.parametrize(("run_scenario", "node_type", "expected_kind"), SCENARIOS)
def test_mutant_is_unsafe(run_scenario, node_type, expected_kind):
    with pytest.raises(ViolationError, match=expected_kind):
        run_scenario(node_type)
