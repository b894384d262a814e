"""Running and connected majorities that elect no leader."""

import pytest

from mirelay.consensus.commit_timer import COMMIT_TIMEOUT_MS
from tests.consensus.cluster import BLOB_PREFIX
from tests.support.consensus.availability import start_cluster
from tests.support.consensus.commit_timer import propose_unavailable_blob


@pytest.mark.parametrize(
    "rebooted_count",
    [
        1,
        pytest.param(
            2,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="F1789: a reboot looks like an old disk"
            ),
        ),
    ],
)
def test_majority_with_intact_disks_commits_after_a_reboot(rebooted_count):
    cluster, _, _ = start_cluster()
    for replica_id in range(rebooted_count):
        cluster.stop_replica(replica_id, is_reboot=True)
    cluster.start_replica(rebooted_count - 1)
    cluster.run_for(60_000)
    assert cluster.find_ready_leader() is not None


@pytest.mark.parametrize("delay_ms", [100, 800, 2000])
def test_slow_replicas_elect_a_leader(delay_ms):
    """Overloaded cores delay each message, as a long link does."""
    cluster, _, _ = start_cluster(5)
    cluster.get_delays = lambda message: [delay_ms]
    for replica_id in cluster.replica_ids:
        cluster.stop_replica(replica_id, is_reboot=replica_id > 0)
        cluster.start_replica(replica_id)
    leader_count = len(cluster.checker.leaders)
    cluster.run_for(120_000)
    assert len(cluster.checker.leaders) > leader_count
    assert cluster.has_converged()


def elect_slow_leader(round_trip_ms=1600):
    """Return three replicas whose leader was elected with `round_trip_ms`, and its id."""
    cluster, _, _ = start_cluster()
    cluster.get_delays = lambda message: [round_trip_ms // 2]
    cluster.run_until(lambda: cluster.find_ready_leader() is None)
    cluster.run_until(cluster.has_converged, 60_000, step_ms=100)
    return cluster, cluster.find_ready_leader().replica_id


def test_leader_of_slow_replicas_stays_and_commits():
    cluster, leader_id = elect_slow_leader()
    leader_count = len(cluster.checker.leaders)
    for number in range(60):
        index = cluster.propose_payload(leader_id, b"entry %d" % number)
        cluster.run_for(2000)
        assert cluster.get_node(leader_id).commit_index == index
    assert len(cluster.checker.leaders) == leader_count


@pytest.mark.parametrize("round_trip_ms", [800, 1600, 2800])
def test_leader_stays_while_each_blob_takes_four_round_trips(round_trip_ms):
    """F2182"""
    cluster, leader_id = elect_slow_leader(round_trip_ms)
    for machine in cluster.machines:
        machine.fetch_delay_ms = 3 * round_trip_ms
    for number in range(10):
        index = cluster.propose_payload(leader_id, BLOB_PREFIX + b"%d" % number)
        cluster.run_for(5 * round_trip_ms)
        assert cluster.get_node(leader_id).is_leader
        assert cluster.get_node(leader_id).commit_index == index


@pytest.mark.parametrize(("delay_ms", "allowance_ms"), [(800, 11_000), (1, 0)])
def test_slowly_elected_leader_that_cannot_commit_steps_down(delay_ms, allowance_ms):
    cluster, leader_id = elect_slow_leader()
    cluster.get_delays = lambda message: [delay_ms]
    cluster.run_for(2000)
    propose_unavailable_blob(cluster, leader_id)
    timeout_ms = COMMIT_TIMEOUT_MS + allowance_ms + 1000
    cluster.run_until(lambda: not cluster.get_node(leader_id).is_leader, timeout_ms)


def test_failover_is_as_fast_as_before_once_the_delay_has_ended():
    cluster, leader_id = elect_slow_leader()
    cluster.get_delays = lambda message: [1]
    cluster.run_for(15_000)
    cluster.set_partition({leader_id}, set(cluster.replica_ids) - {leader_id})
    cluster.run_for(750)
    assert not cluster.get_node(leader_id).is_leader
    cluster.run_until(cluster.find_ready_leader, 700)
