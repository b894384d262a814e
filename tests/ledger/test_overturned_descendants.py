"""An overturn must not let its author discard the training of others."""

import pytest

from tests.ledger.driver import HOLDER


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F107: a self-challenge discards later honest turns"
)
def test_self_challenge_costs_at_least_the_pay_of_the_discarded_turns(driver):
    balance, turn_id = driver.get_balance(HOLDER), driver.complete_turn(HOLDER)
    driver.report_audit(turn_id)
    for _ in range(20):
        driver.report_audit(driver.complete_turn(driver.add_account()))
    driver.report_challenge(driver.start_challenge(turn_id, HOLDER), is_upheld=True)
    state = driver.state
    lost_pay = sum(
        turn.reward for turn in state.open_turns if not state.is_in_lineage(turn.version)
    )
    assert lost_pay <= balance - driver.get_balance(HOLDER)
