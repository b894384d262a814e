"""Decides when a turn runs its steps, and how many bytes it sends (journal/upload-timing.md)."""

import math
from dataclasses import dataclass, replace

MIN_STEP_COUNT = 8  # A holder exceeds `due_ms` to reach it.
MIN_BYTE_SHARE = 0.12  # Of the network's bits per parameter.
# Of the time from the due time to the deadline. The rest is reserved for encoding and uploading.
LATE_TRAINING_SHARE = 1 / 2

_STEP_SMOOTHING = 0.25
_DELIVERY_MARGIN = 1.5  # A factor on the estimated time of the encoding and the smallest upload.
# Shares of the interval.
_MIN_HOLD_SHARE = 1 / 2  # The ledger normally leaves this much from a promotion to the due time.
_ASSUMED_UPLOAD_SHARE = 1 / 2  # All bytes on an unmeasured uplink, as on the target home link.
_SHORT_UPLOAD_SHARE = 1 / 8  # All that a holder gets after failed turns.
_MIN_UPLOAD_SHARE = 1 / 4  # Up to here, more bytes gain more than the chain loses by waiting.


def count_min_turn_bytes(byte_count: int, fixed_byte_count: int) -> float:
    """Return the size of the smallest segment. A delta is not shrunk for a negligible saving."""
    return min(fixed_byte_count + MIN_BYTE_SHARE * byte_count, byte_count)


@dataclass(frozen=True, kw_only=True)
class TurnBudget:
    """The limits of one turn, with the machine's estimates."""

    interval_ms: int = 1
    pipeline_depth: int = 1
    min_slack_ms: int = 0  # To which the ledger can shorten the slack after failed turns.
    max_step_count: int = 1
    required_step_count: int = 1  # Fewer would publish a delta of too few private examples.
    byte_count: int = 1
    fixed_byte_count: int = 0  # Of `byte_count`: the header, the buffers and the dense chunks.
    startup_ms: float = 0  # The scan of the data, the start of the session and the required steps.
    step_ms: float = 0
    encode_ms: float = 0
    downlink_bytes_per_s: float | None = None  # None if it is not measured.
    uplink_bytes_per_s: float | None = None

    @property
    def upload_ms(self) -> float:
        if self.uplink_bytes_per_s is None:
            return _ASSUMED_UPLOAD_SHARE * self.interval_ms
        return 1000 * self.byte_count / self.uplink_bytes_per_s

    @property
    def min_byte_count(self) -> float:
        return count_min_turn_bytes(self.byte_count, self.fixed_byte_count)

    @property
    def min_upload_ms(self) -> float:
        return self.min_byte_count / self.byte_count * self.upload_ms


def estimate_latency_ms(budget: TurnBudget) -> int:
    """Return the time from promotion to submission: a download, a step and a short upload."""
    download_ms = 1000 * budget.byte_count / (budget.downlink_bytes_per_s or math.inf)
    # A successor whose downloads are slower than the versions accumulates a backlog.
    lag_ms = max(download_ms - _MIN_HOLD_SHARE * budget.interval_ms, 0)
    download_ms += (budget.pipeline_depth - 1) * lag_ms
    upload_ms = min(budget.upload_ms, _SHORT_UPLOAD_SHARE * budget.interval_ms)
    upload_ms = max(upload_ms, budget.min_upload_ms)
    startup_ms = max(budget.startup_ms - budget.interval_ms, 0)  # The rest precedes the promotion.
    return math.ceil(startup_ms + download_ms + budget.step_ms + budget.encode_ms + upload_ms)


def bound_unmeasured_uplink(budget: TurnBudget) -> TurnBudget:
    """Without a measurement, a turn must assume the slowest supported uplink."""
    if budget.uplink_bytes_per_s is not None:
        return budget
    upload_s = _MIN_HOLD_SHARE * budget.interval_ms / 1000
    return replace(budget, uplink_bytes_per_s=budget.min_byte_count / upload_s)


def can_meet_deadline(budget: TurnBudget, slack_ms: int) -> bool:
    """Return whether the shortest turn fits an empty pipeline, which admits any latency."""
    required_ms = budget.startup_ms + budget.encode_ms + _DELIVERY_MARGIN * budget.min_upload_ms
    return required_ms <= budget.interval_ms + slack_ms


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
        min_count = min(MIN_STEP_COUNT, self.budget.max_step_count)
        return self.step_count >= max(min_count, self.budget.required_step_count)

    @property
    def missing_step_count(self) -> int:
        """The steps without which the result must not be submitted."""
        return max(self.budget.required_step_count - self.step_count, 0)

    def record_step(self, duration_ms: float) -> None:
        self.step_count += 1
        self.step_ms += _STEP_SMOOTHING * (duration_ms - self.step_ms)

    def should_successor_train(self, position: int) -> bool:
        """Each rebase shrinks earlier steps, so run only those that later intervals cannot hold."""
        budget = self.budget
        # Predecessors can leave at any time, and the latency promises only one further step.
        if (self.missing_step_count - 1) * self.step_ms > LATE_TRAINING_SHARE * budget.min_slack_ms:
            return True
        hold_ms = _MIN_HOLD_SHARE * budget.interval_ms
        if position == 1 and self.step_ms > hold_ms:  # It would delay the step on the head.
            return False
        head_ms = max(hold_ms - budget.encode_ms - budget.upload_ms, self.step_ms)
        later_ms = head_ms + (position - 1) * budget.interval_ms
        return self.remaining_step_count * self.step_ms > later_ms

    def should_holder_train(self, due_in_ms: float, slack_ms: float) -> bool:
        """Call it after the first step on the head."""
        if self.missing_step_count:
            return True
        if not self.has_enough_steps:
            budget = self.budget
            max_upload_ms = _MIN_HOLD_SHARE * budget.interval_ms  # The slowest supported link.
            max_upload_ms += budget.fixed_byte_count / budget.byte_count * budget.upload_ms
            delivery_ms = budget.encode_ms + min(budget.min_upload_ms, max_upload_ms)
            late_ms = min(LATE_TRAINING_SHARE * slack_ms, slack_ms - _DELIVERY_MARGIN * delivery_ms)
            return due_in_ms + late_ms >= self.step_ms
        required_ms = self.step_ms + self.budget.encode_ms + self.budget.upload_ms
        return self.remaining_step_count > 0 and due_in_ms >= required_ms

    def compute_byte_share(self, due_in_ms: float, slack_ms: float) -> float:
        min_upload_ms = _MIN_UPLOAD_SHARE * min(self.budget.interval_ms, slack_ms)
        available_ms = due_in_ms - self.budget.encode_ms
        max_upload_ms = (available_ms + slack_ms) / _DELIVERY_MARGIN  # It meets the deadline.
        available_ms = max(available_ms, min(min_upload_ms, max_upload_ms))
        budget = self.budget
        byte_count = max(available_ms / budget.upload_ms * budget.byte_count, budget.min_byte_count)
        if byte_count >= budget.byte_count:
            return 1.0
        return (byte_count - budget.fixed_byte_count) / (
            budget.byte_count - budget.fixed_byte_count
        )
