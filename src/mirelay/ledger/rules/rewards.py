"""The reward formula, in integers. journal/validation-rule.md has the measurements."""

from collections.abc import Sequence

from mirelay.protocol.network import Parameters
from mirelay.protocol.types import MICROS_PER_UNIT

PAY_HISTORY_LENGTH = 32

_MIN_HISTORY_LENGTH = 4
_QUARTILE_FACTOR = 2
_MIN_FULL_PAY_SCORE_MICROS = MICROS_PER_UNIT // 4096
_MIN_REWARD_DIVISOR = 50


def compute_reward(
    parameters: Parameters, recent_scores_micros: Sequence[int], score_micros: int
) -> int:
    """Return `max_reward * min(score / full_pay_score, 1)`, and at least 2% for a positive score.

    `full_pay_score` follows the recent scores, so that late turns earn about as much as early ones.
    Negligible scores do not count: if most were, any other score would earn `max_reward`.
    """
    full_pay_score = MICROS_PER_UNIT
    if len(recent_scores_micros) >= _MIN_HISTORY_LENGTH:
        targets = [_QUARTILE_FACTOR * score for score in sorted(recent_scores_micros)]
        targets = [target for target in targets if target > _MIN_FULL_PAY_SCORE_MICROS]
        target = targets[3 * len(targets) // 4] if targets else _MIN_FULL_PAY_SCORE_MICROS
        full_pay_score = min(target, MICROS_PER_UNIT)
    reward = parameters.max_reward * min(score_micros, full_pay_score) // full_pay_score
    return max(reward, parameters.max_reward // _MIN_REWARD_DIVISOR) if score_micros else 0
