"""Honest turns whose data differs from the secret dataset."""

import numpy as np
import pytest

from mirelay.validation.calibration import HarmLimits
from mirelay.validation.comparison import Comparison
from mirelay.validation.harm import find_harm


@pytest.mark.parametrize(
    ("harm", "slope", "slope_deviation", "is_harm_expected"),
    [
        pytest.param(0.22, 0.2, 0.2, False, id="overshoot"),
        pytest.param(0.22, 0.0, 0.2, True, id="damage"),
        pytest.param(0.22, 0.2, 2.0, True, id="insignificant-slope"),
        pytest.param(0.4, 0.2, 0.2, True, id="harm-above-slope"),
        pytest.param(0.05, -0.2, 0.2, False, id="negative-slope-keeps-the-limit"),
    ],
)
def test_significant_slope_raises_the_harm_limit(harm, slope, slope_deviation, is_harm_expected):
    signs = np.tile([-1.0, 1.0], 128)
    comparison = Comparison(harm + 0.2 * signs, slope + slope_deviation * signs, 1.0, None)
    assert bool(find_harm(comparison, HarmLimits(0.08, 0.4), 0.1)) is is_harm_expected
