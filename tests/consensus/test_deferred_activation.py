"""The host can keep a node RECOVERING until it has the files that the log does not name."""

from tests.consensus.cluster import Cluster


def test_deferred_node_is_in_no_majority_until_the_host_allows_it():
    cluster = Cluster(3)
    cluster.wait_for_convergence()
    emptied_id, other_id = (index for index in range(3) if not cluster.get_node(index).is_leader)
    cluster.replace_disk(emptied_id)
    node = cluster.get_node(emptied_id)
    node.is_activation_deferred = True
    cluster.run_until(lambda: node.committed_rejoin_index is not None)
    cluster.stop_replica(other_id)
    cluster.run_for(10_000)
    assert not node.is_active
    assert cluster.find_ready_leader() is None
    node.is_activation_deferred = False
    cluster.run_until(lambda: cluster.find_ready_leader() is not None)
    assert node.is_active
