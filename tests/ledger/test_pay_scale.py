"""The reward formula, on scores that are drawn from normal distributions."""

import math

import numpy as np
import pytest

from mirelay.ledger.rules.pay_scale import derive_pay_scale
from mirelay.protocol.pay import LEVEL_MICROS, convert_to_score_micros
from tests.support.known_bugs import expect_failure


def compute_reward(recent_levels, level):
    scale = derive_pay_scale([item * LEVEL_MICROS for item in recent_levels])
    return scale.compute_reward(100, level * LEVEL_MICROS)


def draw_scores(generator, mean_slope, count):
    return list(map(convert_to_score_micros, generator.normal(mean_slope, 1, count)))


def simulate_rewards(mean_slope):
    """Return the rewards of turns with that slope in standard errors, and those of noise."""
    generator, rewards, noise_rewards = np.random.default_rng(0), [], []
    for _ in range(200):
        scale = derive_pay_scale(draw_scores(generator, mean_slope, 64))
        for slope, results in (mean_slope, rewards), (0, noise_rewards):
            results += (
                scale.compute_reward(100, item) for item in draw_scores(generator, slope, 99)
            )
    return np.array(rewards), np.array(noise_rewards)


@pytest.mark.parametrize(
    ("recent_levels", "level", "expected_reward"),
    [
        pytest.param([], 5, 22, id="first turn"),
        pytest.param([40], 40, 22, id="second turn"),
        pytest.param([20] * 64, 20, 22, id="typical"),
        pytest.param([20] * 64, 40, 88, id="four times the examples"),
        pytest.param([20] * 64, 60, 100, id="capped"),
        pytest.param([20] * 64, 6, 5, id="minimum"),
        pytest.param([20] * 64, 5, 0, id="far below the median"),
        pytest.param([0] * 64, 8, 0, id="suspended"),
        pytest.param([0] * 64, 9, 100, id="exceptional"),
        pytest.param([10**6] * 64, 10**6, 100, id="highest level"),
        pytest.param([90] * 64 + [20] * 64, 20, 22, id="old scores"),
    ],
)
def test_reward_formula(recent_levels, level, expected_reward):
    assert compute_reward(recent_levels, level) == expected_reward


@pytest.mark.parametrize(
    ("mean_slope", "max_ratio"), [(1, 1 / 3), (1.3, 1 / 3), (1.6, 0.2), (8, 0.05)]
)
def test_accepted_noise_earns_a_bounded_share_of_the_mean(mean_slope, max_ratio):
    rewards, noise_rewards = simulate_rewards(mean_slope)
    assert rewards.mean() > 10
    assert noise_rewards.mean() <= max_ratio * rewards.mean()


@pytest.mark.parametrize("mean_slope", [1.8, 3, 8])
def test_few_turns_earn_under_a_fifth_of_the_mean(mean_slope):
    rewards, _ = simulate_rewards(mean_slope)
    assert np.mean(rewards < rewards.mean() / 5) <= 0.15


@expect_failure("F71: pay is suspended while turns still improve the model slowly")
def test_most_turns_with_a_small_benefit_are_paid():
    rewards, _ = simulate_rewards(0.6)
    assert np.mean(rewards > 0) > 0.5


@pytest.mark.parametrize("mean_slope", [0, 0.2])
def test_noise_is_not_paid_once_turns_are_unmeasurable(mean_slope):
    assert simulate_rewards(mean_slope)[1].mean() < 0.1


@pytest.mark.parametrize(("mean_slope", "is_suspended"), [(0.4, True), (1, False)])
def test_required_examples_restore_even_pay(mean_slope, is_suspended):
    generator = np.random.default_rng(0)

    def create_outlook(example_count):
        scores = draw_scores(generator, mean_slope * math.sqrt(example_count / 1024), 64)
        return derive_pay_scale(scores).create_outlook(example_count)

    outlooks = list(filter(None, (create_outlook(1024) for _ in range(200))))
    assert sum(item.is_suspended == is_suspended for item in outlooks) > len(outlooks) / 2
    assert (
        sum(bool(create_outlook(item.required_example_count)) for item in outlooks)
        <= len(outlooks) / 10
    )


@expect_failure("F1945: the maximum pads a short history")
def test_high_first_score_leaves_no_typical_turn_unpaid():
    assert compute_reward([40, 14, 12], 11) > 0
