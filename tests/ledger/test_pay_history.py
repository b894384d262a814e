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


@pytest.mark.parametrize(
    ("honest_count", "cheater_count", "expected_reward"),
    [(1, 1, 5), (32, 11, 5)],
)
def test_accounts_with_most_turns_do_not_lower_the_scale(
    honest_count, cheater_count, expected_reward
):
    driver = LedgerDriver.create_funded()
    assert run_group_turns(driver, honest_count, 32, HONEST_SCORE) == 50
    assert run_group_turns(driver, cheater_count, 100, HONEST_SCORE // 10) == expected_reward


def test_accounts_with_the_latest_turns_do_not_raise_the_scale():
    driver = LedgerDriver.create_funded()
    run_group_turns(driver, 32, 128, HONEST_SCORE)
    run_group_turns(driver, 3, 32, 5 * HONEST_SCORE)
    assert run_group_turns(driver, 1, 1, HONEST_SCORE) == 50


def test_many_accounts_with_few_turns_do_not_lower_the_scale():
    driver = LedgerDriver.create_funded()
    run_group_turns(driver, 28, 28, HONEST_SCORE // 10)
    run_group_turns(driver, 1, 64, HONEST_SCORE)
    assert run_group_turns(driver, 1, 1, HONEST_SCORE // 10) == 5


def test_scale_uses_neither_overturned_turns_nor_another_calibration():
    driver = LedgerDriver.create_funded()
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
    driver = LedgerDriver.create_funded()
    run_group_turns(driver, 32, 32, HONEST_SCORE)
    assert run_group_turns(driver, 1, 260, HONEST_SCORE // 10) == 5


def test_turn_that_is_overtaken_across_a_recalibration_keeps_its_scale():
    driver = LedgerDriver.create_funded(pipeline_depth=2)
    run_group_turns(driver, 8, 8, HONEST_SCORE)
    turn_id = driver.start_turn(key := driver.add_account())
    driver.change_recipe(calibration_json='{"step_count": 2}')
    run_group_turns(driver, 1, 1, HONEST_SCORE)
    driver.submit_turn(key, turn_id)
    driver.report_gate(turn_id)
    driver.report_audit(turn_id, HONEST_SCORE)
    assert driver.state.turns[turn_id].reward == 50
