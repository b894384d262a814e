"""An old disk of a replica that was once the only one. `test_simulator.py` has random changes."""

import pytest

from tests.consensus.cluster import Cluster
from tests.consensus.configurations import encode_change
from tests.support.known_bugs import expect_failure


@pytest.mark.parametrize(
    "is_record_kept",
    [True, pytest.param(False, marks=expect_failure("nothing on that machine names the change"))],
)
def test_old_disk_does_not_elect_itself(is_record_kept):
    cluster = Cluster(1)
    cluster.wait_for_convergence()
    old_disk = cluster.machines[0].store.copy()
    for _ in range(2):
        replica_id = cluster.add_replica()
        for action in ("add", "promote"):
            cluster.propose_payload(0, encode_change(action, replica_id))
            cluster.wait_for_convergence()
    cluster.run_for(100)
    cluster.set_partition({1, 2})
    if not is_record_kept:
        cluster.machines[0].configuration_record = (0, 0)
    cluster.replace_disk(0, old_disk)
    cluster.run_for(10_000)
    assert not cluster.get_node(0).is_leader
    cluster.heal_network()
    cluster.wait_for_convergence()
    assert cluster.get_node(0).configuration.voter_ids == (0, 1, 2)
