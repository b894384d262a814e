"""Fees of abandoned turns. A holder is due after 1,000 ms, and expires after 2,000 ms."""

import pytest

from mirelay.protocol import commands
from mirelay.protocol.errors import ErrorCode
from tests.ledger.driver import (
    SUCCESSOR,
    LedgerDriver,
    get_refusal_code,
)


@pytest.mark.parametrize(
    ("held_ms", "expected_fee"), [(0, 10), (500, 25), (1000, 50), (2000, 100), (9000, 100)]
)
def test_withdrawal_costs_the_time_for_which_another_account_waited(driver, held_ms, expected_fee):
    assert driver.withdraw_turn(held_ms=held_ms) == 10
    driver.send(SUCCESSOR, commands.JoinQueue())
    assert driver.withdraw_turn(held_ms=held_ms) == expected_fee


@pytest.mark.parametrize(("held_ms", "expected_fee"), [(100, 10), (1500, 75), (2001, 100)])
def test_expiry_costs_as_much_as_a_withdrawal(driver, held_ms, expected_fee):
    turn_id = driver.start_turn()
    driver.send(SUCCESSOR, commands.JoinQueue())
    driver.apply(commands.ExpireTurn(turn_id, ()), elapsed_ms=held_ms)
    assert driver.get_settlement(turn_id)[3] == expected_fee


def test_fee_is_at_most_expiry_fee_when_the_slack_is_many_intervals():
    driver = LedgerDriver.create_funded(turn_duration_ms=250, turn_timeout_ms=4250)
    driver.send(SUCCESSOR, commands.JoinQueue())
    assert driver.withdraw_turn(held_ms=4250) == 100


def test_time_as_a_successor_is_free():
    driver = LedgerDriver.create_funded(
        pipeline_depth=4, turn_duration_ms=4000, turn_timeout_ms=5000
    )
    keys = [driver.add_account() for _ in range(4)]
    for key in keys:
        driver.start_turn(key)
    driver.apply(commands.ExpireTurn(3, ()), elapsed_ms=1500)
    driver.send(keys[0], commands.WithdrawTurn(1))
    driver.advance_time(300)
    driver.send(keys[1], commands.WithdrawTurn(2))
    assert [driver.get_settlement(turn_id)[3] for turn_id in (1, 2, 3)] == [75, 15, 10]


def test_disrupted_turn_cannot_expire_for_a_fee(driver):
    turn_id = driver.start_turn()
    driver.apply(commands.RecordDisruption(turn_id))
    assert (
        get_refusal_code(driver.apply(commands.ExpireTurn(turn_id, ()))) is ErrorCode.STATE_CONFLICT
    )
