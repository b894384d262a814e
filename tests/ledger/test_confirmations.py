"""No deposit is forfeited on one statistical test. `gate_timeout_ms` is 1,000."""

from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.network import Role
from mirelay.protocol.records import Outcome
from tests.ledger.driver import (
    CHALLENGER,
    DEPOSIT,
    INITIAL_BALANCE,
    WINDOW_MS,
    get_refusal_code,
)

OVERTURNED = (Outcome.OVERTURNED, 0, 0, DEPOSIT)


def support_challenge(driver):
    driver.report_first_test(driver.start_challenge(driver.complete_turn()), is_supported=True)


def test_validator_confirms_its_own_finding_only_after_the_others_had_their_time(driver):
    support_challenge(driver)
    driver.advance_time(999)
    entry = driver.report_confirmation(1, validator_index=0, challenge_id=1)
    assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT
    driver.advance_time(1)
    driver.report_confirmation(1, validator_index=0, challenge_id=1)
    assert driver.get_settlement(1) == OVERTURNED


def test_only_validator_confirms_at_once(driver):
    del driver.state.members[Role.VALIDATOR, 1]
    support_challenge(driver)
    driver.report_confirmation(1, validator_index=0, challenge_id=1)
    assert driver.get_settlement(1) == OVERTURNED


def test_confirmation_requires_a_first_finding(driver):
    challenge_id = driver.start_challenge(driver.complete_turn())
    entry = driver.report_confirmation(1, challenge_id=challenge_id)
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
