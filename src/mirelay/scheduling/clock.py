"""Ledger time. No wall clock decides anything."""

# Longer than the interval between two quorum contacts, and far shorter than any window.
MAX_STEP_MS = 250
# A longer gap between quorum contacts is an outage, and none of it counts.
DISRUPTION_MS = 600


class LedgerClock:
    """Advances with the leader's monotonic clock, only while a quorum answers and commits.

    A new leader resumes from the last entry, so an election never counts toward a deadline.
    """

    def __init__(self, time_ms: int, quorum_contact_ms: int) -> None:
        self.time_ms = time_ms
        self._contact_ms = quorum_contact_ms
        self._skipped_until_ms = quorum_contact_ms

    def skip_until(self, now_ms: int) -> None:
        """Count no further time before `now_ms`, to which the quorum contacts have yet to advance.

        From then on, ledger time cannot advance by more than the real time since `now_ms`.
        """
        self._skipped_until_ms = now_ms

    def advance_time(
        self, quorum_contact_ms: int, *, can_commit: bool, max_time_ms: int | None = None
    ) -> None:
        elapsed_ms = quorum_contact_ms - self._contact_ms
        if elapsed_ms <= 0:
            return
        self._contact_ms = quorum_contact_ms
        if can_commit and elapsed_ms <= DISRUPTION_MS:
            unskipped_ms = max(quorum_contact_ms - self._skipped_until_ms, 0)
            allowed_ms = MAX_STEP_MS if max_time_ms is None else max(max_time_ms - self.time_ms, 0)
            self.time_ms += min(elapsed_ms, unskipped_ms, allowed_ms, MAX_STEP_MS)
