"""An inconclusive refusal has no minimum fee, and gives its author no other advantage."""

import json

import pytest

from mirelay.protocol import commands
from mirelay.protocol.reasons import Reason
from mirelay.simulation.checker.books import check_outcome_amounts
from mirelay.simulation.checker.ledger_view import LedgerView
from tests.ledger.driver import HOLDER, VALIDATORS, LedgerDriver
from tests.ledger.test_refusal_rates import list_stall_codes


def refuse_turn(driver, values, is_late=False):
    turn_id = driver.start_turn(key := driver.add_account())
    if is_late:
        driver.send(HOLDER, commands.JoinQueue())
        driver.advance_time(driver.state.turns[turn_id].deadline_ms - driver.state.time_ms)
    driver.submit_turn(key, turn_id)
    finding = Reason("no_benefit", values)
    driver.send(VALIDATORS[0], commands.ReportGate(turn_id, driver.hash_turn(turn_id), finding))
    driver.report_confirmation(turn_id, finding=None)
    return driver.state.turns[turn_id]


@pytest.mark.parametrize(("rules_version", "expected_fees"), [(2, [10, 100]), (3, [0, 100])])
def test_inconclusive_refusal_pays_only_for_lateness(rules_version, expected_fees):
    driver = LedgerDriver.create_funded(rules_version=rules_version)
    turns = [refuse_turn(driver, {"is_inconclusive": 1}, is_late) for is_late in (False, True)]
    assert [turn.settlement.forfeited for turn in turns] == expected_fees


def test_inconclusive_refusals_neither_start_a_waiver_nor_shorten_the_slack(driver):
    for _ in range(40):
        refuse_turn(driver, {"is_inconclusive": 1})
    turn = refuse_turn(driver, {})
    assert turn.settlement.forfeited == 10
    assert turn.deadline_ms - turn.due_ms == driver.state.parameters.slack_ms
    view = LedgerView([json.loads(line) for line in driver.export_lines()])
    assert list(check_outcome_amounts(view, None)) == []


def test_refusals_near_a_limit_start_a_waiver_that_does_not_shorten_the_slack(driver):
    turns = [refuse_turn(driver, {"is_inconclusive": 1, "is_near_limit": 1}) for _ in range(31)]
    turns += [refuse_turn(driver, {}) for _ in range(10)]
    assert {turn.settlement.forfeited for turn in turns} == {0}
    assert turns[-1].deadline_ms - turns[-1].due_ms == driver.state.parameters.slack_ms
    view = LedgerView([json.loads(line) for line in driver.export_lines()])
    assert list(check_outcome_amounts(view, None)) == []


def test_consecutive_refusals_start_a_waiver_only_after_eleven_fees(driver):
    for _ in range(12):
        refuse_turn(driver, {"is_inconclusive": 1, "is_near_limit": 1})
    fees = [refuse_turn(driver, {}).settlement.forfeited for _ in range(13)]
    assert fees == [10] * 11 + [0] * 2
    view = LedgerView([json.loads(line) for line in driver.export_lines()])
    assert list(check_outcome_amounts(view, None)) == []


def test_late_inconclusive_refusal_shortens_the_slack(driver):
    refuse_turn(driver, {"is_inconclusive": 1}, is_late=True)
    turn = refuse_turn(driver, {})
    assert turn.deadline_ms - turn.due_ms < driver.state.parameters.slack_ms


def test_network_with_only_inconclusive_refusals_reports_a_stall(driver):
    for _ in range(40):
        refuse_turn(driver, {"is_inconclusive": 1})
    assert list_stall_codes(driver) == ["gate_refusals"]
