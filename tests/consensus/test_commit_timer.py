"""A leader keeps its role only while a majority makes progress toward its log."""

import pytest

from mirelay.consensus.commit_timer import COMMIT_TIMEOUT_MS, CommitTimer
from mirelay.consensus.messages import AppendRequest
from tests.support.consensus.availability import start_cluster
from tests.support.consensus.commit_timer import propose_unavailable_blob


@pytest.mark.parametrize("allowance_ms", [0, 20_000])
@pytest.mark.parametrize("replica_count", [3, 5])
def test_leader_whose_blob_no_follower_can_fetch_is_replaced(replica_count, allowance_ms):
    cluster, leader_id, _ = start_cluster(replica_count)
    cluster.get_node(leader_id).set_commit_allowance(allowance_ms)
    propose_unavailable_blob(cluster, leader_id)
    cluster.run_for(COMMIT_TIMEOUT_MS + allowance_ms - 100)
    assert cluster.get_node(leader_id).is_leader
    cluster.run_for(2000)
    assert cluster.has_converged()
    assert cluster.find_ready_leader().replica_id != leader_id


@pytest.mark.parametrize(("bytes_per_s", "is_leader_expected"), [(50_000, True), (2000, False)])
def test_long_transfer_deposes_the_leader_only_below_the_minimum_rate(
    bytes_per_s, is_leader_expected
):
    cluster, leader_id, (follower_id, _) = start_cluster()
    propose_unavailable_blob(cluster, leader_id)
    for _ in range(60):
        cluster.get_node(follower_id).record_fetched_bytes(bytes_per_s)
        cluster.run_for(1000)
    assert cluster.get_node(leader_id).is_leader == is_leader_expected


def test_leader_that_cannot_commit_its_first_entry_is_replaced():
    cluster, leader_id, (successor_id, _) = start_cluster()

    def drop_entries(message):
        is_batch = isinstance(message, AppendRequest) and message.entries
        return [] if is_batch and message.source == successor_id else [1]

    cluster.get_delays = drop_entries
    cluster.processes[leader_id].transfer_leadership(successor_id)
    cluster.run_until(lambda: cluster.get_node(successor_id).is_leader)
    leader = cluster.run_until(cluster.find_ready_leader, COMMIT_TIMEOUT_MS + 2000)
    assert leader.replica_id != successor_id


def test_disks_that_are_slower_than_the_timeout_still_commit():
    cluster, leader_id, _ = start_cluster()
    for machine in cluster.machines:
        machine.write_delay_ms = 3 * COMMIT_TIMEOUT_MS
    index = cluster.propose_payload(leader_id, b"entry")
    cluster.run_until(lambda: len(cluster.checker.history) >= index, 600_000, step_ms=100)
    assert cluster.checker.history[index - 1].payload == b"entry"


def test_leader_with_a_narrow_uplink_is_replaced_within_five_minutes():
    cluster, leader_id, follower_ids = start_cluster()
    propose_unavailable_blob(cluster, leader_id)
    for _ in range(300):
        for follower_id in follower_ids:
            cluster.get_node(follower_id).record_fetched_bytes(30_000)
        cluster.run_for(1000)
    assert not cluster.get_node(leader_id).is_leader


def test_long_transfer_at_10_mbit_per_s_keeps_the_leader():
    cluster, leader_id, (follower_id, _) = start_cluster()
    propose_unavailable_blob(cluster, leader_id)
    for _ in range(300):
        cluster.get_node(follower_id).record_fetched_bytes(1_250_000)
        cluster.run_for(1000)
    assert cluster.get_node(leader_id).is_leader


def list_expiry_times_s(get_indexes, duration_s):
    """`get_indexes` returns the follower's, the committed and the last index at a time."""
    timer, times_s = CommitTimer(3), []
    for time_s in range(duration_s):
        follower_index, commit_index, last_index = get_indexes(time_s)
        timer.record_progress(0, last_index, 0, 1000 * time_s)
        timer.record_progress(1, follower_index, 0, 1000 * time_s)
        timer.record_delivery(follower_index, last_index, 1000 * time_s)
        if timer.check_expiry(commit_index, last_index, 1000 * time_s):
            times_s.append(time_s)
            timer.record_election(1000 * time_s)
    return times_s


@pytest.mark.parametrize(("delay_s", "expected_count"), [(2, 0), (4, 1), (8, 2), (18, 4)])
def test_backlog_deposes_the_leader_until_the_timeout_covers_it(delay_s, expected_count):
    times_s = list_expiry_times_s(lambda time_s: (time_s, time_s, time_s + delay_s), 7200)
    assert len(times_s) == expected_count


@pytest.mark.parametrize(("period_s", "is_expiry_expected"), [(7, True), (30, False)])
def test_short_delays_depose_the_leader_only_in_a_series(period_s, is_expiry_expected):
    def get_indexes(time_s):
        last_index = time_s // period_s + 1
        index = last_index - (time_s % period_s < 6)
        return index, index, last_index

    assert bool(list_expiry_times_s(get_indexes, 600)) == is_expiry_expected


def test_disks_that_delay_every_commit_by_seconds_do_not_depose_the_leader():
    cluster, leader_id, _ = start_cluster()
    term = cluster.get_node(leader_id).term
    for machine in cluster.machines:
        machine.write_delay_ms = 4000
    for _ in range(60):
        cluster.propose_payload(leader_id, b"entry")
        cluster.run_for(1000)
    assert cluster.get_node(leader_id).is_leader and cluster.get_node(leader_id).term == term


def test_follower_that_catches_up_does_not_depose_the_leader():
    assert list_expiry_times_s(lambda time_s: (time_s, 1000, 1001), 900) == []
