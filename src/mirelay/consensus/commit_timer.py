"""Ends a leadership under which replicas answer heartbeats, but store the log late or never."""

from collections import deque
from typing import NamedTuple

COMMIT_TIMEOUT_MS = 10_000
# A follower that fetches less than this in one timeout makes no progress.
MIN_FETCHED_BYTES = 256 * 1024
# In timeouts. After so long without an expiry or a delay, the timeout is reset.
_BACKOFF_LIFETIME = 30
_DELAYS_PER_TIMEOUT = 5  # An entry is delayed if its delivery takes this fraction of the timeout.
_DELAY_MS = COMMIT_TIMEOUT_MS // _DELAYS_PER_TIMEOUT
# An append, two handshakes and the request for a blob take four, and TCP's slow start the rest.
_ROUND_TRIPS_PER_DELIVERY = 8
# In timeouts. An entry may wait longer only for blobs that are fetched at the following rate.
_SLOW_FETCH_TIMEOUT_FACTOR = 12
_MIN_SUSTAINED_BYTES_PER_MS = 125


class _Sample(NamedTuple):
    acknowledged_index: int
    fetched_bytes: int
    time_ms: int


class _Append(NamedTuple):
    last_index: int
    time_ms: int
    fetched_bytes: int  # The sum over all followers, at `time_ms`.


class CommitTimer:
    """Each expiry doubles the timeout, so that a majority of very slow disks still commits."""

    def __init__(self, replica_count: int) -> None:
        self.allowance_ms = 0  # Extends the timeout, for hashing and syncing an entry's blobs.
        self._replica_count = replica_count
        self._min_round_trip_ms: int | None = None  # To a quorum, in this term.
        self._timeout_ms = COMMIT_TIMEOUT_MS
        self._expiry_ms = 0
        self._start_ms: int | None = None  # Since when the log has had uncommitted entries.
        self._samples: dict[int, _Sample] = {}  # Each replica's last progress.
        self._appends: deque[_Append] = deque()  # Those that no majority has received.
        self._delay_start_ms: int | None = None  # Of the newest series of delayed entries.
        self._delay_end_ms = 0
        self._fetched_bytes = 0
        self._fetch_ms = 0  # When the last sample with fetched bytes was recorded.

    def record_election(self, now_ms: int) -> None:
        self._start_ms, self._samples = now_ms, {}
        self._appends.clear()
        self._delay_start_ms = self._min_round_trip_ms = None

    def set_replica_count(self, replica_count: int) -> None:
        """Call it with the number of voters after each change of them."""
        self._replica_count, self._samples = replica_count, {}

    def record_round_trip(self, round_trip_ms: int) -> None:
        """Only the term's minimum counts, because it excludes the queue of a narrow uplink."""
        if self._min_round_trip_ms is None or round_trip_ms < self._min_round_trip_ms:
            self._min_round_trip_ms = round_trip_ms

    @property
    def _latency_allowance_ms(self) -> int:
        """The time beyond `_DELAY_MS` that the round trips of one delivery may take."""
        return max(_ROUND_TRIPS_PER_DELIVERY * (self._min_round_trip_ms or 0) - _DELAY_MS, 0)

    @property
    def _total_allowance_ms(self) -> int:
        return self.allowance_ms + self._latency_allowance_ms

    def record_progress(
        self, replica_id: int, acknowledged_index: int, fetched_bytes: int, now_ms: int
    ) -> None:
        sample = self._samples.get(replica_id)
        if (
            sample is None
            or acknowledged_index != sample.acknowledged_index
            or not 0 <= fetched_bytes - sample.fetched_bytes < MIN_FETCHED_BYTES
        ):
            self._samples[replica_id] = _Sample(acknowledged_index, fetched_bytes, now_ms)
            if sample is not None and fetched_bytes > sample.fetched_bytes:
                self._fetched_bytes += fetched_bytes - sample.fetched_bytes
                self._fetch_ms = now_ms

    def record_delivery(self, received_index: int, last_index: int, now_ms: int) -> None:
        """Record that a majority has received the entries through `received_index`."""
        appends = self._appends
        if not appends or appends[-1].last_index < last_index:
            appends.append(_Append(last_index, now_ms, self._fetched_bytes))
        while appends and appends[0].last_index <= received_index:
            appends.popleft()
        if appends and now_ms - appends[0].time_ms > _DELAY_MS + self._latency_allowance_ms:
            self._expiry_ms = now_ms  # The backoff is still needed.

    def check_expiry(self, commit_index: int, last_index: int, now_ms: int) -> bool:
        """Return whether no majority has advanced during the timeout, or has done so too slowly."""
        if commit_index == last_index:
            self._start_ms = None
            return False
        if self._start_ms is None:
            self._start_ms = now_ms
        if now_ms - self._expiry_ms > _BACKOFF_LIFETIME * self._timeout_ms:
            self._timeout_ms = COMMIT_TIMEOUT_MS
        if not self._check_delays(commit_index, now_ms) and not self._is_stalled(
            last_index, now_ms
        ):
            return False
        self._timeout_ms, self._expiry_ms = 2 * self._timeout_ms, now_ms
        return True

    def _is_stalled(self, last_index: int, now_ms: int) -> bool:
        oldest_ms = now_ms - self._timeout_ms - self._total_allowance_ms
        if self._start_ms is None or self._start_ms > oldest_ms:
            return False
        advancing_count = sum(
            sample.acknowledged_index >= last_index or sample.time_ms > oldest_ms
            for sample in self._samples.values()
        )
        return advancing_count <= self._replica_count // 2

    def _check_delays(self, commit_index: int, now_ms: int) -> bool:
        """Return whether entries reach the followers as late as behind a narrow uplink."""
        # Another leader could not spare a follower the committed entries that it lacks.
        current_count = sum(
            sample.acknowledged_index >= commit_index
            and now_ms - sample.time_ms < self._timeout_ms + self._total_allowance_ms
            for sample in self._samples.values()
        )
        if not self._appends or current_count <= self._replica_count // 2:
            return False
        append = self._appends[0]
        wait_ms = now_ms - append.time_ms - self._total_allowance_ms
        if self._fetch_ms >= append.time_ms:
            fetched_bytes = self._fetched_bytes - append.fetched_bytes
            is_slow = fetched_bytes < wait_ms * _MIN_SUSTAINED_BYTES_PER_MS
            return is_slow and wait_ms > _SLOW_FETCH_TIMEOUT_FACTOR * self._timeout_ms
        if wait_ms <= self._timeout_ms // _DELAYS_PER_TIMEOUT:
            return False
        if self._delay_start_ms is None or append.time_ms - self._delay_end_ms > self._timeout_ms:
            self._delay_start_ms = append.time_ms
        self._delay_end_ms = now_ms
        return now_ms - self._delay_start_ms > self._timeout_ms + self._total_allowance_ms
