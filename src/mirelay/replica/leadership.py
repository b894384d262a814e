"""Times elections and handoffs, so that reports can tell them from a stall."""

from mirelay.scheduling.clock import LedgerClock

# Longer than an election with a split vote, and than the time in which validators and called
# devices find the new leader.
GRACE_PERIOD_MS = 5000
HANDOFF_GRACE_PERIOD_MS = 2000


class LeadershipMonitor:
    """Only reports use it. Its attributes are as of the last step of the runtime."""

    def __init__(self) -> None:
        self.has_recent_leader = False
        self.has_recent_turn = False
        self.is_new_leader = False
        self.is_clock_stopped = False
        self.start_ms = 0  # The ledger time at which this replica last took over.
        self._clock: LedgerClock | None = None
        self._ledger_time_ms = self._handoff_deadline_ms = 0
        self._leader_deadline_ms = self._takeover_deadline_ms = self._clock_deadline_ms = 0

    def record_state(self, now_ms: int, clock: LedgerClock | None, *, is_following: bool) -> None:
        """`clock` is set while this replica leads, and is a new object in each term."""
        deadline_ms = now_ms + GRACE_PERIOD_MS
        if is_following or clock is not None:
            self._leader_deadline_ms = deadline_ms
        if clock is not None and clock is not self._clock:
            self._clock, self.start_ms = clock, clock.time_ms
            self._takeover_deadline_ms = self._clock_deadline_ms = deadline_ms
        if clock is not None and clock.time_ms != self._ledger_time_ms:
            self._ledger_time_ms, self._clock_deadline_ms = clock.time_ms, deadline_ms
        self.has_recent_leader = now_ms < self._leader_deadline_ms
        self.is_new_leader = clock is not None and now_ms < self._takeover_deadline_ms
        self.is_clock_stopped = clock is not None and now_ms >= self._clock_deadline_ms

    def record_turns(self, now_ms: int, pending_turn_count: int) -> None:
        if pending_turn_count:
            self._handoff_deadline_ms = now_ms + HANDOFF_GRACE_PERIOD_MS
        self.has_recent_turn = now_ms < self._handoff_deadline_ms
