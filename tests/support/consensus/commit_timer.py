from tests.consensus.cluster import BLOB_PREFIX


def propose_unavailable_blob(cluster, leader_id):
    cluster.is_blob_available = lambda payload: False
    return cluster.propose_payload(leader_id, BLOB_PREFIX)
