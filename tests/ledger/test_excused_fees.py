"""Which abandoned turns pay less than their time as the holder."""

import pytest

from mirelay.protocol import commands
from tests.ledger.driver import HOLDER, SUCCESSOR, LedgerDriver


@pytest.mark.parametrize("cause", commands.WithdrawalCause)
@pytest.mark.parametrize("rules_version", [2, 3])
def test_withdrawal_after_a_network_fault_is_free_from_rules_3_on(rules_version, cause):
    driver = LedgerDriver.create_funded(rules_version=rules_version)
    turn_id = driver.start_turn()
    driver.apply(commands.RecordDisruption(turn_id))
    driver.send(HOLDER, commands.WithdrawTurn(turn_id, cause))
    is_free = rules_version == 3 or cause is commands.WithdrawalCause.OUT_OF_TIME
    assert driver.state.turns[turn_id].settlement.forfeited == (0 if is_free else 10)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F272: a late refused turn pays like a stall"
)
def test_unconfirmed_refusal_of_a_late_turn_pays_the_minimum_fee(driver):
    turn_id = driver.start_turn()
    driver.send(SUCCESSOR, commands.JoinQueue())
    driver.advance_time(2000)
    driver.submit_turn(HOLDER, turn_id)
    driver.report_gate(turn_id, commands.GateDecision.REFUSE)
    driver.report_confirmation(turn_id, None)
    assert driver.state.turns[turn_id].settlement.forfeited == 10
