"""The quorum rule that elections, commits and check-quorum share.

A quorum is either a majority of ACTIVE replicas, or all replicas replying to the same nonce vector.
Every process in a vector started before the vector was sent and replied afterwards, so all of
them were running at one instant, at which a majority had intact disks.
"""

from collections.abc import Sequence

from mirelay.consensus.messages import Reply


def get_quorum_value(
    replica_count: int, own_value: int, is_active: bool, peer_values: Sequence[tuple[Reply, int]]
) -> int | None:
    """Return the highest value that a quorum has reached, or None if there is no quorum.

    `own_value` and `is_active` describe the requester. `peer_values` has at most one item per peer.
    """
    candidates = []
    active_values = [value for reply, value in peer_values if reply.is_active]
    if is_active:
        active_values.append(own_value)
    if len(active_values) > replica_count // 2:
        candidates.append(sorted(active_values, reverse=True)[replica_count // 2])
    if len(peer_values) == replica_count - 1:
        nonce_vectors = {reply.nonce_vector for reply, _ in peer_values}
        if len(nonce_vectors) <= 1 and None not in nonce_vectors:
            candidates.append(min([own_value, *(value for _, value in peer_values)]))
    return max(candidates, default=None)
