"""How long a slot lasts (journal/measured-pace.md).

A slot has a head start, which follows the recent accepted turns, and an extension from a budget.
The budget grows with time, and only failed slots spend it. So slow members get long slots, and
stallers, which look the same until they fail, gain only a fixed share of the chain's time.
"""

import statistics
from collections import deque

_SAMPLE_COUNT = 16
_MAX_HANDOFF_SHARE = 2  # Of `slot_ms`. Accepted turns can be late on purpose.
_MAX_BUDGET_SHARE = 3  # Of `slot_ms`
_SLOT_BUDGET_SHARE = 1 / 2  # One staller leaves half of the budget for the next slow member.
# The budget's shares of the time. Waiting costs less while no other member is ready.
_BUSY_CREDIT_SHARE, _IDLE_CREDIT_SHARE = 1 / 16, 1 / 4


class SlotDurations:
    def __init__(self) -> None:
        self._handoffs_ms: deque[int] = deque(maxlen=_SAMPLE_COUNT)
        self._median_ms: float | None = None
        self._spent_ms = 0.0  # What the budget lacks of its maximum.

    def record_handoff(self, duration_ms: int) -> None:
        """`duration_ms` is from the start of a slot to its accepted submission."""
        self._handoffs_ms.append(duration_ms)
        self._median_ms = statistics.median(self._handoffs_ms)

    def estimate_handoff_ms(self, slot_ms: int) -> float:
        if self._median_ms is None:
            return slot_ms
        return min(self._median_ms, _MAX_HANDOFF_SHARE * slot_ms)

    def compute_extension_ms(self, slot_ms: int) -> float:
        return _SLOT_BUDGET_SHARE * max(_MAX_BUDGET_SHARE * slot_ms - self._spent_ms, 0)

    def credit_time(self, elapsed_ms: float, *, is_idle: bool) -> None:
        self.charge_budget(-elapsed_ms * (_IDLE_CREDIT_SHARE if is_idle else _BUSY_CREDIT_SHARE))

    def charge_budget(self, duration_ms: float) -> None:
        self._spent_ms = max(self._spent_ms + duration_ms, 0)
