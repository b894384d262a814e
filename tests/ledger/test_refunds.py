"""A replica that was cut off gets a fee refunded, and nobody else can."""

import json

import pytest
from msgspec.structs import replace

from mirelay.ledger.statement import create_statement
from mirelay.ledger.verification import verify_ledger
from mirelay.protocol import commands
from mirelay.simulation.checker.books import check_settlement_transfers
from mirelay.simulation.checker.ledger_view import LedgerView
from tests.ledger.driver import (
    DEPOSIT,
    HOLDER,
    OPERATOR,
    REPLICA,
    SUCCESSOR,
    UNREGISTERED,
    VALIDATORS,
    LedgerDriver,
    get_refusal_code,
)

START_MS, END_MS, LEASE_MS = 10_000, 15_000, 500


def expire_turn(driver, key=HOLDER):
    """Return the request that refunds the fee of 100."""
    driver.advance_time(START_MS)
    turn_id = driver.start_turn(key)
    driver.send(SUCCESSOR, commands.JoinQueue())
    driver.apply(commands.ExpireTurn(turn_id, ()), elapsed_ms=END_MS - START_MS)
    assert driver.get_settlement(turn_id) == ("abandoned", 0, DEPOSIT - 100, 100)
    return commands.RefundFee(key.public_key, START_MS, START_MS, turn_id)


@pytest.mark.parametrize("sponsored_amount", [30, DEPOSIT])
def test_refund_restores_both_balances_once(driver, sponsored_amount):
    driver.redeem_voucher(UNREGISTERED, sponsored_amount, is_sponsored=True)
    driver.redeem_voucher(UNREGISTERED, 1000)
    request = expire_turn(driver, UNREGISTERED)
    driver.send(REPLICA, request)
    assert get_refusal_code(driver.send(REPLICA, request)) == "state_conflict"
    assert driver.get_settlement(1) == ("abandoned", 0, DEPOSIT, 0)
    assert driver.get_sponsored_balance(UNREGISTERED) == sponsored_amount
    assert (driver.get_balance(UNREGISTERED), driver.get_books().forfeited_pool) == (1000, 0)
    statement = create_statement(driver.state, UNREGISTERED.public_key)
    assert (statement.forfeited_deposits, statement.challenge_awards) == (0, 0)
    assert "The fee was returned" in statement.recent_receipts[0].reason
    assert statement.recent_receipts[0].summary.endswith("and it cost you nothing.")
    verify_ledger(lines := driver.export_lines())
    view = LedgerView([json.loads(line) for line in lines])
    assert list(check_settlement_transfers(view, None)) == []


@pytest.mark.parametrize("signer", [HOLDER, OPERATOR, VALIDATORS[0]])
def test_only_a_replica_may_refund(driver, signer):
    assert get_refusal_code(driver.send(signer, expire_turn(driver))) == "unauthorized"


def test_rules_2_refund_nothing():
    driver = LedgerDriver.create_funded(rules_version=2)
    assert get_refusal_code(driver.send(REPLICA, expire_turn(driver))) == "unauthorized"


@pytest.mark.parametrize(
    ("changes", "expected_fee"),
    [
        ({"seen_time_ms": START_MS - LEASE_MS}, 0),
        ({"seen_time_ms": START_MS - LEASE_MS - 1}, 100),
        ({"seen_time_ms": END_MS + 1}, 100),
        ({"min_arrival_ms": END_MS + LEASE_MS}, 0),
        ({"min_arrival_ms": END_MS + LEASE_MS + 1}, 100),
        ({"min_turn_id": 2}, 100),
        ({"account_id": SUCCESSOR.public_key}, 100),
    ],
)
def test_poll_excuses_only_the_turn_of_its_time_and_account(driver, changes, expected_fee):
    driver.send(REPLICA, replace(expire_turn(driver), **changes))
    assert driver.state.turns[1].settlement.forfeited == expected_fee


@pytest.mark.parametrize("decision", [commands.GateDecision.REJECT, commands.GateDecision.REFUSE])
def test_verdict_on_a_submission_is_not_refunded(driver, decision):
    driver.submit_turn(HOLDER, turn_id := driver.start_turn())
    driver.report_gate(turn_id, decision)
    driver.report_confirmation(turn_id, None)
    assert driver.state.turns[turn_id].settlement.forfeited
    entry = driver.send(REPLICA, commands.RefundFee(HOLDER.public_key, 0, 0, 0))
    assert get_refusal_code(entry) == "state_conflict"
