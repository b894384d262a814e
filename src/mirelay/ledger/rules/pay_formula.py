"""Converts a turn's grade to its reward, in exact arithmetic (journal/lasting-pay.md).

One formula covers both paid stages. A reward grows with the level's excess over a baseline. While
ordinary turns score far above noise, the baseline is positive. Later it sinks below 0, and the
reward at level 0 is the price for evidence of new, real examples.
"""

import math
from collections.abc import Sequence
from fractions import Fraction
from statistics import median_high
from typing import NamedTuple

from mirelay.protocol.pay import Cohort, Grade
from mirelay.protocol.types import MICROS_PER_UNIT

PAY_HISTORY_LENGTH = 256

_USUAL_SHARE, _MIN_SHARE = Fraction(1, 5), Fraction(7, 100)  # Of `max_reward`.
_MIN_SAMPLE_SIZE, MAX_SAMPLE_SIZE = 8, 64
_MAX_OMITTED_COUNT = 32
_MAX_USUAL_LEVEL = 40  # So the highest level always earns `max_reward`.
_INITIAL_LEVEL = 6  # Otherwise noise would be an ordinary first turn.
_MARGIN_DEVIATIONS, _MIN_MARGIN, _MAX_MARGIN = 3, 2, 5  # The last two are levels.
# Evidence is the product of two ratios to their medians. Its full value is 1.
_EVIDENCE_LIMITS, _EVIDENCE_SLOPE = (Fraction(9, 20), Fraction(3, 5)), 8
_EVIDENCE_INTERCEPT = Fraction(17, 10)
_MIN_FULL_SIZE_PERCENT = 12  # Otherwise a majority of negligible deltas would get full pay.

_MAX_COHORT_LEVEL = 2  # Bounds what a few harmful turns do to the cohort's mean.
_COHORT_DEVIATION_MICROS = 1_500_000  # Of a level within that bound, for noise.
_MAX_COHORT_COUNT = 2048
_FULL_PAY_Z_SCORE, _MIN_Z_SCORE = Fraction(4), Fraction(1)
_WARMUP_TURN_COUNT = 256  # A new cohort is too small to show a gain.


class Standard(NamedTuple):
    """The size and the evidence that the recent turns make ordinary."""

    median: Grade
    min_evidence: Fraction

    def compute_weight(self, grade: Grade) -> Fraction:
        """No ratio counts above 1, because a forger can exaggerate each measurement by itself."""
        agreement, density = self.median.agreement_percent or 1, self.median.density_percent or 1
        full_size = max(2 * self.median.size_percent // 3, _MIN_FULL_SIZE_PERCENT)
        # Integers over a common denominator, because a replay calls this for each sampled audit.
        numerator, denominator = self.min_evidence.as_integer_ratio()
        product = min(grade.agreement_percent, agreement) * min(grade.density_percent, density)
        excess = product * denominator - numerator * agreement * density
        denominator *= agreement * density
        share = min(max(_EVIDENCE_SLOPE * excess, 0), denominator)
        return Fraction(share * min(grade.size_percent, full_size), denominator * full_size)


class PayScale(NamedTuple):
    """What the recent turns and the cohort make of a grade."""

    standard: Standard
    usual_level: Fraction
    baseline: Fraction  # A level up to it earns nothing.
    cohort_factor: Fraction

    def compute_reward(self, max_reward: int, grade: Grade) -> int:
        if grade.level <= self.baseline:
            return 0
        excess = (grade.level - self.baseline) / (self.usual_level - self.baseline)
        share = min(max(_USUAL_SHARE * excess**2, _MIN_SHARE), Fraction(1))
        full_reward = math.ceil(max_reward * share * self.cohort_factor)
        return round(full_reward * self.standard.compute_weight(grade))

    def update_cohort(self, cohort: Cohort, grade: Grade) -> Cohort:
        """The mean has the weights of the export's running average."""
        if not (weight := self.standard.compute_weight(grade)):
            return cohort
        level = weight * min(max(grade.level, -_MAX_COHORT_LEVEL), _MAX_COHORT_LEVEL)
        step = Fraction(4, min(cohort.turn_count, _MAX_COHORT_COUNT) + 4)
        change = round(step * (MICROS_PER_UNIT * level - cohort.mean_level_micros))
        return Cohort(cohort.turn_count + 1, cohort.mean_level_micros + change)


def count_history_versions(parent_version: int) -> int:
    """Omit the first versions, whose levels can be ten times as high as those that follow."""
    count = parent_version - min(2 * parent_version // 3, _MAX_OMITTED_COUNT)
    return min(max(count, _MIN_SAMPLE_SIZE), PAY_HISTORY_LENGTH)


def derive_pay_scale(grades: Sequence[Grade], cohort: Cohort, parent_version: int) -> PayScale:
    """`grades` begin with that of the turn to be paid, and continue with the newest."""
    sample, own_level = grades[: MAX_SAMPLE_SIZE + 1], grades[0].level
    standard = _derive_standard(sample)
    levels = [item.level for item in sample[1:] if standard.compute_weight(item)]
    levels += [max(own_level, _INITIAL_LEVEL)] * (_MIN_SAMPLE_SIZE - parent_version)
    usual = min(_interpolate_median(levels := levels or [own_level]), Fraction(_MAX_USUAL_LEVEL))
    numerator, denominator = usual.as_integer_ratio()
    distance = sum(abs(level * denominator - numerator) for level in levels)
    deviation = Fraction(distance, denominator * len(levels))
    margin = min(max(_MARGIN_DEVIATIONS * deviation, Fraction(_MIN_MARGIN)), Fraction(_MAX_MARGIN))
    # While levels are high, a delta that is derived from public versions reaches a share of them.
    baseline = min(Fraction((usual + 1) // 4), usual - margin)
    z_score = min(max(compute_cohort_z_score(cohort), _MIN_Z_SCORE), _FULL_PAY_Z_SCORE)
    return PayScale(standard, usual, baseline, z_score / _FULL_PAY_Z_SCORE)


def compute_cohort_z_score(cohort: Cohort) -> Fraction:
    """Return the cohort's gain in standard errors, plus an allowance while it is new."""
    effective_count = 7 * min(cohort.turn_count, _MAX_COHORT_COUNT) // 16
    measured = Fraction(
        cohort.mean_level_micros * math.isqrt(100 * effective_count), 10 * _COHORT_DEVIATION_MICROS
    )
    warmup_share = Fraction(max(_WARMUP_TURN_COUNT - cohort.turn_count, 0), _WARMUP_TURN_COUNT)
    return measured + _FULL_PAY_Z_SCORE * warmup_share


def has_measurable_gain(cohort: Cohort) -> bool:
    return compute_cohort_z_score(cohort) >= _MIN_Z_SCORE


def _derive_standard(sample: Sequence[Grade]) -> Standard:
    """Require less evidence where it varies more. Its upper quartile ignores failed forgeries."""
    products = sorted(item.agreement_percent * item.density_percent for item in sample)
    spread = Fraction(products[3 * len(products) // 4], median_high(products) or 1)
    low, high = _EVIDENCE_LIMITS
    median = Grade(*map(median_high, zip(*sample, strict=True)))
    return Standard(median, min(max(_EVIDENCE_INTERCEPT - spread, low), high))


def _interpolate_median(levels: Sequence[int]) -> Fraction:
    """`statistics.median_grouped`, without rounding."""
    middle = median_high(levels)
    balance = sum((level > middle) - (level < middle) for level in levels)
    return middle + Fraction(balance, 2 * levels.count(middle))
