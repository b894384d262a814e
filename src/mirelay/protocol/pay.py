"""The scale of scores, and what the recent ones imply for the next turn (docs/pay.md)."""

import math

from mirelay.protocol.types import MICROS_PER_UNIT, Message

MAX_LEVEL = 100
LEVEL_MICROS = MICROS_PER_UNIT // MAX_LEVEL

_LEVELS_PER_STANDARD_ERROR = 2
_MIN_Z_SCORE = 0.1  # A delta that hardly changes the outputs stays below it.
_MAX_LINEAR_Z_SCORE = 4  # Higher values vary more with the parent than with the turn's examples.


class PayOutlook(Message, frozen=True):
    """Present while the secret dataset is too small to measure an ordinary turn reliably."""

    is_suspended: bool  # Only exceptional turns are paid.
    example_count: int  # Of the latest score.
    required_example_count: int


def convert_to_score_micros(z_score: float) -> int:
    """Round up to a level, which bounds what a score reveals of the secret examples."""
    if not z_score > _MIN_Z_SCORE:  # Also NaN.
        return 0
    z_score = min(z_score, math.sqrt(_MAX_LINEAR_Z_SCORE * z_score))
    level = _LEVELS_PER_STANDARD_ERROR * (z_score - _MIN_Z_SCORE)
    return LEVEL_MICROS * math.ceil(min(level, MAX_LEVEL))


def describe_pay_outlook(outlook: PayOutlook) -> str:
    if outlook.is_suspended:
        return (
            "The validators can no longer tell an ordinary turn from noise. Expect no reward, "
            "unless a turn has far more examples than recent ones."
        )
    return (
        "The validators can barely tell an ordinary turn from noise. Expect a small reward or "
        "none in most turns, and a large one in a few."
    )
