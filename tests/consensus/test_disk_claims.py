"""A replica returns to a machine whose write counter still matches its old disk."""

from dataclasses import replace

import pytest

from mirelay.consensus import disk_claims
from mirelay.consensus.messages import AppendRequest, TermNotice
from tests.consensus.checker import ViolationError
from tests.support.consensus.availability import start_cluster
from tests.support.consensus.safety import elect_replica, heal_cluster, restart_replica


def switch_machine(cluster, replica_id, machine=None):
    """Start on `machine`, or on a new one with a copy of the disk. Return the former machine."""
    cluster.stop_replica(replica_id)
    former = cluster.machines[replica_id]
    cluster.machines[replica_id] = machine or replace(
        former, store=former.store.copy(), counter=None
    )
    cluster.start_replica(replica_id)
    return former


def commit_on_second_machine(entry_count):
    """Return the cluster, the first machine, and the ids of the moved and the lagging replica."""
    cluster, leader_id, (moved_id, lagging_id) = start_cluster()
    cluster.stop_replica(moved_id)
    for _ in range(entry_count):
        cluster.propose_payload(leader_id, b"before the move")
    first_machine = switch_machine(cluster, moved_id)
    cluster.run_for(1000)
    cluster.stop_replica(lagging_id)
    index = cluster.propose_payload(leader_id, b"acknowledged")
    cluster.run_until(lambda: cluster.get_node(leader_id).commit_index == index)
    cluster.stop_replica(leader_id)
    cluster.start_replica(lagging_id)
    return cluster, first_machine, moved_id, lagging_id


@pytest.mark.parametrize("entry_count", [0, 100])
def test_returned_replica_and_a_lagging_one_elect_no_leader(entry_count, monkeypatch):
    monkeypatch.setattr(disk_claims, "MAX_BATCH_ENTRIES", 1)  # The scan spans several pre-votes.
    cluster, first_machine, moved_id, _ = commit_on_second_machine(entry_count)
    switch_machine(cluster, moved_id, first_machine)
    assert cluster.get_node(moved_id).is_active
    cluster.run_for(10_000)
    assert len(cluster.checker.leaders) == 1
    assert not cluster.get_node(moved_id).is_active
    heal_cluster(cluster)


def test_returned_replica_does_not_confirm_a_deposed_leader():
    cluster, leader_id, (moved_id, other_id) = start_cluster()
    first_machine = switch_machine(cluster, moved_id)
    cluster.run_for(1000)
    cluster.set_partition([moved_id, other_id])
    elect_replica(cluster, other_id)
    cluster.set_partition()
    cluster.run_for(10)
    contact_ms = cluster.get_node(leader_id).quorum_contact_ms
    switch_machine(cluster, moved_id, first_machine)
    cluster.set_partition([leader_id, moved_id])
    cluster.get_delays = lambda item: (
        [] if isinstance(item, AppendRequest) and item.entries else [1]
    )
    leader = cluster.processes[leader_id]
    # A tick would depose it, so only its clock advances, as after a received message.
    leader.run_step(setattr, leader.node._state, "now_ms", leader.now_ms)
    cluster.run_for(100)
    assert cluster.get_node(moved_id).leader_id == leader_id
    assert cluster.get_node(leader_id).quorum_contact_ms == contact_ms


def test_storing_the_missed_rejoin_ends_the_trust_in_the_disk(monkeypatch):
    """After that entry, no requester could tell that the disk lacks later ones."""
    monkeypatch.setattr("mirelay.consensus.leader.MAX_BATCH_ENTRIES", 1)
    cluster, _, (moved_id, _) = start_cluster()
    first_machine = switch_machine(cluster, moved_id)
    rejoin_index = first_machine.store.get_last_index() + 1
    cluster.run_for(1000)
    switch_machine(cluster, moved_id, first_machine)
    cluster.run_until(lambda: first_machine.store.get_last_index() == rejoin_index)
    restart_replica(cluster, moved_id)
    assert not cluster.get_node(moved_id).is_active


def test_leader_that_crashed_before_storing_its_first_entry_stays_active():
    cluster, leader_id, (successor_id, stopped_id) = start_cluster()
    cluster.stop_replica(stopped_id)
    term = cluster.get_node(leader_id).term + 1
    cluster.processes[leader_id].transfer_leadership(successor_id)
    cluster.run_until(lambda: cluster.get_node(successor_id).durable_hard_state.term == term)
    machine = cluster.machines[successor_id]
    machine.is_disk_frozen = True
    cluster.run_for(100)
    assert cluster.get_node(leader_id).last_index == machine.store.get_last_index() + 1
    machine.is_disk_frozen, machine.store.outstanding_write = False, None
    restart_replica(cluster, successor_id)
    # A write of the next process removes the crashed one's nonce from the hard state.
    cluster.set_partition()
    process = cluster.processes[successor_id]
    process.run_step(process.receive_message, TermNotice(leader_id, successor_id, term + 1, 1))
    cluster.run_for(10)
    cluster.heal_network()
    restart_replica(cluster, successor_id)
    assert cluster.wait_for_convergence() == leader_id


def test_empty_peer_ends_the_recovery_of_a_move_that_never_completed():
    cluster, _, (moved_id, stopped_id) = start_cluster()
    cluster.stop_replica(stopped_id)
    first_machine = switch_machine(cluster, moved_id)
    for _ in range(2):
        cluster.run_for(5000)
        assert not cluster.has_converged()
        switch_machine(cluster, moved_id, first_machine)
    cluster.replace_disk(stopped_id)
    cluster.wait_for_convergence()


def test_trusting_a_copied_counter_would_lose_a_committed_entry():
    """No `Rejoin` records such a move, so `WriteCounter` refuses a copy (F01)."""
    cluster, leader_id, (moved_id, lagging_id) = start_cluster()
    cluster.stop_replica(moved_id)
    first_machine = cluster.machines[moved_id]
    switch_machine(cluster, moved_id, replace(first_machine, store=first_machine.store.copy()))
    cluster.run_for(1000)
    cluster.stop_replica(lagging_id)
    index = cluster.propose_payload(leader_id, b"acknowledged")
    cluster.run_until(lambda: cluster.get_node(leader_id).commit_index == index)
    cluster.stop_replica(leader_id)
    cluster.start_replica(lagging_id)
    switch_machine(cluster, moved_id, first_machine)
    with pytest.raises(ViolationError):
        cluster.run_for(10_000)
