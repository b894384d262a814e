"""Challenges of a closed network whose validators have stopped."""

import pytest

from mirelay.protocol import commands
from mirelay.protocol.records import Outcome
from tests.ledger.driver import (
    CHALLENGER,
    DEPOSIT,
    INITIAL_BALANCE,
    MAX_REWARD,
    OPERATOR,
    WINDOW_MS,
    LedgerDriver,
)

PAID, VOIDED = (Outcome.PAID, MAX_REWARD, DEPOSIT, 0), (Outcome.VOIDED, 0, DEPOSIT, 0)


@pytest.mark.parametrize(
    ("is_activated", "is_supported", "expected"),
    [(True, False, PAID), (True, True, VOIDED), (False, False, VOIDED)],
)
def test_untested_challenge_does_not_cancel_an_audited_reward(is_activated, is_supported, expected):
    driver = LedgerDriver.create_funded(rules_version=2)
    driver.report_audit(turn_id := driver.complete_turn())
    if is_activated:
        driver.send(OPERATOR, commands.ActivateRules(3))
    driver.send(OPERATOR, commands.CloseNetwork(""))
    challenge_id = driver.start_challenge(turn_id)
    driver.start_challenge(turn_id)
    if is_supported:
        driver.report_first_test(challenge_id, is_supported=True)
    driver.advance_time(WINDOW_MS + driver.state.parameters.gate_timeout_ms - 1)
    assert driver.get_settlement(turn_id) is None
    driver.advance_time(1)
    assert driver.get_settlement(turn_id) == expected
    assert driver.get_balance(CHALLENGER) == INITIAL_BALANCE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F293: an untested challenge is paid")
def test_turn_is_not_paid_before_its_challenge_has_a_verdict(driver):
    driver.report_audit(turn_id := driver.complete_turn())
    driver.send(OPERATOR, commands.CloseNetwork(""))
    driver.start_challenge(turn_id)
    driver.advance_time(WINDOW_MS + driver.state.parameters.gate_timeout_ms)
    assert driver.get_settlement(turn_id) != PAID
