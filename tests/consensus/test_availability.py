"""Elections, timing and replication traffic of a simulated cluster."""

import pytest

from mirelay.consensus.messages import (
    MAX_MESSAGE_BYTES,
    MAX_PAYLOAD_BYTES,
    AppendReply,
    AppendRequest,
    encode_message,
)
from mirelay.consensus.progress import MAX_WINDOW_BYTES
from tests.consensus.cluster import BLOB_PREFIX, Cluster
from tests.support.consensus.availability import start_cluster


def record_messages(cluster):
    messages = []
    cluster.get_delays = lambda message: messages.append(message) or [1]
    return messages


def get_batches(messages, target):
    appends = (message for message in messages if isinstance(message, AppendRequest))
    return [append for append in appends if append.target == target and append.entries]


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_commit_reaches_all_replicas_without_a_tick(replica_count):
    cluster, leader_id, _ = start_cluster(replica_count)
    cluster.timerless_ids = set(cluster.replica_ids)
    index = cluster.propose_payload(leader_id, b"entry")
    cluster.run_for(5)
    assert {process.node.commit_index for process in cluster.processes} == {index}


@pytest.mark.parametrize("replica_count", [1, 3])
def test_empty_disks_never_create_a_ledger(replica_count):
    cluster = Cluster(replica_count)
    for replica_id in cluster.replica_ids:
        cluster.replace_disk(replica_id)
    cluster.run_for(10_000)
    assert cluster.statistics["messages"] == 0
    assert [process.node.last_index for process in cluster.processes] == [0] * replica_count


def test_power_loss_waits_for_all_replicas_and_one_may_be_empty():
    cluster, _, _ = start_cluster()
    for replica_id in cluster.replica_ids:
        cluster.stop_replica(replica_id, is_reboot=True)
    for replica_id in (0, 1):
        cluster.start_replica(replica_id)
    cluster.run_for(10_000)
    assert not cluster.has_converged()
    cluster.replace_disk(2)
    cluster.wait_for_convergence()


def test_empty_majority_elects_only_a_restored_log():
    cluster, leader_id, follower_ids = start_cluster()
    cluster.stop_replica(leader_id)
    for replica_id in follower_ids:
        cluster.replace_disk(replica_id)
    for is_restored in (False, True):
        cluster.stop_replica(leader_id, is_reboot=is_restored)
        cluster.start_replica(leader_id, is_restored=is_restored)
        cluster.run_for(10_000)
        assert cluster.has_converged() == is_restored


def test_process_crash_keeps_a_bare_majority_available():
    cluster, leader_id, (stopped_id, restarted_id) = start_cluster()
    cluster.stop_replica(stopped_id)
    cluster.stop_replica(restarted_id)
    cluster.start_replica(restarted_id)
    index = cluster.propose_payload(leader_id, b"entry")
    cluster.run_for(500)
    assert cluster.get_node(restarted_id).commit_index == index


def test_all_disks_can_be_erased_in_succession():
    cluster, leader_id, _ = start_cluster(5)
    index = cluster.propose_payload(leader_id, b"entry")
    for replica_id in cluster.replica_ids:
        cluster.wait_for_convergence()
        cluster.replace_disk(replica_id)
    cluster.wait_for_convergence()
    for process in cluster.processes:
        assert process.node.get_entries(index, index + 1)[0].payload == b"entry"


@pytest.mark.parametrize("can_reach_follower", [False, True])
def test_pre_vote_prevents_disruption_by_a_cut_off_follower(can_reach_follower):
    cluster, leader_id, (cut_off_id, other_id) = start_cluster()
    term = cluster.get_node(leader_id).term
    cluster.set_partition([leader_id, other_id], [other_id, cut_off_id] * can_reach_follower)
    cluster.run_for(10_000)
    assert cluster.get_node(cut_off_id).leader_id is None
    cluster.heal_network()
    cluster.run_for(2000)
    assert {(p.node.term, p.node.leader_id) for p in cluster.processes} == {(term, leader_id)}


@pytest.mark.parametrize("seed", range(20))
def test_simultaneous_timeouts_do_not_split_the_vote(seed):
    cluster, leader_id, _ = start_cluster(seed=seed)
    term = cluster.get_node(leader_id).term
    cluster.get_delays = lambda message: [75]
    cluster.stop_replica(leader_id)
    assert cluster.run_until(cluster.find_ready_leader).node.term == term + 1


def test_pre_candidate_that_cannot_receive_does_not_block_an_election():
    cluster = Cluster(5)
    cluster.timerless_ids = {0, 1, 2, 3}
    assert cluster.wait_for_convergence() == 4
    cluster.timerless_ids = set()
    cluster.stop_replica(4)
    cluster.blocked_links = {(source, 0) for source in cluster.replica_ids}
    assert cluster.run_until(cluster.find_ready_leader, 10_000).replica_id in (1, 2, 3)


def test_check_quorum_replaces_a_leader_that_cannot_receive():
    cluster, leader_id, follower_ids = start_cluster()
    cluster.blocked_links = {(follower_id, leader_id) for follower_id in follower_ids}
    cluster.run_for(2)
    node = cluster.get_node(leader_id)
    contact_ms = node.quorum_contact_ms
    cluster.run_for(500)
    assert (node.is_leader, node.quorum_contact_ms) == (True, contact_ms)
    cluster.run_for(220)
    assert not node.is_leader
    assert cluster.run_until(cluster.find_ready_leader, 3000).replica_id in follower_ids


