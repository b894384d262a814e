"""Challenges of a closed network whose validators have stopped."""

import pytest

from mirelay.ledger.overview import create_network_status
from mirelay.ledger.rules.deadlines import has_expired_deadline
from mirelay.protocol import commands
from mirelay.protocol.records import Outcome
from tests.ledger.driver import (
    BOND,
    CHALLENGER,
    DEPOSIT,
    INITIAL_BALANCE,
    MAX_REWARD,
    OPERATOR,
    WINDOW_MS,
    LedgerDriver,
)

PAID, VOIDED = (Outcome.PAID, MAX_REWARD, DEPOSIT, 0), (Outcome.VOIDED, 0, DEPOSIT, 0)
OVERTURNED = (Outcome.OVERTURNED, 0, 0, DEPOSIT)


def challenge_after_closure(*, is_activated):
    """Return the driver. Turn 1 is audited, and has challenge 1."""
    driver = LedgerDriver.create_funded()
    driver.report_audit(turn_id := driver.complete_turn())
    if is_activated:
        driver.send(OPERATOR, commands.ActivateRules(3))
    driver.send(OPERATOR, commands.CloseNetwork(""))
    driver.start_challenge(turn_id)
    return driver


@pytest.mark.parametrize(
    ("is_upheld", "expected", "challenger_gain"),
    [(False, PAID, -BOND), (True, OVERTURNED, DEPOSIT // 2)],
)
def test_untested_challenge_does_not_cancel_an_audited_reward(is_upheld, expected, challenger_gain):
    driver = challenge_after_closure(is_activated=True)
    driver.advance_time(100 * WINDOW_MS)
    assert driver.get_settlement(1) is None
    assert not has_expired_deadline(driver.state, 200 * WINDOW_MS)
    assert create_network_status(driver.state).open_challenge_count == 1
    driver.report_challenge(1, is_upheld=is_upheld)
    assert driver.get_settlement(1) == expected
    assert driver.get_balance(CHALLENGER) == INITIAL_BALANCE + challenger_gain
    assert driver.get_books().locked == 0


def test_unconfirmed_challenge_does_not_cancel_an_audited_reward():
    driver = challenge_after_closure(is_activated=True)
    driver.report_first_test(1, is_supported=True)
    driver.advance_time(100 * WINDOW_MS)
    driver.report_confirmation(1, None, challenge_id=1)
    assert (driver.get_settlement(1), driver.get_balance(CHALLENGER)) == (PAID, INITIAL_BALANCE)


def test_turn_is_not_paid_before_its_challenge_has_a_verdict(driver):
    driver.report_audit(turn_id := driver.complete_turn())
    driver.send(OPERATOR, commands.CloseNetwork(""))
    driver.start_challenge(turn_id)
    driver.advance_time(WINDOW_MS + driver.state.parameters.gate_timeout_ms)
    assert driver.get_settlement(turn_id) != PAID
