"""Derives the reward of each score from the recent ones, in integers (journal/pay-formula.md)."""

from collections.abc import Sequence
from typing import NamedTuple

from mirelay.protocol.pay import LEVEL_MICROS, MAX_LEVEL, PayOutlook
from mirelay.protocol.rules_versions import MAX_RULES_VERSION
from mirelay.protocol.types import MICROS_PER_UNIT

PAY_HISTORY_LENGTH = 256

# Shares of `max_reward`.
_MEAN_SHARE_MICROS, _MIN_SHARE_MICROS = 220_000, 50_000
# The probability of each level for a delta that is independent of the secret examples. Its slope
# in standard errors is at best standard normal. Higher levels are negligible.
_NOISE_MICROS = (539_828, 185_919, 138_587, 80_867, 36_935, 13_203, 3694, 808, 138, 19, 2)
# Of the recent turns' mean reward, if the gate accepted all noise. It refuses most.
_MAX_NOISE_PERCENT = 33
# The exponent and the highest unpaid level. Each shape pays noise less than the preceding one.
_EVEN_SHAPES = ((2, 0), (3, 0))
_UNEVEN_SHAPES = ((4, 0), (4, 1), (4, 2))
_SUSPENDED_SHAPE = (4, 8)

_MIN_SAMPLE_SIZE, _MAX_SAMPLE_SIZE = 8, 64
_MEASURABLE_LEVEL = 5
_OUTLIER_DIVISOR = 8
_MIN_FULL_SIZE_PERCENT = 12  # Otherwise a majority of negligible deltas would get full pay.
_MAX_MEDIAN_WITHOUT_THRESHOLD = 3
_EXAMPLE_COUNT_STEP, _MAX_EXAMPLE_FACTOR = 1024, 64


class PayScale(NamedTuple):
    shares_micros: list[int]  # Of `max_reward`, by level.
    shape: tuple[int, int]
    mean_level_micros: int
    full_size_percent: int  # A smaller turn earns proportionally less.

    def compute_reward(self, max_reward: int, score_micros: int, size_percent: int = 100) -> int:
        reward = max_reward * self.shares_micros[_get_level(score_micros)] // MICROS_PER_UNIT
        return min(reward, -(-reward * size_percent // self.full_size_percent))  # Rounds up.

    def create_outlook(self, example_count: int) -> PayOutlook | None:
        """A level's excess over that of noise grows with the square root of `example_count`."""
        if self.shape in _EVEN_SHAPES:
            return None
        noise = sum(level * item for level, item in enumerate(_NOISE_MICROS))
        target, excess = _MEASURABLE_LEVEL * MICROS_PER_UNIT - noise, self.mean_level_micros - noise
        count = example_count * target**2 // max(excess, 1) ** 2
        count = min(max(count, 2 * example_count), _MAX_EXAMPLE_FACTOR * example_count)
        return PayOutlook(
            self.shape == _SUSPENDED_SHAPE, example_count, count + -count % _EXAMPLE_COUNT_STEP
        )


def derive_pay_scale(
    recent_scores_micros: Sequence[int],
    recent_sizes_percent: Sequence[int] = (),
    rules_version: int = MAX_RULES_VERSION,
) -> PayScale:
    """Select the first shape under which noise earns at most `_MAX_NOISE_PERCENT`.

    The newest score and the newest size come last.
    """
    levels = list(map(_get_level, recent_scores_micros[-_MAX_SAMPLE_SIZE:]))
    # The first scores of a chain can be ten times as high as those that follow.
    newest = levels[-max(len(recent_scores_micros) // 4, _MIN_SAMPLE_SIZE) :]
    levels = sorted(level for level in levels if level <= max(*newest, 2 * _MEASURABLE_LEVEL))
    levels += [max([_MEASURABLE_LEVEL, *levels])] * (_MIN_SAMPLE_SIZE - len(levels))
    # While scores are high, a delta that is derived from public versions reaches a share of them.
    min_threshold = (levels[len(levels) // 2] - _MAX_MEDIAN_WITHOUT_THRESHOLD) // 3
    max_level = 2 * levels[len(levels) // 2]
    if rules_version >= 5:  # A few accounts with high scores must not lower the others' pay.
        max_level = min(max_level, levels[-1 - len(levels) // _OUTLIER_DIVISOR])
    max_level = max(max_level, 2 * _MEASURABLE_LEVEL)
    for shape in (*_EVEN_SHAPES, *_UNEVEN_SHAPES, _SUSPENDED_SHAPE):
        shares = _compute_shares(levels, shape[0], max(shape[1], min_threshold), max_level)
        noise = sum(item * shares[level] for level, item in enumerate(_NOISE_MICROS))
        mean = MICROS_PER_UNIT * sum(shares[level] for level in levels) // len(levels)
        if 100 * noise <= _MAX_NOISE_PERCENT * mean:
            break
    sizes = sorted(recent_sizes_percent[-_MAX_SAMPLE_SIZE:]) or [100]
    full_size = max(sizes[len(sizes) // 2] * 2 // 3, _MIN_FULL_SIZE_PERCENT)
    return PayScale(shares, shape, MICROS_PER_UNIT * sum(levels) // len(levels), full_size)


def _compute_shares(
    levels: Sequence[int], exponent: int, threshold: int, max_level: int
) -> list[int]:
    """A level above `max_level` counts as that for the scale."""
    total = sum(min(level, max_level) ** exponent for level in levels if level > threshold) or 1
    shares = (
        _MEAN_SHARE_MICROS * len(levels) * level**exponent // total
        for level in range(threshold + 1, MAX_LEVEL)
    )
    clipped = (min(max(item, _MIN_SHARE_MICROS), MICROS_PER_UNIT) for item in shares)
    return [*[0] * (threshold + 1), *clipped, MICROS_PER_UNIT]


def _get_level(score_micros: int) -> int:
    return min(score_micros // LEVEL_MICROS, MAX_LEVEL)
