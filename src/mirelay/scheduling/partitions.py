"""When the leader lost each follower: its only evidence of a partition that leaves it a quorum."""


class FollowerContacts:
    """Times are ledger time. A follower that never answered this leader has no outage."""

    def __init__(self) -> None:
        self._reply_times_ms: dict[int, int] = {}
        self._outage_starts_ms: dict[int, int] = {}  # The newest one, also after it has ended.

    def record_reply(self, replica_id: int, time_ms: int) -> None:
        self._reply_times_ms[replica_id] = time_ms

    def detect_outages(self, time_ms: int, max_silence_ms: int) -> None:
        for replica_id, reply_ms in self._reply_times_ms.items():
            if time_ms - reply_ms > max_silence_ms:
                self._outage_starts_ms[replica_id] = reply_ms

    def has_outage_start(self, time_ms: int, tolerance_ms: int) -> bool:
        """Return whether an outage started within `tolerance_ms` of `time_ms`."""
        return any(abs(item - time_ms) <= tolerance_ms for item in self._outage_starts_ms.values())
