import pytest
from msgspec.structs import replace

from mirelay.operator.monitoring.health import (
    ReplicaHealth,
    find_ledger_stop,
    mark_lagging_followers,
)
from mirelay.protocol.api import RecoveryState, ReplicaStatus


def create_replica(replica_id, kind):
    if kind == "down":
        return ReplicaHealth(replica_id, None, "refused")
    if kind == "full":
        replica = create_replica(replica_id, "alone")
        return replace(replica, status=replace(replica.status, free_disk_bytes=0))
    states = {"leader": "current", "follower": "current", "alone": "current", "empty": "recovering"}
    state = RecoveryState(states.get(kind, kind))
    status = ReplicaStatus(
        replica_id,
        is_serving=state is not RecoveryState.RECOVERING,
        is_leader=kind == "leader",
        leader_id=0 if kind in ("leader", "follower") else None,
        term=1,
        last_index=0 if kind == "empty" else 9,
        applied_index=0,
        recovery_state=state,
        missing_blob_count=int(kind == "repairing"),
    )
    return ReplicaHealth(replica_id, status)


@pytest.mark.parametrize(
    ("kinds", "expected"),
    [
        ("leader follower down", None),
        ("alone down down", "replica 2 is unreachable. Start the unreachable"),
        ("alone recovering down", "counts only while all replicas run"),
        ("leader repairing down", "lacks blobs"),
        ("leader follower catching_up", None),
        ("leader catching_up down", "counts toward no commit"),
        ("leader catching_up catching_up", "counts toward no commit"),
        ("empty empty empty", "Restore a backup"),
        ("alone alone alone", "internal ports"),
        ("alone full full", "Free space on the disks of replicas [1, 2]"),
    ],
)
def test_stop_reason_names_the_remedy(kinds, expected):
    stop = find_ledger_stop([create_replica(*item) for item in enumerate(kinds.split())])
    assert stop is None if expected is None else expected in f"{stop.cause} {stop.remedy}"


def test_leader_overrules_a_follower_that_calls_itself_current():
    leader, *followers = map(create_replica, range(3), ["leader", "follower", "recovering"])
    leader = replace(leader, status=replace(leader.status, lagging_peer_ids=(1, 2)))
    problems = [replica.problem for replica in mark_lagging_followers([leader, *followers])]
    assert problems == [None, "is catching up", "is recovering"]


@pytest.mark.parametrize("kinds", ["empty empty empty", "empty empty alone"])
def test_remedy_for_empty_logs_restarts_every_replica(kinds):
    """F2235: a replica that keeps running has its earlier keys."""
    remedy = find_ledger_stop([create_replica(*item) for item in enumerate(kinds.split())]).remedy
    steps = ["Stop all replicas", "reissue-keys", "a backup", "Start all replicas"]
    assert sorted(steps, key=remedy.index) == steps
