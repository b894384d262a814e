"""Ends a leadership under which replicas answer heartbeats, but no majority stores the log."""

from typing import NamedTuple

COMMIT_TIMEOUT_MS = 10_000
# A follower that fetches less than this in one timeout makes no progress.
MIN_FETCHED_BYTES = 256 * 1024
# In timeouts. After so long without an expiry, the timeout returns to `COMMIT_TIMEOUT_MS`.
_BACKOFF_LIFETIME = 30


class _Sample(NamedTuple):
    acknowledged_index: int
    fetched_bytes: int
    time_ms: int


class CommitTimer:
    """Each expiry doubles the timeout, so that a majority of very slow disks still commits."""

    def __init__(self, replica_count: int) -> None:
        self.allowance_ms = 0  # Extends the timeout, for hashing and syncing an entry's blobs.
        self._replica_count = replica_count
        self._timeout_ms = COMMIT_TIMEOUT_MS
        self._expiry_ms = 0
        self._start_ms: int | None = None  # Since when the log has had uncommitted entries.
        self._samples: dict[int, _Sample] = {}  # Each replica's last progress.

    def record_election(self, now_ms: int) -> None:
        self._start_ms, self._samples = now_ms, {}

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

    def check_expiry(self, commit_index: int, last_index: int, now_ms: int) -> bool:
        """Return whether no majority has reached `last_index` or advanced during the timeout."""
        if commit_index == last_index:
            self._start_ms = None
            return False
        if self._start_ms is None:
            self._start_ms = now_ms
        if now_ms - self._expiry_ms > _BACKOFF_LIFETIME * self._timeout_ms:
            self._timeout_ms = COMMIT_TIMEOUT_MS
        oldest_ms = now_ms - self._timeout_ms - self.allowance_ms
        if self._start_ms > oldest_ms:
            return False
        advancing_count = sum(
            sample.acknowledged_index >= last_index or sample.time_ms > oldest_ms
            for sample in self._samples.values()
        )
        if advancing_count > self._replica_count // 2:
            return False
        self._timeout_ms, self._expiry_ms = 2 * self._timeout_ms, now_ms
        return True
