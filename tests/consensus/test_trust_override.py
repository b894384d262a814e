"""An election that needs `--trust-disk` may lose entries, so it is a cold start."""

import pytest

from mirelay.consensus.messages import Rejoin
from tests.consensus.test_availability import start_cluster
from tests.consensus.test_disk_claims import switch_machine
from tests.consensus.test_safety import elect_replica, restart_replica


def count_cold_starts(node, start_index):
    entries = node.get_entries(start_index, node.last_index + 1)
    return sum(isinstance(item.payload, Rejoin) and item.payload.is_cold_start for item in entries)


@pytest.mark.parametrize("overridden_roles", [["candidate"], ["voter"], ["candidate", "voter"]])
def test_only_the_first_election_after_an_override_is_a_cold_start(overridden_roles):
    cluster, leader_id, (candidate_id, voter_id) = start_cluster()
    start_index = cluster.get_node(leader_id).last_index + 1
    cluster.stop_replica(leader_id)
    for role in overridden_roles:
        switch_machine(cluster, voter_id if role == "voter" else candidate_id, is_override=True)
    for _ in range(2):
        elect_replica(cluster, candidate_id)
        cluster.run_for(1000)
        assert count_cold_starts(cluster.get_node(candidate_id), start_index) == 1
        restart_replica(cluster, candidate_id)
