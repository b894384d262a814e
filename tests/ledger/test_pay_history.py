"""A few accounts cannot move the scale of pay."""

import pytest

from tests.ledger.driver import WINDOW_MS, LedgerDriver

HONEST_SCORE = 100_000


def run_turn(driver, key, score_micros):
    driver.report_audit(turn_id := driver.complete_turn(key), score_micros)
    driver.advance_time(WINDOW_MS)
    return driver.state.turns[turn_id].audit.reward


def run_group_turns(driver, account_count, turn_count, score_micros):
    """Return the reward of the last turn."""
    keys = [driver.add_account() for _ in range(account_count)]
    return [
        run_turn(driver, keys[index % account_count], score_micros) for index in range(turn_count)
    ][-1]


def create_driver(rules_version=3):
    return LedgerDriver.create_funded(rules_version=rules_version)


@pytest.mark.parametrize(
    ("rules_version", "honest_count", "cheater_count", "expected_reward"),
    [(3, 1, 1, 5), (3, 32, 11, 5), (2, 1, 1, 50)],
)
def test_accounts_with_most_turns_do_not_lower_the_scale(
    rules_version, honest_count, cheater_count, expected_reward
):
    driver = create_driver(rules_version)
    assert run_group_turns(driver, honest_count, 32, HONEST_SCORE) == 50
    assert run_group_turns(driver, cheater_count, 100, HONEST_SCORE // 10) == expected_reward


def test_accounts_with_the_latest_turns_do_not_raise_the_scale():
    driver = create_driver()
    run_group_turns(driver, 32, 128, HONEST_SCORE)
    run_group_turns(driver, 3, 32, 5 * HONEST_SCORE)
    assert run_group_turns(driver, 1, 1, HONEST_SCORE) == 50


def test_many_accounts_with_few_turns_do_not_lower_the_scale():
    driver = create_driver()
    run_group_turns(driver, 28, 28, HONEST_SCORE // 10)
    run_group_turns(driver, 1, 64, HONEST_SCORE)
    assert run_group_turns(driver, 1, 1, HONEST_SCORE // 10) == 5


def test_scale_uses_neither_overturned_turns_nor_another_calibration():
    driver = create_driver()
    run_group_turns(driver, 8, 8, 5 * HONEST_SCORE)
    driver.change_recipe(calibration_json='{"step_count": 2}')
    run_group_turns(driver, 4, 4, HONEST_SCORE)
    for _ in range(4):
        driver.report_audit(turn_id := driver.complete_turn(driver.add_account()), 5 * HONEST_SCORE)
        driver.overturn_turn(turn_id)
    assert run_group_turns(driver, 1, 1, HONEST_SCORE) == 50


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F291: a sole account sets the scale of pay"
)
def test_sole_account_of_256_versions_does_not_lower_the_scale():
    driver = create_driver()
    run_group_turns(driver, 32, 32, HONEST_SCORE)
    assert run_group_turns(driver, 1, 260, HONEST_SCORE // 10) == 5
