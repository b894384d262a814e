"""The part of a turn's terms that validators refresh (journal/steering-protocol.md)."""

from typing import Annotated

from msgspec import Meta

from mirelay.protocol.types import MICROS_PER_UNIT, BlobReference, Message, Natural

STEERING_INTERVAL = 8  # The minimum, in versions.
MIN_RATE_FACTOR_MICROS = MICROS_PER_UNIT // 32
MAX_RATE_FACTOR_MICROS = 8 * MICROS_PER_UNIT  # Only retired rules could raise the factor.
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
        """The first version at which the next report is due. The interval grows with the chain."""
        if self.version < _FIRST_STEERED_VERSION:
            return _FIRST_STEERED_VERSION
        version = self.version + max(STEERING_INTERVAL, self.version // 8)
        return version - version % STEERING_INTERVAL

    @property
    def halved_rate_factor_micros(self) -> int:
        """The next report has either this factor or the current one."""
        return max(-(-self.rate_factor_micros // 2), MIN_RATE_FACTOR_MICROS)
