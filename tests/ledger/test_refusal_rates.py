"""The status reports a gate that fails many accounts."""

import pytest

from mirelay.ledger.overview import create_network_status
from mirelay.protocol import commands
from mirelay.protocol.stalls import list_stalls
from tests.ledger.driver import HOLDER, LedgerDriver
from tests.support.ledger.refusal_rates import add_accounts, run_turns
from tests.support.operator.diagnosis import REPLICA, SCHEDULER


@pytest.fixture
def driver():
    return LedgerDriver.create_funded(window_ms=1)


def list_stall_codes(driver):
    stalls = list_stalls([REPLICA], create_network_status(driver.state), SCHEDULER)
    return [stall.code for stall in stalls if stall.code.startswith("gate_")]


@pytest.mark.parametrize("account_count", [2, 3, 20])
def test_gate_that_refuses_every_turn_is_a_stall_until_one_passes(driver, account_count):
    keys = add_accounts(driver, account_count)
    run_turns(driver, keys, "r" * 11)
    assert list_stall_codes(driver) == []
    run_turns(driver, keys, "r")
    assert list_stall_codes(driver) == ["gate_refusals"]
    run_turns(driver, [HOLDER], "ar")
    assert list_stall_codes(driver) == []


def test_gate_that_refuses_a_third_is_a_stall_until_the_recipe_changes(driver):
    run_turns(driver, add_accounts(driver, 7), "aar" * 60)
    assert list_stall_codes(driver) == ["gate_refusals"]
    driver.change_recipe()
    assert list_stall_codes(driver) == []


@pytest.mark.parametrize(
    ("account_count", "verdicts"),
    [
        pytest.param(1, "r" * 60, id="one alone"),
        pytest.param(20, "ar" * 80, id="ten with half"),
        pytest.param(2, "aarrrrrr" * 10, id="two that also train"),
        pytest.param(150, "aaaar" * 30, id="a fifth with new accounts"),
    ],
)
def test_cheaters_are_no_stall(driver, account_count, verdicts):
    run_turns(driver, add_accounts(driver, account_count), verdicts)
    assert list_stall_codes(driver) == []


def test_gate_timeouts_are_a_stall_until_the_timeout_rises(driver):
    for _ in range(3):
        assert list_stall_codes(driver) == []
        driver.submit_turn(HOLDER, turn_id := driver.start_turn())
        driver.apply(commands.VoidTurn(turn_id, ()), elapsed_ms=1000)
    assert list_stall_codes(driver) == ["gate_timeouts"]
    driver.change_parameters(gate_timeout_ms=5000)
    assert list_stall_codes(driver) == []
