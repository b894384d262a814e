"""Tests whether the loss rises by more than a limit, overall or in any group of examples.

Half of all honest turns raise the loss, so the limits are well above zero.
"""

import math
from collections.abc import Iterator
from statistics import NormalDist

from mirelay.tasks.runner import Losses
from mirelay.validation.calibration import HarmLimits
from mirelay.validation.comparison import Comparison, compute_standard_error
from mirelay.validation.findings import Finding, ReasonCode

MIN_GROUP_EXAMPLE_COUNT = 4

_MIN_EFFECT_SIZE = 0.25  # Of a slope that excuses harm. Few turns of a classifier reach it.
_HARM_PER_SLOPE = 1.5


def find_harm(comparison: Comparison, limits: HarmLimits, error_rate: float) -> Finding | None:
    """`error_rate` is the false-positive rate of all tests together (Bonferroni's correction)."""
    if not comparison.is_finite:
        return Finding(ReasonCode.NON_FINITE_LOSS)
    tests = list(_iterate_tests(comparison, limits))
    for group, harms, limit in tests:
        quantile = compute_t_quantile(error_rate / len(tests), len(harms) - 1)
        if harms.mean() - quantile * compute_standard_error(harms) > limit:
            reason_code = ReasonCode.HARM if group is None else ReasonCode.GROUP_HARM
            return Finding(reason_code, float(harms.mean()), limit, group=group)
    return None


def is_harm_suspected(comparison: Comparison, limits: HarmLimits) -> bool:
    return any(harms.mean() > limit for _, harms, limit in _iterate_tests(comparison, limits))


def compute_t_quantile(tail_probability: float, degrees_of_freedom: int) -> float:
    """Return a tight upper bound on the quantile of Student's distribution (Wallace, 1959)."""
    exponent = NormalDist().inv_cdf(tail_probability) ** 2 / (degrees_of_freedom - 0.5)
    return math.sqrt(degrees_of_freedom * math.expm1(exponent))


def compute_overshoot_allowance(comparison: Comparison) -> float:
    """Return the harm that is excused by a slope on which most examples agree.

    A turn on a narrow collection overshoots, but improves the exported mean of the versions.
    """
    slope = float(comparison.slopes.mean() - _MIN_EFFECT_SIZE * comparison.slopes.std())
    return _HARM_PER_SLOPE * max(0.0, slope)


def _iterate_tests(
    comparison: Comparison, limits: HarmLimits
) -> Iterator[tuple[int | None, Losses, float]]:
    yield None, comparison.harms, limits.overall + compute_overshoot_allowance(comparison)
    for group, harms in comparison.split_harms(MIN_GROUP_EXAMPLE_COUNT).items():
        yield group, harms, limits.group
