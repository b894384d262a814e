"""Batches queue on slow ordered connections, which only expedited heartbeats bypass."""

from collections import Counter

import pytest

from mirelay.consensus.messages import MAX_PAYLOAD_BYTES, AppendRequest
from tests.support.consensus.availability import start_cluster

BYTES_PER_MS = 250


@pytest.mark.parametrize("lost_batch_count", [0, 1])
@pytest.mark.parametrize("entry_sizes", [[MAX_PAYLOAD_BYTES], [100_000] * 8])
def test_slow_batches_cause_neither_an_election_nor_duplicates(entry_sizes, lost_batch_count):
    cluster, leader_id, follower_ids = start_cluster(5)
    idle_times_ms, batch_counts, delivered_bytes = Counter(), Counter(), Counter()

    def get_delays(message):
        if not isinstance(message, AppendRequest) or message.is_expedited:
            return [1]
        target, size_bytes = message.target, sum(entry.payload_size for entry in message.entries)
        if message.entries and message.entries[-1].index == last_index:
            batch_counts[target] += 1
            if batch_counts[target] <= lost_batch_count:
                return []
        delivered_bytes[target] += size_bytes
        start_ms = max(idle_times_ms[target], cluster.now_ms)
        idle_times_ms[target] = start_ms + size_bytes // BYTES_PER_MS
        return [idle_times_ms[target] + 1 - cluster.now_ms]

    cluster.get_delays = get_delays
    last_index = cluster.get_node(leader_id).last_index + len(entry_sizes)
    for size_bytes in entry_sizes:
        cluster.propose_payload(leader_id, bytes(size_bytes))
    assert (cluster.wait_for_convergence(), len(cluster.checker.leaders)) == (leader_id, 1)
    assert delivered_bytes == dict.fromkeys(follower_ids, sum(entry_sizes))
