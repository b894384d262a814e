"""A replica that is restored with its memory does not vote with its old disk (U6)."""

from unittest.mock import DEFAULT, patch

import pytest

from mirelay.consensus.errors import HistoryConflictError
from mirelay.consensus.node import RaftNode
from mirelay.consensus.peer_clocks import PeerClocks
from tests.consensus.checker import ViolationError
from tests.support.consensus.safety import heal_cluster, restart_replica, start_cluster


def restore_beside_lagging_peer(
    restored_id, restarted_ids=(), timerless_ids=(), age_ms=3000, loses_samples=False
):
    """Replicas 0 and 1 commit an entry. One forgets it, and reaches only replica 2."""
    cluster = start_cluster(3, RaftNode)
    cluster.exchange_clocks()
    restore_snapshot = cluster.processes[restored_id].take_snapshot()
    cluster.set_partition([0, 1])
    index = cluster.propose_payload(0, b"acknowledged")
    cluster.run_for(age_ms)
    assert cluster.get_node(0).commit_index == index
    restore_snapshot()
    for replica_id in restarted_ids:
        if loses_samples:
            cluster.machines[replica_id].peer_clocks = {}
        restart_replica(cluster, replica_id)
    assert cluster.get_node(restored_id).is_active
    cluster.set_partition([restored_id, 2])
    if cluster.get_node(restored_id).is_leader:
        cluster.propose_payload(restored_id, b"conflicting")
    cluster.timerless_ids = set(timerless_ids)
    cluster.run_for(10_000)
    assert not cluster.get_node(restored_id).is_active
    heal_cluster(cluster)


@pytest.mark.parametrize(
    "arguments",
    [(0,), (1, [], [1]), (1, [], [2]), (1, [1])],
    ids=["leader", "voter", "candidate", "restarted"],
)
def test_restored_replica_loses_no_committed_entry(arguments):
    restore_beside_lagging_peer(*arguments)
    with (
        patch.multiple(PeerClocks, check_clocks=DEFAULT, is_confirmed=DEFAULT),
        pytest.raises(ViolationError, match="lost_"),
    ):
        restore_beside_lagging_peer(*arguments)


def test_follower_whose_delay_jumps_still_stores_committed_entries():
    cluster = start_cluster(3, RaftNode)
    cluster.exchange_clocks()
    cluster.timerless_ids = {2}
    cluster.get_delays = lambda message: [4000 if message.target == 2 else 1]
    index = cluster.propose_payload(0, b"late")
    cluster.run_for(30_000)
    assert cluster.get_node(2).commit_index == index


def test_storing_the_entries_of_an_unconfirmed_leader_is_unsafe():
    with (
        patch.object(PeerClocks, "is_confirmed", return_value=True),
        pytest.raises((ViolationError, HistoryConflictError)),
    ):
        restore_beside_lagging_peer(0)


@pytest.mark.parametrize("restored_id", [0, 1])
def test_restore_beside_a_restarted_peer_loses_no_committed_entry(restored_id):
    restore_beside_lagging_peer(restored_id, restarted_ids=[2])


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="F1031: no peer has any evidence")
def test_restore_beside_a_peer_without_its_samples_loses_no_committed_entry():
    """As if that peer had rebooted and recovered while the restored replica was unreachable."""
    restore_beside_lagging_peer(1, restarted_ids=[2], loses_samples=True)


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="F1031: clocks may differ by 2 s")
def test_restore_of_a_recent_snapshot_loses_no_committed_entry(monkeypatch):
    monkeypatch.setattr("tests.consensus.cluster.RESTORE_DURATION_MS", 500)
    restore_beside_lagging_peer(1, age_ms=500)


def test_slow_clock_and_long_partition_are_no_rollback():
    slow, fast = PeerClocks(1), PeerClocks(2)
    fast.check_clocks(0, slow.create_clocks(1, 0), 0)
    clocks = fast.create_clocks(0, 10**9)
    assert clocks.target.clock_id == 1
    slow.check_clocks(1, clocks, round(0.995 * 10**9))
