"""The steering rule, alone and in a chain."""

import math

import numpy as np
import pytest

from mirelay.validation.rate_steering import (
    compute_rate_multiplier,
    fit_parabola,
)
from tests.support.validation.rate_steering import Chain


@pytest.mark.parametrize(
    ("losses", "expected"),
    [
        pytest.param((3, 2, 1), 2, id="linear-progress"),
        pytest.param((1, 0.99, 1), 1, id="plateau"),
        pytest.param((0, 0, 0), 1, id="zero-loss"),
        pytest.param((1, 1, 1), 1, id="unchanged-loss"),
        pytest.param((2, 1, 2), 0.5, id="noisy-plateau"),
        pytest.param((1, 1.01, 1.03), 0.5, id="steady-harm"),
        pytest.param((1, 4, 4.5), 0.5, id="saturated"),
        pytest.param((1, 1, math.inf), 0.5, id="overflow"),
        pytest.param((1, math.nan, math.nan), 0.5, id="nan"),
    ],
)
def test_multiplier(losses, expected):
    assert compute_rate_multiplier(fit_parabola(*losses)) == expected


def test_starts_that_differ_16_times_converge_and_do_not_decay_on_a_plateau():
    low, high = (
        np.median([chain.run_interval() for _ in range(24)][-10:])
        for chain in (Chain(0.05), Chain(0.8))
    )
    assert 0.15 < low < 0.6
    assert 0.15 < high < 0.6


def test_trial_turns_correct_a_high_rate_and_at_most_double_a_low_one():
    assert Chain(0.001).find_initial_rate() <= 0.002
    assert Chain(16).find_initial_rate() < 0.5


def test_adamw_keeps_its_rate_and_gets_a_metric_only_when_due():
    chain, metrics = Chain(0.001, "adamw"), []
    for _ in range(3):
        metrics.append(chain.metric)
        assert chain.run_interval() == 0.001
    assert len(set(metrics)) == 3
    assert chain.metric is metrics[-1]
