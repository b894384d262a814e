"""The price of chain time. An interval lasts 1,000 ms, and a lease 500 ms."""

import pytest

from mirelay.protocol import commands
from mirelay.protocol.errors import ErrorCode
from tests.ledger.driver import (
    DEPOSIT,
    SUCCESSOR,
    LedgerDriver,
    get_refusal_code,
)


@pytest.mark.parametrize(
    ("held_ms", "expected_fee"), [(0, 10), (500, 50), (1000, 100), (2000, 200), (9000, DEPOSIT)]
)
def test_withdrawal_costs_the_time_for_which_another_account_waited(driver, held_ms, expected_fee):
    assert driver.withdraw_turn(held_ms=held_ms) == 10
    driver.send(SUCCESSOR, commands.JoinQueue())
    assert driver.withdraw_turn(held_ms=held_ms) == expected_fee


@pytest.mark.parametrize(("held_ms", "expected_fee"), [(501, 10), (1500, 100), (2001, 150)])
def test_expiry_costs_the_time_before_the_last_lease(driver, held_ms, expected_fee):
    turn_id = driver.start_turn()
    driver.send(SUCCESSOR, commands.JoinQueue())
    driver.apply(commands.ExpireTurn(turn_id, ()), elapsed_ms=held_ms)
    assert driver.get_settlement(turn_id)[3] == expected_fee


@pytest.mark.parametrize(("silence_ms", "expected_fee"), [(0, 200), (300, 170), (900, 150)])
def test_expiry_at_the_deadline_is_no_cheaper_than_a_withdrawal(driver, silence_ms, expected_fee):
    turn_id = driver.start_turn()
    driver.send(SUCCESSOR, commands.JoinQueue())
    driver.apply(commands.ExpireTurn(turn_id, (), silence_ms), elapsed_ms=2001)
    assert driver.get_settlement(turn_id)[3] == expected_fee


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
    assert [driver.get_settlement(turn_id)[3] for turn_id in (1, 2, 3)] == [150, 30, 10]


def test_disrupted_turn_cannot_expire_for_a_fee(driver):
    turn_id = driver.start_turn()
    driver.apply(commands.RecordDisruption(turn_id))
    assert (
        get_refusal_code(driver.apply(commands.ExpireTurn(turn_id, ()))) is ErrorCode.STATE_CONFLICT
    )
