"""Failures cost time and no credits. The turn duration is 1,000 ms."""

import pytest

from mirelay.ledger.books import LedgerInvariantError
from mirelay.protocol import commands, events
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.records import Outcome
from tests.ledger.driver import DEPOSIT, HOLDER, INITIAL_BALANCE, WINDOW_MS
from tests.support.known_bugs import expect_failure


def expire_turn(driver):
    driver.apply(commands.ExpireTurn(turn_id := driver.start_turn(), ()))
    return driver.state.turns[turn_id]


def refuse_turn(driver):
    driver.submit_turn(HOLDER, turn_id := driver.start_turn())
    driver.report_gate(turn_id, GateDecision.REFUSE)
    return driver.state.turns[turn_id]


@pytest.mark.parametrize("fail_turn", [expire_turn, refuse_turn, lambda item: item.withdraw_turn()])
def test_repeated_failures_delay_the_whole_deposit_and_defer_the_account(driver, fail_turn):
    assert fail_turn(driver).settlement.refunded == DEPOSIT
    for delay_s, deferral_s in [(1, 4), (2, 16), (4, 64), (8, 256), (16, 1024), (16, 1024)]:
        assert not driver.state.is_deferred(HOLDER.public_key)
        turn_id = fail_turn(driver).turn_id
        assert driver.get_books().reserved_rewards == 0
        assert not driver.advance_time(1000 * delay_s - 1).events
        driver.advance_time(1)
        assert driver.get_settlement(turn_id) == (Outcome.ABANDONED, 0, DEPOSIT, 0)
        driver.advance_time(1000 * (deferral_s - delay_s) - 1)
        assert driver.state.is_deferred(HOLDER.public_key)
        driver.advance_time(1)
    assert driver.get_balance(HOLDER) == INITIAL_BALANCE


def test_accepted_turn_ends_the_deferral_and_the_count(driver):
    driver.withdraw_turn()
    driver.withdraw_turn()
    driver.complete_turn()
    assert not driver.state.is_deferred(HOLDER.public_key)
    driver.advance_time(1000)
    assert driver.withdraw_turn().deferral is None


@expect_failure("F1811: each accepted turn resets the count of failures")
def test_account_that_stalls_every_second_turn_is_deferred(driver):
    deferrals = []
    for _ in range(16):
        driver.report_audit(driver.complete_turn())
        deferrals.append(expire_turn(driver).deferral)
        driver.advance_time(20_000)
    assert any(deferrals)


def test_voided_turn_neither_counts_nor_resets_the_count(driver):
    driver.void_turn(driver.start_turn())
    assert driver.withdraw_turn().deferral is None
    driver.void_turn(driver.start_turn())
    assert driver.withdraw_turn().release_ms == 1000


@pytest.mark.parametrize("missing", ["acceptance", "audit", "window", "verdict"])
def test_events_alone_cannot_pay_a_turn_early(driver, missing):
    turn_id = driver.start_turn() if missing == "acceptance" else driver.complete_turn()
    if missing == "verdict":
        driver.start_challenge(turn_id)
    if missing != "audit":
        driver.report_audit(turn_id)
    driver.advance_time(WINDOW_MS - (missing == "window"))
    event = events.TurnClosed(turn_id, Outcome.PAID, "checks_passed", 1, DEPOSIT, 0, reasons=())
    with pytest.raises(LedgerInvariantError, match=r"cannot follow|precedes the end"):
        driver.state.apply_event(event)
