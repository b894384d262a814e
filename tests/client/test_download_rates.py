import pytest

from mirelay.client.download_rates import DownloadRates


def list_used_replicas(rates, replica_id, bytes_per_s):
    """Download for 50 s, and return the sequence of replicas."""
    replica_ids = [replica_id]
    for _ in range(50):
        if rates.should_switch_replica(replica_id, bytes_per_s[replica_id], 1):
            rates.record_partial_range(replica_id, bytes_per_s[replica_id])
            replica_ids.append(replica_id := rates.find_fastest_replica())
    return replica_ids


@pytest.mark.parametrize("earlier_bytes_per_s", [None, 10_000])
def test_slow_downlink_tries_each_replica_once(earlier_bytes_per_s):
    rates = DownloadRates(range(3))
    if earlier_bytes_per_s:
        rates.record_complete_range(0, earlier_bytes_per_s)
    assert list_used_replicas(rates, 0, [100, 110, 90]) == [0, 1, 2, 1]


def test_failed_replica_is_not_tried_again():
    rates = DownloadRates(range(2))
    rates.record_failure(1)
    assert list_used_replicas(rates, 0, [100, 0]) == [0]
