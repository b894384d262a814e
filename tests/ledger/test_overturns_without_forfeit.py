"""F505: evidence undoes a turn and cancels its reward, but moves no deposit."""

import pytest

from mirelay.ledger.statement import create_statement
from mirelay.ledger.verification import verify_ledger
from mirelay.protocol import commands
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.receipts import create_turn_receipt
from tests.ledger.driver import (
    CHALLENGER,
    DEPOSIT,
    HOLDER,
    INITIAL_BALANCE,
    INITIAL_POOL,
    OPERATOR,
    SUCCESSOR,
    WINDOW_MS,
    LedgerDriver,
    get_refusal_code,
)
from tests.support.ledger.checkers import list_violations, run_oracle

VOIDED = ("voided", 0, DEPOSIT, 0)


@pytest.mark.parametrize("is_audited", [False, True])
@pytest.mark.parametrize("verdict_ms", [0, 3 * WINDOW_MS])
def test_deposit_returns_one_window_late_and_nobody_gains(driver, is_audited, verdict_ms):
    turn_id = driver.complete_turn()
    if is_audited:
        driver.report_audit(turn_id)
    challenge_id = driver.start_challenge(turn_id, evidence="trigger")
    driver.start_challenge(turn_id, SUCCESSOR)
    driver.advance_time(verdict_ms)
    driver.report_challenge(challenge_id, is_upheld=True)
    assert driver.state.head.restored_version == 0
    assert driver.get_balance(CHALLENGER) == driver.get_balance(SUCCESSOR) == INITIAL_BALANCE
    assert get_refusal_code(driver.report_audit(turn_id)) is ErrorCode.STATE_CONFLICT

    release_ms = max(verdict_ms, WINDOW_MS) + WINDOW_MS
    driver.advance_time(release_ms - verdict_ms - 1)
    receipt = create_turn_receipt(driver.state.turns[turn_id])
    assert (receipt.is_final, receipt.reward, receipt.release_ms) == (False, 0, release_ms)
    assert "A challenge undid" in receipt.summary
    assert create_statement(driver.state, HOLDER.public_key).locked == DEPOSIT
    driver.advance_time(1)
    assert driver.get_settlement(turn_id) == VOIDED
    assert (driver.get_balance(HOLDER), driver.state.tickets) == (INITIAL_BALANCE, {})
    assert (driver.get_books().reward_pool, driver.get_books().forfeited_pool) == (INITIAL_POOL, 0)
    assert list_violations(driver) == []
    run_oracle(driver)
    verify_ledger(driver.export_lines())


def test_restore_does_not_bring_the_turn_back(driver):
    for key in HOLDER, SUCCESSOR:
        driver.complete_turn(key)
    driver.report_challenge(driver.start_challenge(1, evidence="trigger"), is_upheld=True)
    driver.report_undo()
    driver.send(OPERATOR, commands.RevertVersion(3, ""))
    assert driver.state.next_undo.version == 1


def test_closing_the_network_returns_the_deposit(driver):
    turn_id = driver.complete_turn()
    driver.report_challenge(driver.start_challenge(turn_id, evidence="trigger"), is_upheld=True)
    driver.send(OPERATOR, commands.CloseNetwork(""))
    assert driver.get_settlement(turn_id) == VOIDED


def test_turn_of_retired_rules_is_undone_without_a_forfeit():
    with LedgerDriver.create_retired() as driver:
        turn_id = driver.complete_turn()
    driver.report_challenge(driver.start_challenge(turn_id), is_upheld=True)
    driver.advance_time(2 * WINDOW_MS)
    assert (driver.get_settlement(turn_id), driver.state.head.restored_version) == (VOIDED, 0)
    assert driver.get_balance(CHALLENGER) == INITIAL_BALANCE
    assert list_violations(driver) == []
