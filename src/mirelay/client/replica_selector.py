"""Chooses the replica for each attempt."""

import asyncio
import math
import random
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence

AVOIDANCE_S = 5.0  # How long reads avoid a replica that failed.
FORWARDING_S = 30.0  # How long writes go through a follower before the leader is tried again.
_LEADER_QUERY_INTERVAL_S = 1.0
NEAR_MARGIN_S = 0.025  # Reads rotate over the replicas whose latency is this close to the lowest.
_RESAMPLING_FACTOR = 6
_MIN_SAMPLE_COUNT = 2  # The first read includes the handshake.


class ReplicaSelector:
    """What all calls of one client know about the leader and about failed replicas."""

    def __init__(self, replica_ids: Sequence[int]) -> None:
        self.replica_ids = replica_ids  # Ascending.
        self.leader_id: int | None = None
        # Each further replica would cost a download a handshake and a TCP slow start.
        self.last_download_id: int | None = None
        self.nearest_id: int | None = None  # It answered the first read of a called device.
        self.failure_event = asyncio.Event()
        self._next_replica_id = random.choice(replica_ids)
        self._avoidance_end_times = defaultdict[int, float](float)
        self._min_latencies_s: dict[int, float] = {}
        self._sample_counts = Counter[int]()
        self._unreachable_id: int | None = None
        self._forwarding_end_time = self._next_check_time = self._next_query_time = 0.0

    @property
    def unreachable_id(self) -> int | None:
        """While this is set, `leader_id` is the follower that forwards to that replica."""
        return self._unreachable_id if time.monotonic() < self._forwarding_end_time else None

    def set_replica_ids(self, replica_ids: Sequence[int]) -> None:
        for replica_id in set(self.replica_ids) - set(replica_ids):
            self._min_latencies_s.pop(replica_id, None)
            if replica_id in (self.leader_id, self._unreachable_id):
                self.leader_id = self._unreachable_id = None
            if replica_id in (self.last_download_id, self.nearest_id):
                self.last_download_id = self.nearest_id = None
        self.replica_ids = replica_ids

    def start_forwarding(self, unreachable_id: int, follower_id: int) -> None:
        self._unreachable_id, self.leader_id = unreachable_id, follower_id
        self._forwarding_end_time = time.monotonic() + FORWARDING_S
        self.record_failure(unreachable_id)

    def replace_route(self, slow_id: int, replica_id: int, leader_id: int) -> None:
        """Send writes to `replica_id`, which reached `leader_id` faster than `slow_id` did."""
        self.record_failure(slow_id)
        if replica_id == leader_id:
            self.restore_route(leader_id)
        else:
            self.start_forwarding(leader_id, replica_id)

    def take_route_check(self) -> int | None:
        """Return the leader that is bypassed, at most once in `FORWARDING_S`."""
        if self.unreachable_id is None or time.monotonic() < self._next_check_time:
            return None
        self._next_check_time = time.monotonic() + FORWARDING_S
        return self.unreachable_id

    def take_leader_query(self) -> bool:
        """Return whether to ask if the bypassed replica still leads."""
        if self.unreachable_id is None or time.monotonic() < self._next_query_time:
            return False
        self._next_query_time = time.monotonic() + _LEADER_QUERY_INTERVAL_S
        return True

    def restore_route(self, leader_id: int) -> None:
        self.stop_forwarding()
        self.leader_id = leader_id

    def stop_forwarding(self) -> None:
        self._unreachable_id = None

    def select_replica(
        self, preferred_id: int | None, busy_ids: Collection[int], miss_counts: Mapping[int, int]
    ) -> int | None:
        """Return `preferred_id`, or else the next unsuspected and near replica in rotation.

        `miss_counts` has the call's refusals that named no leader, by replica. The lowest count
        takes precedence over distance, because all near replicas can be in a minority.
        """
        if preferred_id in self.replica_ids and preferred_id not in busy_ids:
            return preferred_id
        rotation = sorted(self.replica_ids, key=lambda index: index < self._next_replica_id)
        candidates = [replica_id for replica_id in rotation if replica_id not in busy_ids]
        if not candidates:
            return None
        now = time.monotonic()
        selected = min(
            candidates,
            key=lambda index: (
                self._avoidance_end_times[index] > now,
                miss_counts.get(index, 0),
                index == self.unreachable_id,
                self._is_far(index),
            ),
        )
        self._next_replica_id = selected + 1
        return selected

    def record_leader(self, leader_id: int | None) -> None:
        if leader_id in self.replica_ids:
            self.leader_id = leader_id

    def record_success(self, replica_id: int, *, is_read: bool = False) -> None:
        """A short read also passes a link that is too slow for a turn."""
        self._avoidance_end_times[replica_id] = 0.0
        if replica_id == self._unreachable_id and not is_read:
            self.stop_forwarding()

    def record_latency(self, replica_id: int, latency_s: float) -> None:
        previous_s = self._min_latencies_s.get(replica_id, math.inf)
        self._min_latencies_s[replica_id] = min(previous_s, latency_s)
        self._sample_counts[replica_id] += 1

    def record_failure(self, replica_id: int) -> None:
        self._avoidance_end_times[replica_id] = time.monotonic() + AVOIDANCE_S
        self.failure_event.set()
        if replica_id in (self.last_download_id, self.nearest_id):
            self.last_download_id = self.nearest_id = None

    def _is_far(self, replica_id: int) -> bool:
        """A replica may have been only busy, so it is measured again, ever more rarely."""
        sample_count, latencies_s = self._sample_counts[replica_id], self._min_latencies_s
        return (
            sample_count >= _MIN_SAMPLE_COUNT
            and math.log(self._sample_counts.total(), _RESAMPLING_FACTOR) < sample_count
            and latencies_s.get(replica_id, 0)
            > min(latencies_s.values(), default=0) + NEAR_MARGIN_S
        )
