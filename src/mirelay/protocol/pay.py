"""The scale of scores, and what the recent ones imply for the next turn (docs/pay.md)."""

from mirelay.protocol.types import MICROS_PER_UNIT, Message

MAX_LEVEL = 100
LEVEL_MICROS = MICROS_PER_UNIT // MAX_LEVEL
LEVELS_PER_STANDARD_ERROR = 2


class PayOutlook(Message, frozen=True):
    """Present while the secret dataset is too small to measure an ordinary turn reliably."""

    is_suspended: bool  # Only exceptional turns are paid.
    example_count: int  # Of the latest score.
    required_example_count: int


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
