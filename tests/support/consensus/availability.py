from tests.consensus.cluster import Cluster


def start_cluster(replica_count=3, **options):
    """Return a converged cluster, the leader's id and the followers' ids."""
    cluster = Cluster(replica_count, **options)
    leader_id = cluster.wait_for_convergence()
    cluster.run_for(10)
    return cluster, leader_id, [other for other in cluster.replica_ids if other != leader_id]
