"""The reward formula, on levels that are drawn from normal distributions."""

import numpy as np
import pytest

from mirelay.ledger.rules.pay_formula import derive_pay_scale, has_measurable_gain
from mirelay.protocol.pay import Cohort, Grade, convert_to_level
from tests.support.known_bugs import expect_failure

GAINING_COHORT = Cohort(1000, 1_000_000)


def compute_reward(recent_levels, grade, cohort=GAINING_COHORT):
    """The newest level comes first."""
    grades = [grade, *map(Grade, recent_levels)]
    return derive_pay_scale(grades, cohort, len(recent_levels)).compute_reward(100, grade)


def draw_levels(generator, mean_z_score, count):
    return list(map(convert_to_level, generator.normal(mean_z_score, 1, count)))


def simulate_rewards(mean_z_score):
    """Return the rewards of turns with that gain, and those of turns with only full evidence."""
    generator, rewards, forged_rewards = np.random.default_rng(0), [], []
    for _ in range(100):
        grades = [*map(Grade, draw_levels(generator, mean_z_score, 64))]
        scale = derive_pay_scale(grades, GAINING_COHORT, 64)
        for z_score, results in (mean_z_score, rewards), (0, forged_rewards):
            levels = draw_levels(generator, z_score, 50)
            results += (scale.compute_reward(100, Grade(level)) for level in levels)
    return np.array(rewards), np.array(forged_rewards)


def count_turns(draw_grade, max_count):
    """Return after how many turns assignment stops. `draw_grade` receives the turn's number."""
    cohort, grades = Cohort(), []
    for count in range(1, max_count + 1):
        grades = [grade := draw_grade(count), *grades][:64]
        if count < 64 or count % 16 == 0:
            scale = derive_pay_scale(grades, cohort, count - 1)
        if not has_measurable_gain(cohort := scale.update_cohort(cohort, grade)):
            return count
    return None


@pytest.mark.parametrize(
    ("recent_levels", "grade", "expected_reward"),
    [
        pytest.param([], Grade(6), 20, id="first turn"),
        pytest.param([], Grade(21), 20, id="high first turn"),
        pytest.param([], Grade(1), 0, id="noise as the first turn"),
        pytest.param([40], Grade(17), 20, id="second turn"),
        pytest.param([12, 14, 40], Grade(11), 19, id="F1945: after a high first level"),
        pytest.param([20] * 64, Grade(20), 20, id="typical"),
        pytest.param([20] * 64, Grade(35), 80, id="three times the examples"),
        pytest.param([20] * 64, Grade(60), 100, id="capped"),
        pytest.param([20] * 64, Grade(6), 7, id="minimum"),
        pytest.param([20] * 64, Grade(5), 0, id="far below the usual level"),
        pytest.param([100] * 64, Grade(100), 100, id="highest level"),
        pytest.param([20] * 64 + [90] * 64, Grade(20), 20, id="old levels"),
        pytest.param([-1, 1, 1, 3] * 16, Grade(0), 9, id="price"),
        pytest.param([-1, 1, 1, 3] * 16, Grade(4), 80, id="price and bonus"),
        pytest.param([-1, 1, 1, 3] * 16, Grade(-3), 0, id="measured loss"),
        pytest.param([20] * 64, Grade(20, agreement_percent=75), 20, id="enough agreement"),
        pytest.param([20] * 64, Grade(20, agreement_percent=65), 8, id="low agreement"),
        pytest.param([20] * 64, Grade(60, agreement_percent=50), 0, id="no agreement"),
        pytest.param([20] * 64, Grade(60, 100, 70, 70), 0, id="little of both"),
        pytest.param([20] * 64, Grade(60, 100, 400, 50), 0, id="agreement without density"),
    ],
)
def test_reward_formula(recent_levels, grade, expected_reward):
    assert compute_reward(recent_levels, grade) == expected_reward


@pytest.mark.parametrize(("level_micros", "expected"), [(300_000, 20), (140_000, 10), (0, 5)])
def test_reward_follows_the_gain_of_the_cohort(level_micros, expected):
    assert compute_reward([1] * 64, Grade(1), Cohort(1000, level_micros)) == expected


@pytest.mark.parametrize(("recent_percents", "expected"), [([100], 0), ([70, 100, 140], 16)])
def test_less_evidence_suffices_where_it_varies_more(recent_percents, expected):
    grade = Grade(20, agreement_percent=55)
    recent = [Grade(20, agreement_percent=item) for item in recent_percents * 20]
    scale = derive_pay_scale([grade, *recent], GAINING_COHORT, 64)
    assert scale.compute_reward(100, grade) == expected


def test_majority_of_copies_earns_nothing_and_leaves_the_cohort_unchanged():
    copy = Grade(0, 100, 0, 0)
    scale = derive_pay_scale([copy] * 64, GAINING_COHORT, 64)
    assert scale.compute_reward(100, copy) == 0
    assert scale.update_cohort(GAINING_COHORT, copy) == GAINING_COHORT


@pytest.mark.parametrize(("mean_z_score", "max_ratio"), [(0.6, 0.7), (1.6, 1 / 3), (3, 0.1)])
def test_evidence_without_a_gain_earns_a_bounded_share_of_the_mean(mean_z_score, max_ratio):
    rewards, forged_rewards = simulate_rewards(mean_z_score)
    assert forged_rewards.mean() <= max_ratio * rewards.mean()


@expect_failure("labels from the model earn the price")
def test_evidence_without_a_gain_earns_under_a_fifth_of_the_mean():
    rewards, forged_rewards = simulate_rewards(1)
    assert forged_rewards.mean() <= rewards.mean() / 5


@pytest.mark.parametrize("mean_z_score", [0.2, 0.6, 1.8, 3, 8])
def test_few_turns_earn_under_a_fifth_of_the_mean(mean_z_score):
    rewards, _ = simulate_rewards(mean_z_score)
    assert 18 < rewards.mean() < 26
    assert np.mean(rewards < rewards.mean() / 5) <= 0.15


@pytest.mark.parametrize("seed", range(4))
def test_gain_that_falls_with_the_root_of_the_turns_never_stops_assignment(seed):

    generator = np.random.default_rng(seed)
    assert not count_turns(lambda count: Grade(*draw_levels(generator, 10 / count**0.5, 1)), 3000)


@pytest.mark.parametrize("seed", range(4))
def test_converged_model_stops_assignment(seed):
    generator = np.random.default_rng(seed)
    count = count_turns(lambda count: Grade(*draw_levels(generator, 2 * (count < 400), 1)), 3000)
    assert 400 < count < 1200


def test_minority_of_tiny_harmful_turns_does_not_stop_assignment():
    harmful = Grade(-6, size_percent=5)
    assert not count_turns(lambda count: Grade(count % 2) if count % 3 else harmful, 1000)


@pytest.mark.parametrize(
    "cheater_level",
    [0, pytest.param(-2, marks=expect_failure("a third of harmful turns stops assignment"))],
)
def test_third_of_the_turns_does_not_stop_a_network_that_learns(cheater_level):
    assert not count_turns(lambda count: Grade(1 if count % 3 else cheater_level), 1000)
