"""A gate that fails many accounts stops charging them, and the status reports it."""

import itertools
import json

import pytest

from mirelay.ledger.overview import create_network_status
from mirelay.protocol import commands
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.stalls import list_stalls
from mirelay.simulation.checker.books import check_outcome_amounts
from mirelay.simulation.checker.ledger_view import LedgerView
from tests.ledger.driver import HOLDER, LedgerDriver
from tests.operator.test_diagnosis import REPLICA, SCHEDULER


@pytest.fixture
def driver():
    return LedgerDriver.create_funded(window_ms=1)


def run_turns(driver, keys, verdicts):
    """`verdicts` has an "r" for each refusal and an "a" for each acceptance. Return the fees."""
    fees = []
    for key, verdict in zip(itertools.cycle(keys), verdicts):
        if verdict == "a":
            driver.report_audit(driver.complete_turn(key), score_micros=0)
            driver.advance_time(1)
            continue
        driver.submit_turn(key, turn_id := driver.start_turn(key))
        driver.report_gate(turn_id, GateDecision.REFUSE)
        driver.report_confirmation(turn_id, finding=None)
        fees.append(driver.state.turns[turn_id].settlement.forfeited)
    view = LedgerView([json.loads(line) for line in driver.export_lines()])
    assert list(check_outcome_amounts(view, None)) == []
    return fees


def add_accounts(driver, count):
    return [driver.add_account(balance=5000) for _ in range(count)]


def list_stall_codes(driver):
    stalls = list_stalls([REPLICA], create_network_status(driver.state), SCHEDULER)
    return [stall.code for stall in stalls if stall.code.startswith("gate_")]


def test_gate_that_refuses_every_turn_stops_charging_until_one_passes(driver):
    assert run_turns(driver, add_accounts(driver, 20), "r" * 20) == [10] * 11 + [0] * 9
    assert list_stall_codes(driver) == ["gate_refusals"]
    assert run_turns(driver, [HOLDER], "ar") == [10]
    assert list_stall_codes(driver) == []


def test_waiver_and_stall_outlast_retries_until_a_turn_passes(driver):
    keys = add_accounts(driver, 5)
    assert run_turns(driver, keys, "r" * 45) == [10] * 11 + [0] * 34
    assert list_stall_codes(driver) == ["gate_refusals"]
    assert run_turns(driver, keys, "arr") == [10, 10]


def test_three_accounts_that_are_always_refused_are_a_stall(driver):
    run_turns(driver, add_accounts(driver, 3), "r" * 12)
    assert list_stall_codes(driver) == ["gate_refusals"]


def test_three_accounts_that_are_always_refused_stop_paying(driver):
    assert run_turns(driver, add_accounts(driver, 3), "r" * 18)[-1] == 0


@pytest.mark.parametrize("account_count", [2, 3, 4])
def test_waiver_has_the_same_price_for_any_number_of_accounts(driver, account_count):
    keys = add_accounts(driver, account_count)
    assert run_turns(driver, keys, "r" * 60) == [10] * 11 + [0] * 49
    assert list_stall_codes(driver) == ["gate_refusals"]
    assert run_turns(driver, keys, "a" + "r" * 11) == [10] * 11


def test_one_account_cannot_start_a_waiver_with_the_refusals_of_a_stranger(driver):
    cheater, stranger = add_accounts(driver, 2)
    assert run_turns(driver, [cheater] * 20 + [stranger] * 3, "r" * 43) == [10] * 43


def test_gate_that_refuses_a_third_stops_charging(driver):
    assert run_turns(driver, add_accounts(driver, 7), "aar" * 60) == [10] * 31 + [0] * 29
    assert list_stall_codes(driver) == ["gate_refusals"]
    driver.change_recipe()
    assert list_stall_codes(driver) == []


def test_rules_2_report_the_stall_and_keep_their_fees():
    driver = LedgerDriver.create_funded(rules_version=2)
    assert run_turns(driver, add_accounts(driver, 14), "r" * 14) == [10] * 14
    assert list_stall_codes(driver) == ["gate_refusals"]


@pytest.mark.parametrize(
    ("account_count", "verdicts"),
    [
        pytest.param(1, "r" * 60, id="one alone"),
        pytest.param(20, "ar" * 80, id="ten with half"),
        pytest.param(2, "aarrrrrr" * 10, id="two that also train"),
        pytest.param(150, "aaaar" * 30, id="a fifth with new accounts"),
    ],
)
def test_cheaters_keep_paying(driver, account_count, verdicts):
    assert set(run_turns(driver, add_accounts(driver, account_count), verdicts)) == {10}


def test_three_cheaters_keep_paying_while_any_turn_passes(driver):
    keys = [*add_accounts(driver, 3) * 3, HOLDER]
    assert run_turns(driver, keys, ("r" * 9 + "a") * 7) == [10] * 63


def test_waiver_covers_neither_a_repeater_nor_a_delay_nor_a_forfeit(driver):
    repeater, staller, poisoner = add_accounts(driver, 3)
    run_turns(driver, add_accounts(driver, 32), "r" * 32 + "a")
    assert run_turns(driver, [repeater], "rrrrr") == [0, 0, 0, 10, 10]
    for key, options, cost in ((staller, {"finding": None}, 100), (poisoner, {}, 400)):
        turn_id = driver.start_turn(key)
        driver.send(HOLDER, commands.JoinQueue())
        driver.advance_time(driver.state.turns[turn_id].deadline_ms - driver.state.time_ms)
        driver.submit_turn(key, turn_id)
        driver.report_gate(turn_id, GateDecision.REFUSE)
        driver.report_confirmation(turn_id, **options)
        assert driver.state.turns[turn_id].settlement.forfeited == cost


def test_gate_timeouts_are_a_stall_until_the_timeout_rises(driver):
    for _ in range(3):
        assert list_stall_codes(driver) == []
        driver.submit_turn(HOLDER, turn_id := driver.start_turn())
        driver.apply(commands.VoidTurn(turn_id, ()), elapsed_ms=1000)
    assert list_stall_codes(driver) == ["gate_timeouts"]
    driver.change_parameters(gate_timeout_ms=5000)
    assert list_stall_codes(driver) == []
