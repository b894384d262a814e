from tests.consensus.cluster import Cluster


def elect_replica(cluster, replica_id):
    """Make `replica_id` the leader. The other replicas get no ticks from now on."""
    cluster.timerless_ids = set(cluster.replica_ids) - {replica_id}
    cluster.run_until(lambda: cluster.get_node(replica_id).is_leader)


def start_cluster(replica_count, node_type, **config):
    """Return an ACTIVE cluster that replica 0 leads."""
    cluster = Cluster(replica_count, node_type=node_type, **config)
    elect_replica(cluster, 0)
    cluster.wait_for_convergence()
    cluster.run_for(10)
    return cluster


def restart_replica(cluster, replica_id):
    cluster.stop_replica(replica_id)
    cluster.start_replica(replica_id)


def heal_cluster(cluster):
    cluster.heal_network()
    cluster.timerless_ids = set()
    cluster.get_delays = lambda message: [1]
    for replica_id in cluster.replica_ids:
        cluster.start_replica(replica_id)
    cluster.wait_for_convergence()
