"""What an audit measures, and what the recent audits imply for the next turn (docs/pay.md)."""

import math
from typing import NamedTuple

from mirelay.protocol.types import MICROS_PER_UNIT, Message

MIN_LEVEL, MAX_LEVEL = -6, 100
LEVEL_MICROS = MICROS_PER_UNIT // MAX_LEVEL

_LEVELS_PER_STANDARD_ERROR = 2
_MAX_LINEAR_Z_SCORE = 4  # Higher values vary more with the parent than with the turn's examples.


class Grade(NamedTuple):
    """The measurements of one turn. The last two are its evidence of new, real examples."""

    level: int
    size_percent: int = 100
    agreement_percent: int = 100
    density_percent: int = 100


class Cohort(Message, frozen=True):
    """The paid turns since the last `rotate-secret`. Newer ones have more weight."""

    turn_count: int = 0
    mean_level_micros: int = 0


class PayOutlook(Message, frozen=True):
    """Present while the secret examples cannot tell one ordinary turn's gain from noise."""

    is_suspended: bool  # Nor that of the cohort, so no turn is assigned.
    example_count: int  # Of the latest score.
    required_example_count: int  # 0 while the cohort's gain supports the full reward.
    price: int = 0  # The reward for full evidence and no measured gain.


def convert_to_level(z_score: float) -> int:
    """Round to a level, which bounds what a score reveals of the secret examples."""
    if z_score > _MAX_LINEAR_Z_SCORE:
        z_score = math.sqrt(_MAX_LINEAR_Z_SCORE * z_score)
    level = 0 if math.isnan(z_score) else _LEVELS_PER_STANDARD_ERROR * z_score
    return round(min(max(level, MIN_LEVEL), MAX_LEVEL))


def describe_pay_outlook(outlook: PayOutlook | None) -> str:
    if outlook is None:
        return "A turn is paid by its measured gain."
    if outlook.is_suspended:
        return (
            "The validators can no longer measure a gain from recent turns, so no turn starts "
            "until the operator adds secret examples. A ticket keeps its position."
        )
    return (
        "One turn's gain is now too small to measure reliably. New, real examples earn about "
        f"{outlook.price:,} credits without a measured gain, more with one, and less with a loss."
    )
