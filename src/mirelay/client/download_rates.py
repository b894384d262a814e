"""Moves downloads away from a slow replica.

A slow replica and a slow downlink look alike, so only a comparison of replicas tells them apart.
"""

import math
from collections.abc import Iterable

_MIN_SAMPLE_S = 0.5  # A body that arrives within this time is never interrupted.
_SLOWDOWN_FACTOR = 2  # A smaller gain does not justify a handshake and a TCP slow start.


class DownloadRates:
    """A replica without a sample counts as infinitely fast, so each is tried once."""

    def __init__(self, replica_ids: Iterable[int]) -> None:
        self._bytes_per_s = dict.fromkeys(replica_ids, math.inf)

    def should_switch_replica(self, replica_id: int, byte_count: int, duration_s: float) -> bool:
        """Return whether another replica may be faster than this unfinished response."""
        if duration_s < _MIN_SAMPLE_S or len(self._bytes_per_s) == 1:
            return False
        rate, other_rates = byte_count / duration_s, self._bytes_per_s.copy()
        if other_rates.pop(replica_id, math.inf) == math.inf:
            return max(other_rates.values()) > rate
        return max(self._bytes_per_s.values()) > _SLOWDOWN_FACTOR * rate

    def record_complete_range(self, replica_id: int, bytes_per_s: float) -> None:
        """A round trip dominates the time of a short range, so it never lowers the rate."""
        if not bytes_per_s < self._bytes_per_s.get(replica_id, math.inf) < math.inf:
            self._bytes_per_s[replica_id] = bytes_per_s

    def record_partial_range(self, replica_id: int, bytes_per_s: float) -> None:
        """After a slowdown, the samples of the other replicas are outdated too."""
        if _SLOWDOWN_FACTOR * bytes_per_s < self._bytes_per_s.get(replica_id, math.inf) < math.inf:
            self._bytes_per_s = dict.fromkeys(self._bytes_per_s, math.inf)
        self._bytes_per_s[replica_id] = bytes_per_s

    def record_failure(self, replica_id: int) -> None:
        self._bytes_per_s[replica_id] = 0

    def find_fastest_replica(self) -> int:
        return max(self._bytes_per_s, key=self._bytes_per_s.__getitem__)
