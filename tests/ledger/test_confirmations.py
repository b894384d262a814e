"""No deposit is forfeited on one statistical test. `gate_timeout_ms` is 1,000."""

import pytest

from mirelay.protocol import commands
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.network import Role
from mirelay.protocol.records import Outcome, TurnRole
from tests.ledger.driver import (
    CHALLENGER,
    DEPOSIT,
    HOLDER,
    INITIAL_BALANCE,
    SUCCESSOR,
    WINDOW_MS,
    LedgerDriver,
    get_refusal_code,
)
from tests.support.findings import HARM

REJECTED = (Outcome.REJECTED, 0, 0, DEPOSIT)
UNCONFIRMED = (Outcome.ABANDONED, 0, DEPOSIT - 10, 10)


def refuse_turn(driver, held_ms=0):
    turn_id = driver.start_turn()
    driver.send(SUCCESSOR, commands.JoinQueue())
    driver.advance_time(held_ms)
    driver.submit_turn(HOLDER, turn_id)
    driver.report_gate(turn_id, GateDecision.REFUSE)


@pytest.mark.parametrize(("finding", "expected"), [(HARM, REJECTED), (None, UNCONFIRMED)])
def test_refusal_promotes_the_successor_before_the_confirmation(finding, expected):
    driver = LedgerDriver.create_funded(pipeline_depth=2)
    for key in (HOLDER, SUCCESSOR):
        driver.start_turn(key)
    driver.submit_turn(HOLDER, 1)
    driver.report_gate(1, GateDecision.REFUSE)
    assert (driver.state.turns[2].role, driver.get_settlement(1)) == (TurnRole.HOLDER, None)
    assert get_refusal_code(driver.report_gate(1)) is ErrorCode.STATE_CONFLICT
    driver.report_confirmation(1, finding)
    assert driver.get_settlement(1) == expected
    assert driver.state.turns[1].submission.segments[0].hash not in driver.state.public_blob_hashes


def test_validator_confirms_its_own_finding_only_after_the_others_had_their_time(driver):
    refuse_turn(driver)
    driver.advance_time(999)
    entry = driver.report_confirmation(1, validator_index=0)
    assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT
    driver.advance_time(1)
    driver.report_confirmation(1, validator_index=0)
    assert driver.get_settlement(1) == REJECTED


def test_only_validator_confirms_at_once(driver):
    del driver.state.members[Role.VALIDATOR, 1]
    refuse_turn(driver)
    driver.report_confirmation(1, validator_index=0)
    assert driver.get_settlement(1) == REJECTED


def test_refusal_without_any_validator_forfeits_no_deposit(driver):
    refuse_turn(driver)
    assert not driver.advance_time(1999).events
    driver.advance_time(1)
    assert driver.get_settlement(1) == UNCONFIRMED
    assert get_refusal_code(driver.report_confirmation(1)) is ErrorCode.TURN_CLOSED


@pytest.mark.parametrize(
    ("held_ms", "expected_fee"), [(1000, 10), (1500, 10), (1900, 80), (2000, 100)]
)
def test_refused_turn_pays_for_lateness_beyond_half_of_the_slack(driver, held_ms, expected_fee):
    refuse_turn(driver, held_ms)
    driver.advance_time(500)
    driver.report_confirmation(1, None)
    assert driver.get_settlement(1) == (Outcome.ABANDONED, 0, DEPOSIT - expected_fee, expected_fee)


def test_confirmation_requires_a_first_finding(driver):
    challenge_id = driver.start_challenge(driver.complete_turn())
    for item in (None, challenge_id):
        entry = driver.report_confirmation(1, challenge_id=item)
        assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT


def test_unconfirmed_challenge_costs_neither_party_anything(driver):
    challenge_id = driver.start_challenge(driver.complete_turn())
    driver.report_audit(1)
    driver.report_first_test(challenge_id, is_supported=True)
    repetition = driver.report_first_test(challenge_id, is_supported=True)
    assert get_refusal_code(repetition) is ErrorCode.STATE_CONFLICT
    assert not driver.advance_time(WINDOW_MS).events
    driver.report_confirmation(1, None, challenge_id=challenge_id)
    assert driver.get_settlement(1) == (Outcome.PAID, 100, DEPOSIT, 0)
    assert driver.get_balance(CHALLENGER) == INITIAL_BALANCE
