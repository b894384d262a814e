"""Running and connected majorities that elect no leader."""

import pytest

from tests.consensus.test_availability import start_cluster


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


@pytest.mark.parametrize(
    "delay_ms",
    [
        100,
        pytest.param(
            800,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="F1083: the election timeout is fixed"
            ),
        ),
    ],
)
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
