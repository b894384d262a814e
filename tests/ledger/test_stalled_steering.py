"""Steering without a new version, and after a restore (F1761)."""

import pytest
from msgspec.structs import replace

from mirelay.ledger.overview import create_network_status
from mirelay.protocol import commands
from mirelay.protocol.api import JobKind
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.stalls import list_stalls
from mirelay.protocol.steering import Steering
from mirelay.scheduling.jobs import JobTable
from tests.ledger.driver import HOLDER, OPERATOR, VALIDATORS, LedgerDriver, get_refusal_code
from tests.support.ledger.refusal_rates import add_accounts, run_turns
from tests.support.ledger.steering import add_versions
from tests.support.operator.diagnosis import REPLICA, SCHEDULER


def withdraw_turns(driver, keys, cause=commands.WithdrawalCause.SELF_CHECK):
    for key in keys:
        driver.send(key, commands.WithdrawTurn(driver.start_turn(key), cause))
        driver.advance_time(60_000)


def take_job(driver):
    return JobTable(driver.state).take_job(0, 0, (JobKind.STEERING,))


def report_halved_rate(driver, turn_id):
    state = driver.state
    factor = state.steering.rate_factor_micros // 2
    steering = replace(state.steering, version=state.head.version, rate_factor_micros=factor)
    revisions = state.steering_revision + 1, state.recipe_revision
    report = commands.ReportSteering(turn_id, driver.hash_turn(turn_id), *revisions, steering)
    return driver.send(VALIDATORS[0], report)


@pytest.mark.parametrize("version_count", [0, 2])
@pytest.mark.parametrize("failure", ["one account", "new accounts", "refusals"])
def test_each_third_failure_on_the_head_makes_a_report_due(driver, version_count, failure):
    add_versions(driver, version_count)
    (holder,) = add_accounts(driver, 1)
    for expected_factor in (1 / 2, 1 / 4):
        for _ in range(3):
            assert take_job(driver) is None
            if failure == "refusals":
                run_turns(driver, [holder], "r")
            else:
                withdraw_turns(
                    driver, [holder if failure == "one account" else driver.add_account()]
                )
        report_halved_rate(driver, turn_id := take_job(driver).turn.turn_id)
        assert driver.state.steering.rate_factor == expected_factor
        assert get_refusal_code(report_halved_rate(driver, turn_id)) is ErrorCode.STATE_CONFLICT


def test_stopped_turns_and_failures_before_a_version_are_not_counted(driver):
    withdraw_turns(driver, add_accounts(driver, 3), commands.WithdrawalCause.STOPPED)
    assert take_job(driver) is None
    withdraw_turns(driver, add_accounts(driver, 3))
    turn_id = take_job(driver).turn.turn_id
    add_versions(driver, 1)
    assert take_job(driver) is None
    assert get_refusal_code(report_halved_rate(driver, turn_id)) is ErrorCode.STATE_CONFLICT


def test_wording_that_the_rule_reads_is_unchanged(driver):
    withdraw_turns(driver, [HOLDER])
    expected = "The contributor withdrew because the turn failed the self-check."
    assert driver.state.turns[1].settlement.explanation == expected


def test_network_whose_turns_all_fail_reports_it_and_halves_its_rate():
    driver = LedgerDriver.create_funded()
    withdraw_turns(driver, add_accounts(driver, 12))
    stalls = list_stalls([REPLICA], create_network_status(driver.state), SCHEDULER)
    assert stalls[0].code == "turns_failing"
    report_halved_rate(driver, take_job(driver).turn.turn_id)
    assert driver.state.steering.rate_factor == 1 / 2


def halve_rate_twice(driver):
    for factor in (2, 4):
        add_versions(driver, 4)
        driver.report_steering(rate_factor_micros=1_000_000 // factor, limits_json=str(factor))


@pytest.mark.parametrize(("version", "expected_revision"), [(4, 0), (5, 1), (9, 2)])
def test_revert_returns_to_the_record_of_the_surviving_lineage(version, expected_revision):
    driver = LedgerDriver.create_funded()
    halve_rate_twice(driver)
    add_versions(driver, 1)
    driver.send(OPERATOR, commands.RevertVersion(version, ""))
    assert driver.state.head.restored_version == version - 1
    assert driver.state.steering == driver.state.steering_history[expected_revision]


def test_revert_keeps_the_record_of_a_recipe_change(driver):
    halve_rate_twice(driver)
    driver.change_recipe(steering=Steering(version=8))
    add_versions(driver, 8)
    driver.report_steering(rate_factor_micros=500_000, limits_json="3")
    driver.send(OPERATOR, commands.RevertVersion(6, ""))
    assert driver.state.steering == Steering()
    add_versions(driver, 1)
    assert take_job(driver).turn.version == 18
