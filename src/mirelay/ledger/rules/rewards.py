"""The reward formula, in integers. journal/validation-rule.md has the measurements."""

from collections.abc import Sequence

from mirelay.protocol.network import Parameters
from mirelay.protocol.types import MICROS_PER_UNIT

PAY_HISTORY_LENGTH = 32

_MIN_HISTORY_LENGTH = 4
_QUARTILE_FACTOR = 2
_MIN_FULL_PAY_SCORE_MICROS = MICROS_PER_UNIT // 4096


def compute_reward(
    parameters: Parameters, recent_scores_micros: Sequence[int], score_micros: int
) -> int:
    """Return `max_reward * min(score / full_pay_score, 1)`.

    `full_pay_score` follows the recent scores, so that late turns earn as much as early ones. It
    is above nearly all of them, so that pay is linear, and splitting a collection gains nothing.
    """
    full_pay_score = MICROS_PER_UNIT
    if len(scores := sorted(recent_scores_micros)) >= _MIN_HISTORY_LENGTH:
        target = _QUARTILE_FACTOR * scores[3 * len(scores) // 4]
        full_pay_score = min(max(target, _MIN_FULL_PAY_SCORE_MICROS), MICROS_PER_UNIT)
    return parameters.max_reward * min(score_micros, full_pay_score) // full_pay_score
