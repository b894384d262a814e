"""Decides when a turn runs its steps, and how many bytes it sends (journal/upload-timing.md)."""

import math
from dataclasses import dataclass

MIN_STEP_COUNT = 8  # A holder passes her due time to reach it.
MIN_BYTE_SHARE = 0.12  # Of the network's bits per parameter.
# Of the time from the due time to the deadline. The rest is reserved for encoding and uploading.
LATE_TRAINING_SHARE = 1 / 2

_STEP_SMOOTHING = 0.25
_DELIVERY_MARGIN = 1.5  # A factor on the estimated time of the encoding and the smallest upload.
_SMALL_TURN_UPLOAD_SHARE = 1 / 16  # Of the turn duration. A home link sends half of the bytes.
# Shares of the interval.
_MIN_GAP_SHARE = 0.6  # Between two versions, if their authors finish before they are due.
_ASSUMED_UPLOAD_SHARE = 1 / 2  # All bytes on an unmeasured uplink, as on the target home link.
_SHORT_UPLOAD_SHARE = 1 / 8  # All that a holder gets after failed turns.
_MIN_UPLOAD_SHARE = 1 / 4  # Up to here, more bytes gain more than the chain loses by waiting.


@dataclass(frozen=True, kw_only=True)
class TurnBudget:
    """The limits of one turn, with the machine's estimates."""

    interval_ms: int = 1
    pipeline_depth: int = 1
    max_step_count: int = 1
    has_few_examples: bool = False  # They allow under half of the steps of a typical turn.
    byte_count: int = 1
    step_ms: float = 0
    encode_ms: float = 0
    downlink_bytes_per_s: float | None = None  # None if it is not measured.
    uplink_bytes_per_s: float | None = None

    @property
    def upload_ms(self) -> float:
        if self.uplink_bytes_per_s is None:
            return _ASSUMED_UPLOAD_SHARE * self.interval_ms
        return 1000 * self.byte_count / self.uplink_bytes_per_s


def estimate_latency_ms(budget: TurnBudget) -> int:
    """Return the time from promotion to submission: a download, a step and a short upload."""
    download_ms = 1000 * budget.byte_count / (budget.downlink_bytes_per_s or math.inf)
    # A successor whose downloads are slower than the versions accumulates a backlog.
    lag_ms = max(download_ms - _MIN_GAP_SHARE * budget.interval_ms, 0)
    download_ms += (budget.pipeline_depth - 1) * lag_ms
    upload_ms = min(budget.upload_ms, _SHORT_UPLOAD_SHARE * budget.interval_ms)
    upload_ms = max(upload_ms, MIN_BYTE_SHARE * budget.upload_ms)
    return math.ceil(download_ms + budget.step_ms + budget.encode_ms + upload_ms)


class Pacer:
    def __init__(self, budget: TurnBudget) -> None:
        self.budget = budget
        self.step_count = 0
        self.step_ms = budget.step_ms

    @property
    def remaining_step_count(self) -> int:
        return self.budget.max_step_count - self.step_count

    @property
    def has_enough_steps(self) -> bool:
        return self.step_count >= min(MIN_STEP_COUNT, self.budget.max_step_count)

    @property
    def _max_byte_share(self) -> float:
        """A small collection's delta is worth less than the time that all bytes would take."""
        budget = self.budget
        if not budget.has_few_examples:
            return 1.0
        upload_ms = _SMALL_TURN_UPLOAD_SHARE * budget.pipeline_depth * budget.interval_ms
        return min(max(upload_ms / budget.upload_ms, MIN_BYTE_SHARE), 1.0)

    def record_step(self, duration_ms: float) -> None:
        self.step_count += 1
        self.step_ms += _STEP_SMOOTHING * (duration_ms - self.step_ms)

    def should_successor_train(self, position: int) -> bool:
        """Each rebase shrinks earlier steps, so run only those that later intervals cannot hold."""
        gap_ms = _MIN_GAP_SHARE * self.budget.interval_ms
        if position == 1 and self.step_ms > gap_ms:  # It would delay the step on the head.
            return False
        return (self.remaining_step_count - 1) * self.step_ms > (position - 1) * gap_ms

    def should_holder_train(self, due_in_ms: float, slack_ms: float) -> bool:
        """Call it after the first step on the head."""
        if not self.has_enough_steps:
            max_upload_ms = self.budget.interval_ms / 2  # The slowest supported link.
            upload_ms = min(MIN_BYTE_SHARE * self.budget.upload_ms, max_upload_ms)
            delivery_ms = self.budget.encode_ms + upload_ms
            late_ms = min(LATE_TRAINING_SHARE * slack_ms, slack_ms - _DELIVERY_MARGIN * delivery_ms)
            return due_in_ms + late_ms >= self.step_ms
        required_ms = (
            self.step_ms + self.budget.encode_ms + self._max_byte_share * self.budget.upload_ms
        )
        return self.remaining_step_count > 0 and due_in_ms >= required_ms

    def compute_byte_share(self, due_in_ms: float, slack_ms: float) -> float:
        min_upload_ms = _MIN_UPLOAD_SHARE * min(self.budget.interval_ms, slack_ms)
        available_ms = max(due_in_ms - self.budget.encode_ms, min_upload_ms)
        return min(max(available_ms / self.budget.upload_ms, MIN_BYTE_SHARE), self._max_byte_share)
