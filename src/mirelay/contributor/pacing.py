"""Decides when a turn runs its steps, and how many bytes it sends (journal/upload-timing.md)."""

from dataclasses import dataclass

MIN_STEP_COUNT = 8  # A holder passes her due time to reach it.
MIN_BYTE_SHARE = 0.12  # Of the network's bits per parameter.
# Of the time from the due time to the deadline. The rest is reserved for encoding and uploading.
LATE_TRAINING_SHARE = 1 / 2

_STEP_SMOOTHING = 0.25
_DELIVERY_MARGIN = 1.5  # A factor on the estimated time of the encoding and the smallest upload.
# Shares of the interval.
_MIN_HOLD_SHARE = 1 / 2  # The ledger leaves this much between a promotion and the due time.
_ASSUMED_UPLOAD_SHARE = 1 / 2  # All bytes on an unmeasured uplink, as on the target home link.
_MIN_UPLOAD_SHARE = 1 / 4  # Up to here, more bytes gain more than the chain loses by waiting.


@dataclass(frozen=True, kw_only=True)
class TurnBudget:
    """The limits of one turn, with the machine's estimates."""

    interval_ms: int
    max_step_count: int
    byte_count: int
    step_ms: float
    encode_ms: float


class Pacer:
    def __init__(self, budget: TurnBudget) -> None:
        self.budget = budget
        self.step_count = 0
        self.step_ms = budget.step_ms
        self._upload_ms = _ASSUMED_UPLOAD_SHARE * budget.interval_ms

    @property
    def remaining_step_count(self) -> int:
        return self.budget.max_step_count - self.step_count

    @property
    def has_enough_steps(self) -> bool:
        return self.step_count >= min(MIN_STEP_COUNT, self.budget.max_step_count)

    def record_step(self, duration_ms: float) -> None:
        self.step_count += 1
        self.step_ms += _STEP_SMOOTHING * (duration_ms - self.step_ms)

    def record_uplink_rate(self, bytes_per_s: float) -> None:
        self._upload_ms = 1000 * self.budget.byte_count / bytes_per_s

    def should_successor_train(self, position: int) -> bool:
        """Each rebase shrinks earlier steps, so run only those that later intervals cannot hold."""
        interval_ms = self.budget.interval_ms
        head_ms = _MIN_HOLD_SHARE * interval_ms - self.budget.encode_ms - self._upload_ms
        head_ms = max(head_ms, self.step_ms)
        return self.remaining_step_count * self.step_ms > head_ms + (position - 1) * interval_ms

    def should_holder_train(self, due_in_ms: float, slack_ms: float) -> bool:
        """Call it after the first step on the head."""
        if not self.has_enough_steps:
            max_upload_ms = _MIN_HOLD_SHARE * self.budget.interval_ms  # The slowest supported link.
            upload_ms = min(MIN_BYTE_SHARE * self._upload_ms, max_upload_ms)
            delivery_ms = self.budget.encode_ms + upload_ms
            late_ms = min(LATE_TRAINING_SHARE * slack_ms, slack_ms - _DELIVERY_MARGIN * delivery_ms)
            return due_in_ms + late_ms >= self.step_ms
        required_ms = self.step_ms + self.budget.encode_ms + self._upload_ms
        return self.remaining_step_count > 0 and due_in_ms >= required_ms

    def compute_byte_share(self, due_in_ms: float, slack_ms: float) -> float:
        min_upload_ms = _MIN_UPLOAD_SHARE * min(self.budget.interval_ms, slack_ms)
        available_ms = max(due_in_ms - self.budget.encode_ms, min_upload_ms)
        return min(max(available_ms / self._upload_ms, MIN_BYTE_SHARE), 1.0)