def test_replies_buffered_during_a_pause_report_their_send_time():
    cluster, leader_id, _ = start_cluster()
    process = cluster.processes[leader_id]
    cluster.run_for(40)
    cluster.timerless_ids = set(cluster.replica_ids)
    index = cluster.propose_payload(leader_id, b"entry")
    paused_ms = process.now_ms
    process.resume_ms = cluster.now_ms + 60_000
    cluster.run_for(60_000)
    assert process.node.commit_index == index
    assert paused_ms - 20 <= process.node.quorum_contact_ms <= paused_ms


def test_single_replica_is_always_in_contact():
    cluster, _, _ = start_cluster(1)
    process = cluster.processes[0]
    process.node.tick(process.now_ms + 60_000)
    assert process.node.is_ready_leader
    assert process.node.quorum_contact_ms == process.now_ms + 60_000


@pytest.mark.parametrize("seed", range(5))
def test_slow_disks_cause_no_elections(seed):
    """Each write takes 500 to 1,000 ms."""
    cluster = Cluster(3, seed=seed)
    for machine in cluster.machines:
        machine.write_delay_ms = 1000
    leader_id = cluster.wait_for_convergence()
    for number in range(100):
        cluster.propose_payload(leader_id, b"%d" % number)
        cluster.run_for(100)
    assert cluster.wait_for_convergence() == leader_id
    assert len(cluster.checker.leaders) == 1


def test_followers_commit_before_the_leader_has_written():
    cluster, leader_id, _ = start_cluster()
    cluster.machines[leader_id].write_delay_ms = 1000
    index = cluster.propose_payload(leader_id, b"entry")
    cluster.run_for(5)
    assert cluster.get_node(leader_id).commit_index == index
    assert cluster.machines[leader_id].store.get_last_index() == index - 1


def test_cut_appends_back_off_and_resume_when_the_blob_arrives():
    cluster, leader_id, (slow_id, stopped_id) = start_cluster()
    cluster.stop_replica(stopped_id)
    cluster.machines[slow_id].fetch_delay_ms = 10_000
    messages = record_messages(cluster)
    blob_index = cluster.propose_payload(leader_id, BLOB_PREFIX)
    for number in range(990):
        last_index = cluster.propose_payload(leader_id, b"%d" % number)
        cluster.run_for(10)
    assert cluster.get_node(leader_id).commit_index == blob_index - 1
    assert len(get_batches(messages, slow_id)) <= 20
    cluster.run_for(120)
    assert cluster.get_node(slow_id).commit_index == last_index


def test_limited_follower_follows_but_does_not_count():
    cluster, leader_id, (limited_id, other_id) = start_cluster()
    cluster.propose_payload(leader_id, BLOB_PREFIX)
    cluster.run_for(10)
    limited = cluster.processes[limited_id]
    limited.machine.blobs.clear()
    limited.machine.fetch_delay_ms = 5000
    limited.run_step(limited.update_limit)
    committed_index = cluster.propose_payload(leader_id, b"committed")
    cluster.run_for(10)
    cluster.stop_replica(other_id)
    messages = record_messages(cluster)
    index = cluster.propose_payload(leader_id, b"pending")
    cluster.run_for(4000)
    assert (limited.node.commit_index, limited.node.last_index) == (committed_index, index)
    assert len(get_batches(messages, limited_id)) == 1
    cluster.run_for(1000)
    assert limited.node.commit_index == index


def test_limited_replica_stays_recovering():
    cluster, leader_id, (limited_id, _) = start_cluster()
    cluster.propose_payload(leader_id, BLOB_PREFIX)
    cluster.run_for(10)
    cluster.stop_replica(limited_id, is_reboot=True)
    cluster.machines[limited_id].blobs.clear()
    cluster.machines[limited_id].fetch_delay_ms = 5000
    cluster.start_replica(limited_id)
    cluster.run_for(4990)
    node = cluster.get_node(limited_id)
    assert node.commit_index == cluster.get_node(leader_id).last_index
    assert not node.is_active
    cluster.run_for(20)
    assert node.is_active


def test_catch_up_has_bounded_messages_and_a_bounded_window():
    cluster, leader_id, (empty_id, _) = start_cluster()
    for number in range(3000):
        cluster.propose_payload(leader_id, bytes(MAX_PAYLOAD_BYTES if number < 20 else 1024))
    cluster.wait_for_convergence()
    cluster.machines[empty_id].write_delay_ms = 400
    messages = record_messages(cluster)
    cluster.replace_disk(empty_id)
    cluster.run_until(lambda: not cluster.damaged_ids)
    durable_index = 0
    for message in messages:
        assert len(encode_message(message)) <= MAX_MESSAGE_BYTES
        if isinstance(message, AppendReply) and message.source == empty_id:
            durable_index = message.durable_index
            window = cluster.checker.history[durable_index : message.matched_index]
            window_bytes = sum(entry.payload_size for entry in window)
            assert window_bytes <= MAX_WINDOW_BYTES + MAX_PAYLOAD_BYTES
    assert durable_index > 3000


def test_long_divergent_suffix_is_skipped_in_one_round_trip():
    cluster, old_leader_id, follower_ids = start_cluster()
    cluster.set_partition(follower_ids)
    for _ in range(1000):
        cluster.propose_payload(old_leader_id, b"lost")
    for _ in range(2):
        cluster.run_for(5000)
        leader_id = cluster.find_ready_leader().replica_id
        for _ in range(500):
            cluster.propose_payload(leader_id, b"committed")
        cluster.run_for(100)
        cluster.stop_replica(leader_id)
        cluster.start_replica(leader_id)
    cluster.run_for(5000)
    messages = record_messages(cluster)
    cluster.heal_network()
    cluster.wait_for_convergence()
    assert sum(isinstance(m, AppendReply) and m.rejection is not None for m in messages) == 1
