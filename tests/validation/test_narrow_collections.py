"""Honest turns whose data differs from the secret dataset."""

import numpy as np
import pytest

from mirelay.validation.calibration import HarmLimits
from mirelay.validation.comparison import Comparison
from mirelay.validation.findings import ReasonCode
from mirelay.validation.harm import find_harm
from mirelay.validation.refusals import confirm_refusal
from tests.validation.offline_chain import hash_weights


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


def test_refusal_is_confirmed_only_for_a_non_finite_loss(chain):
    parent = hash_weights(chain.head)
    assert confirm_refusal(chain.cache, parent, hash_weights(chain.add_delta(10))) is None
    finding = confirm_refusal(chain.cache, parent, hash_weights(chain.add_delta(1e30)))
    assert finding.reason_code is ReasonCode.NON_FINITE_LOSS
