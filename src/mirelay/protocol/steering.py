"""The part of a turn's terms that validators adjust (journal/steering-protocol.md)."""

from typing import Annotated

from msgspec import Meta

from mirelay.protocol.types import MICROS_PER_UNIT, BlobReference, Message, Natural

STEERING_INTERVAL = 8  # In versions.
MAX_RATE_STEP = 2  # The ratio of the rates of two consecutive revisions.
MIN_RATE_FACTOR_MICROS = MICROS_PER_UNIT // 32
MAX_RATE_FACTOR_MICROS = 8 * MICROS_PER_UNIT
MAX_METRIC_BYTES = 256 * 1024 * 1024

_FIRST_STEERED_VERSION = 4

_RateFactor = Annotated[int, Meta(ge=MIN_RATE_FACTOR_MICROS, le=MAX_RATE_FACTOR_MICROS)]


class Steering(Message, frozen=True, kw_only=True):
    """JSON text keeps floating-point values out of the hash chain."""

    version: Natural = 0  # At which it was measured.
    rate_factor_micros: _RateFactor = MICROS_PER_UNIT  # Multiplies the recipe's learning rate.
    metric: BlobReference | None = None
    limits_json: str | None = None  # The gate's public limits.

    @property
    def rate_factor(self) -> float:
        return self.rate_factor_micros / MICROS_PER_UNIT

    @property
    def next_version(self) -> int:
        """The first version at which the next report is due."""
        if self.version < _FIRST_STEERED_VERSION:
            return _FIRST_STEERED_VERSION
        return (self.version // STEERING_INTERVAL + 1) * STEERING_INTERVAL

    def clip_rate_factor(self, rate_factor_micros: int) -> int:
        """Return the nearest value that the ledger accepts in the next report."""
        minimum = max(-(-self.rate_factor_micros // MAX_RATE_STEP), MIN_RATE_FACTOR_MICROS)
        maximum = min(self.rate_factor_micros * MAX_RATE_STEP, MAX_RATE_FACTOR_MICROS)
        return min(max(rate_factor_micros, minimum), maximum)
