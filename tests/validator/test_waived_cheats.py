"""Refusals without a fee must not waive the fee of a cheat."""

import json

import pytest

from mirelay.protocol import commands
from mirelay.protocol.reasons import Reason
from mirelay.simulation.checker.books import check_outcome_amounts
from mirelay.simulation.checker.ledger_view import LedgerView
from tests.ledger.driver import VALIDATORS, WINDOW_MS, LedgerDriver

NEAR_LIMIT_VALUES = {"is_inconclusive": 1, "is_near_limit": 1}


def list_refusal_fees(findings):
    """Refuse a turn of a new account for each of `findings`, after an accepted turn."""
    driver, fees = LedgerDriver.create_funded(), []
    for finding in findings:
        driver.report_audit(driver.complete_turn(driver.add_account()), score_micros=0)
        driver.advance_time(WINDOW_MS)
        turn_id = driver.start_turn(key := driver.add_account())
        driver.submit_turn(key, turn_id)
        driver.send(VALIDATORS[0], commands.ReportGate(turn_id, driver.hash_turn(turn_id), finding))
        driver.report_confirmation(turn_id, finding=None)
        fees.append(driver.state.turns[turn_id].settlement.forfeited)
    view = LedgerView([json.loads(line) for line in driver.export_lines()])
    assert list(check_outcome_amounts(view, None)) == []
    return fees


@pytest.mark.parametrize(
    ("free_code", "cheat_code"),
    [
        ("copied_delta", "copied_delta"),
        ("copied_delta", "no_benefit"),
        ("harm", "copied_delta"),
        pytest.param(
            "harm",
            "no_benefit",
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="F406: 32 refusals without a fee waive the fee of noise and poison",
            ),
        ),
    ],
)
def test_free_refusals_do_not_waive_the_fee_of_a_cheat(free_code, cheat_code):
    findings = [Reason(free_code, NEAR_LIMIT_VALUES)] * 40 + [Reason(cheat_code)]
    assert list_refusal_fees(findings)[-1] == 10


def test_gate_that_charges_half_of_all_turns_as_copies_stops_charging():
    assert list_refusal_fees([Reason("copied_delta")] * 34) == [10] * 31 + [0] * 3
