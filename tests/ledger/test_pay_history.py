"""Which scores set the scale of pay."""

import pytest

from mirelay.ledger.overview import create_network_status
from mirelay.ledger.rules.assignment import find_assignment_blocker
from mirelay.protocol import commands
from mirelay.protocol.pay import PayOutlook
from tests.ledger.driver import OPERATOR, WINDOW_MS, LedgerDriver

HONEST_SCORE, HONEST_REWARD = 200_000, 20


def run_group_turns(driver, account_count, turn_count, score_micros, example_count=1024):
    """Return the reward of the last turn."""
    keys = [driver.add_account() for _ in range(account_count)]
    for index in range(turn_count):
        turn_id = driver.complete_turn(keys[index % account_count])
        driver.report_audit(turn_id, score_micros, example_count)
        driver.advance_time(WINDOW_MS)
    return driver.state.turns[turn_id].audit.reward


@pytest.mark.parametrize(("honest_count", "cheater_count"), [(1, 1), (32, 11)])
def test_accounts_with_most_turns_hardly_lower_the_scale(honest_count, cheater_count):
    driver = LedgerDriver.create_funded()
    assert run_group_turns(driver, honest_count, 64, HONEST_SCORE) == HONEST_REWARD
    assert run_group_turns(driver, cheater_count, 100, HONEST_SCORE // 4) == 0


def test_accounts_with_the_latest_turns_hardly_raise_the_scale():
    driver = LedgerDriver.create_funded()
    run_group_turns(driver, 32, 128, HONEST_SCORE)
    run_group_turns(driver, 3, 64, 5 * HONEST_SCORE)
    assert run_group_turns(driver, 1, 1, HONEST_SCORE) >= 0.75 * HONEST_REWARD


def test_accounts_with_the_latest_turns_do_not_raise_the_scale():
    driver = LedgerDriver.create_funded()
    run_group_turns(driver, 32, 128, HONEST_SCORE)
    run_group_turns(driver, 3, 32, 5 * HONEST_SCORE)
    assert run_group_turns(driver, 1, 1, HONEST_SCORE) == HONEST_REWARD


def test_many_accounts_with_few_turns_do_not_lower_the_scale():
    driver = LedgerDriver.create_funded()
    run_group_turns(driver, 28, 28, HONEST_SCORE // 10)
    run_group_turns(driver, 1, 64, HONEST_SCORE)
    assert run_group_turns(driver, 1, 1, HONEST_SCORE // 10) == 0


def test_scale_uses_no_overturned_turns():
    driver = LedgerDriver.create_funded()
    run_group_turns(driver, 4, 4, HONEST_SCORE)
    for _ in range(4):
        driver.report_audit(turn_id := driver.complete_turn(driver.add_account()), 5 * HONEST_SCORE)
        driver.overturn_turn(turn_id)
    assert run_group_turns(driver, 1, 1, HONEST_SCORE) == HONEST_REWARD


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F291: a sole account sets the scale of pay"
)
def test_sole_account_of_256_versions_does_not_lower_the_scale():
    driver = LedgerDriver.create_funded()
    run_group_turns(driver, 32, 32, HONEST_SCORE)
    assert run_group_turns(driver, 1, 260, HONEST_SCORE // 4) == 0


def test_first_turn_earns_the_usual_reward():
    for score_micros in 60_000, 110_000, 210_000, 400_000:
        assert run_group_turns(LedgerDriver.create_funded(), 1, 1, score_micros) == HONEST_REWARD


def test_status_reports_the_price_once_single_turns_are_unmeasurable():
    driver = LedgerDriver.create_funded()
    run_group_turns(driver, 16, 16, HONEST_SCORE)
    assert create_network_status(driver.state).pay is None
    assert run_group_turns(driver, 16, 16, 10_000) == HONEST_REWARD
    assert create_network_status(driver.state).pay == PayOutlook(False, 1024, 0, price=7)
    assert run_group_turns(driver, 1, 1, 0) == 7


def test_assignment_stops_without_a_gain_until_the_secret_dataset_is_rotated():
    driver = LedgerDriver.create_funded()
    key = driver.add_account()
    while not find_assignment_blocker(driver.state):
        driver.report_audit(turn_id := driver.complete_turn(key), 0)
        driver.advance_time(WINDOW_MS)
        assert turn_id < 256
    assert driver.state.turns[turn_id].reward > 0
    assert create_network_status(driver.state).pay == PayOutlook(True, 1024, 4096, price=5)
    driver.send(OPERATOR, commands.RotateSecret("e" * 64))
    assert run_group_turns(driver, 1, 1, 0, example_count=4096) == HONEST_REWARD
