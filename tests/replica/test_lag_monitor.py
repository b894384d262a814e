"""`LagMonitor` on each node of a simulated cluster."""

import pytest

from mirelay.consensus.messages import AppendRequest
from mirelay.replica.lag_monitor import MAX_LAG_MS, LagMonitor
from tests.consensus.cluster import BLOB_PREFIX, Cluster

STEP_MS = 100


class MonitoredCluster(Cluster):
    def __init__(self):
        super().__init__(3)
        self.monitors = [LagMonitor(process.node) for process in self.processes]
        self.leader_id = self.wait_for_convergence()
        self.follower_id = (self.leader_id + 1) % 3
        self.machines[self.follower_id].fetch_delay_ms = STEP_MS

    def collect_reports(self, duration_ms, prefix=b"entry"):
        """Return each distinct pair of the self-reported and the leader-reported lagging ids."""
        reports = set()
        for _ in range(duration_ms // STEP_MS):
            if prefix:
                self.propose_payload(self.leader_id, b"%s %d" % (prefix, self.now_ms))
            self.run_for(STEP_MS)
            for process, monitor in zip(self.processes, self.monitors, strict=True):
                monitor.record_state(process.node.commit_index, process.now_ms)
            own_ids = tuple(index for index, item in enumerate(self.monitors) if item.is_lagging)
            reports.add((own_ids, self.monitors[self.leader_id].lagging_peer_ids))
        return reports

    def _deliver_message(self, message):
        super()._deliver_message(message)
        self.monitors[message.target].record_message(message, self.processes[message.target].now_ms)


@pytest.fixture
def cluster():
    return MonitoredCluster()


def test_follower_that_always_trails_by_a_second_is_current(cluster):
    cluster.machines[cluster.follower_id].write_delay_ms = 1000
    assert cluster.collect_reports(4 * MAX_LAG_MS) == {((), ())}


@pytest.mark.parametrize(
    ("name", "value"), [("is_disk_frozen", True), ("fetch_delay_ms", 2 * MAX_LAG_MS)]
)
def test_stuck_or_slow_follower_lags_until_it_has_caught_up(cluster, name, value):
    machine, lagging_ids = cluster.machines[cluster.follower_id], (cluster.follower_id,)
    healthy_value = getattr(machine, name)
    setattr(machine, name, value)
    cluster.collect_reports(MAX_LAG_MS + 500, BLOB_PREFIX)
    assert cluster.collect_reports(4 * MAX_LAG_MS, BLOB_PREFIX) == {(lagging_ids, lagging_ids)}
    setattr(machine, name, healthy_value)
    cluster.wait_for_convergence()
    assert cluster.collect_reports(1000) == {((), ())}


def test_leader_reports_its_own_frozen_disk(cluster):
    cluster.machines[cluster.leader_id].is_disk_frozen = True
    cluster.collect_reports(MAX_LAG_MS + 500)
    assert cluster.collect_reports(1000) == {((cluster.leader_id,), ())}


def test_leader_reports_a_follower_that_receives_its_messages_late(cluster):
    def get_delays(message):
        is_late = isinstance(message, AppendRequest) and message.target == cluster.follower_id
        return [1 + is_late * (cluster.now_ms - start_ms)]

    start_ms, cluster.get_delays = cluster.now_ms, get_delays
    cluster.collect_reports(5 * MAX_LAG_MS)
    assert cluster.collect_reports(MAX_LAG_MS) == {((), (cluster.follower_id,))}


def test_leader_of_an_idle_log_reports_a_follower_whose_replies_are_lost(cluster):
    cluster.collect_reports(500, prefix=None)
    cluster.blocked_links = {(cluster.follower_id, cluster.leader_id)}
    cluster.collect_reports(MAX_LAG_MS + 500, prefix=None)
    assert cluster.collect_reports(1000, prefix=None) == {((), (cluster.follower_id,))}
