"""Decides when a turn has trained enough, and how many bytes it sends (journal/slots.md)."""

from dataclasses import dataclass

MIN_STEP_COUNT = 8  # A turn exceeds its duration to reach it.
MIN_BYTE_SHARE = 0.12  # Of the network's bits per parameter.

_STEP_SMOOTHING = 0.25
# Shares of the slot.
MAX_UPLOAD_SHARE = 1 / 2  # For the smallest segment, on the slowest supported uplink.
_UPLOAD_END_SHARE = 0.85  # The rest is for the submission, and for errors of the estimates.
_MIN_UPLOAD_SHARE = 1 / 4  # Up to here, more bytes gain more than the chain loses by waiting.
_MAX_OPTIONAL_STEP_SHARE = 1 / 4


def count_min_turn_bytes(byte_count: int, fixed_byte_count: int) -> float:
    """Return the size of the smallest segment. A delta is not shrunk for a negligible saving."""
    return min(fixed_byte_count + MIN_BYTE_SHARE * byte_count, byte_count)


@dataclass(frozen=True, kw_only=True)
class TurnBudget:
    """The limits of one turn, with the machine's estimates."""

    duration_ms: int = 1
    timeout_ms: int = 2
    slot_ms: int = 1
    max_step_count: int = 1
    required_step_count: int = 1  # Fewer would publish a delta of too few private examples.
    can_split_step: bool = False  # Whether the optimizer accumulates gradients.
    byte_count: int = 1
    fixed_byte_count: int = 0  # Of `byte_count`: the header, the buffers and the dense chunks.
    startup_ms: float = 0  # The scan of the data, the start of the session and the required steps.
    step_ms: float = 0
    encode_ms: float = 0
    uplink_bytes_per_s: float | None = None  # None if it is not measured.

    @property
    def min_byte_count(self) -> float:
        return count_min_turn_bytes(self.byte_count, self.fixed_byte_count)


class Pacer:
    def __init__(self, budget: TurnBudget) -> None:
        self.budget = budget
        self.step_count = 0
        self.step_ms = budget.step_ms

    @property
    def remaining_step_count(self) -> int:
        return self.budget.max_step_count - self.step_count

    @property
    def min_step_count(self) -> int:
        return max(min(MIN_STEP_COUNT, self.budget.max_step_count), self.budget.required_step_count)

    @property
    def has_enough_steps(self) -> bool:
        return self.step_count >= self.min_step_count

    @property
    def should_train_while_ready(self) -> bool:
        """One batch is left for the true parent, and a step in flight must not use up the slot."""
        is_short = self.step_ms <= _MAX_OPTIONAL_STEP_SHARE * self.budget.slot_ms
        return self.remaining_step_count > 1 and is_short

    def record_step(self, duration_ms: float) -> None:
        self.step_count += 1
        self.step_ms += _STEP_SMOOTHING * (duration_ms - self.step_ms)

    def is_trained(self, elapsed_ms: float) -> bool:
        """Return whether one further step completes the turn, `elapsed_ms` after its assignment."""
        budget, target_count = self.budget, self.budget.max_step_count
        if elapsed_ms + self.step_ms >= (budget.duration_ms + budget.timeout_ms) / 2:
            target_count = budget.required_step_count
        elif elapsed_ms + self.step_ms >= budget.duration_ms:
            target_count = self.min_step_count
        return self.step_count + 1 >= target_count

    def compute_byte_share(self, slot_elapsed_ms: float) -> float:
        """Return the share of the network's bits per parameter that fits the rest of the slot."""
        budget = self.budget
        upload_ms = max(
            _UPLOAD_END_SHARE * budget.slot_ms - slot_elapsed_ms - budget.encode_ms,
            _MIN_UPLOAD_SHARE * budget.slot_ms,
        )
        if budget.uplink_bytes_per_s is None:
            return 1.0
        byte_count = max(budget.uplink_bytes_per_s * upload_ms / 1000, budget.min_byte_count)
        if byte_count >= budget.byte_count:
            return 1.0
        fixed_count = budget.fixed_byte_count
        return (byte_count - fixed_count) / (budget.byte_count - fixed_count)
