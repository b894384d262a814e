"""Parameter changes, exclusions, closing and payout batches."""

import pytest

from mirelay.ledger.rules.administration import find_overdue_turns
from mirelay.ledger.rules.eligibility import find_poll_refusal
from mirelay.protocol import commands
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.network import CLIENT_VERSION
from mirelay.protocol.records import Outcome
from tests.ledger.driver import (
    BOND,
    CHALLENGER,
    CONTRIBUTORS,
    DEPOSIT,
    HOLDER,
    INITIAL_BALANCE,
    MAX_REWARD,
    MAX_UPLOAD_BYTES,
    OPERATOR,
    SUCCESSOR,
    WINDOW_MS,
    LedgerDriver,
    get_refusal_code,
)


@pytest.fixture
def driver():
    return LedgerDriver.create_funded()


def get_poll_code(driver, key, client_version=CLIENT_VERSION):
    refusal = find_poll_refusal(driver.state, key.public_key, client_version)
    return refusal and refusal.code


def test_open_turn_keeps_its_terms_and_the_next_has_the_new_ones(driver):
    first_id = driver.start_turn(HOLDER)
    driver.change_parameters(deposit=600, max_reward=7, window_ms=1, max_upload_bytes=100)
    driver.submit_turn(HOLDER, first_id, MAX_UPLOAD_BYTES)
    driver.report_gate(first_id)
    driver.report_audit(first_id)
    second_id = driver.complete_turn(SUCCESSOR)
    driver.report_audit(second_id)
    driver.advance_time(WINDOW_MS - 1)
    assert driver.get_settlement(first_id) is None
    assert driver.get_settlement(second_id) == (Outcome.PAID, 7, 600, 0)
    driver.advance_time(1)
    assert driver.get_settlement(first_id) == (Outcome.PAID, MAX_REWARD, DEPOSIT, 0)


def test_challenge_award_is_half_of_the_deposit_that_the_turn_locked(driver):
    challenge_id = driver.start_challenge(driver.complete_turn())
    driver.change_parameters(deposit=10 * DEPOSIT)
    driver.report_challenge(challenge_id, is_upheld=True)
    assert driver.get_balance(CHALLENGER) == INITIAL_BALANCE + DEPOSIT // 2


def test_stale_revision_and_calibrated_parameters_are_refused(driver):
    stale_request = commands.ChangeParameters(1, driver.state.parameters, "")
    driver.change_parameters(deposit=500)
    for entry in (
        driver.send(OPERATOR, stale_request),
        driver.change_parameters(centibits_per_parameter=1),
    ):
        assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT
    assert get_refusal_code(driver.send(HOLDER, stale_request)) is ErrorCode.UNAUTHORIZED


def test_higher_deposit_suspends_a_ticket_until_it_is_accepted(driver):
    driver.send(HOLDER, commands.JoinQueue())
    ticket = driver.state.tickets[HOLDER.public_key]
    driver.change_parameters(deposit=DEPOSIT + 1)
    assert get_poll_code(driver, HOLDER) is ErrorCode.DEPOSIT_NOT_AGREED
    for entry in (driver.assign_turn(HOLDER), driver.send(SUCCESSOR, commands.JoinQueue(DEPOSIT))):
        assert get_refusal_code(entry) is ErrorCode.DEPOSIT_NOT_AGREED
    driver.send(HOLDER, commands.JoinQueue(DEPOSIT + 1))
    assert driver.state.tickets[HOLDER.public_key] == ticket
    assert driver.state.turns[driver.start_turn(HOLDER)].deposit == DEPOSIT + 1


def test_agreed_deposit_that_the_balance_cannot_cover_is_not_assigned(driver):
    driver.send(HOLDER, commands.JoinQueue(2 * INITIAL_BALANCE))
    driver.change_parameters(deposit=INITIAL_BALANCE + 1)
    assert get_poll_code(driver, HOLDER) is ErrorCode.INSUFFICIENT_FUNDS
    assert get_refusal_code(driver.assign_turn(HOLDER)) is ErrorCode.INSUFFICIENT_FUNDS


def test_outdated_client_gets_no_ticket_but_finishes_its_turn(driver):
    driver.start_turn(HOLDER)
    driver.change_parameters(min_client_version=CLIENT_VERSION + 1)
    assert get_poll_code(driver, HOLDER) is None
    assert get_poll_code(driver, SUCCESSOR) is ErrorCode.CLIENT_OUTDATED
    assert (
        get_refusal_code(driver.send(SUCCESSOR, commands.JoinQueue())) is ErrorCode.CLIENT_OUTDATED
    )
    driver.send(SUCCESSOR, commands.JoinQueue(client_version=CLIENT_VERSION + 1))
    assert SUCCESSOR.public_key in driver.state.tickets
    assert get_poll_code(driver, SUCCESSOR, client_version=CLIENT_VERSION + 1) is None


def test_excluded_account_is_paid_and_withdraws_but_neither_queues_nor_challenges(driver):
    turn_id = driver.complete_turn(HOLDER)
    driver.send(HOLDER, commands.JoinQueue())
    driver.set_excluded(HOLDER)
    assert not driver.state.tickets
    for request in (commands.JoinQueue(), commands.OpenChallenge(turn_id, BOND)):
        assert get_refusal_code(driver.send(HOLDER, request)) is ErrorCode.ACCOUNT_EXCLUDED
    driver.report_audit(turn_id)
    driver.advance_time(WINDOW_MS)
    driver.send(HOLDER, commands.WithdrawCredits(INITIAL_BALANCE + MAX_REWARD, ""))
    assert driver.get_books().withdrawn == INITIAL_BALANCE + MAX_REWARD

    driver.set_excluded(HOLDER, False)
    driver.redeem_voucher(HOLDER, DEPOSIT)
    assert driver.start_turn(HOLDER) == 2
    assert get_refusal_code(driver.set_excluded(HOLDER, False)) is ErrorCode.STATE_CONFLICT


def test_voided_turn_of_an_excluded_account_issues_no_ticket(driver):
    turn_id = driver.start_turn(HOLDER)
    driver.set_excluded(HOLDER)
    driver.void_turn(turn_id)
    assert (driver.state.tickets, driver.get_balance(HOLDER)) == ({}, INITIAL_BALANCE)


def test_closing_pays_earned_rewards_and_returns_every_deposit_and_bond():
    driver = LedgerDriver.create_funded()
    audited_id, challenged_id = driver.complete_turn(HOLDER), driver.complete_turn(SUCCESSOR)
    driver.report_audit(audited_id)
    driver.start_challenge(challenged_id)
    training_id = driver.start_turn(HOLDER)
    driver.send(CHALLENGER, commands.JoinQueue())
    driver.send(OPERATOR, commands.CloseNetwork("Finished."))
    assert driver.get_settlement(training_id) == (Outcome.VOIDED, 0, DEPOSIT, 0)
    assert (driver.get_settlement(audited_id), driver.state.tickets) == (None, {})

    driver.advance_time(WINDOW_MS + driver.state.parameters.gate_timeout_ms - 1)
    assert driver.get_settlement(audited_id) == (Outcome.PAID, MAX_REWARD, DEPOSIT, 0)
    early_commands = find_overdue_turns(driver.state, driver.state.time_ms + 1)
    assert get_refusal_code(driver.apply(*early_commands)) is ErrorCode.STATE_CONFLICT
    assert driver.get_settlement(challenged_id) is None
    driver.apply(*early_commands, elapsed_ms=1)
    assert driver.get_settlement(challenged_id) == (Outcome.VOIDED, 0, DEPOSIT, 0)
    for key in CONTRIBUTORS:
        driver.send(key, commands.WithdrawCredits(driver.get_balance(key), ""))
    books = driver.get_books()
    assert books.withdrawn == len(CONTRIBUTORS) * INITIAL_BALANCE + MAX_REWARD
    assert books.funded == books.withdrawn + books.reward_pool


def test_closing_is_final(driver):
    driver.send(OPERATOR, commands.CloseNetwork(""))
    for entry in (
        driver.send(HOLDER, commands.JoinQueue()),
        driver.send(OPERATOR, commands.FundPool(1)),
        driver.send(OPERATOR, commands.SetPaused(False)),
        driver.send(OPERATOR, commands.CloseNetwork("")),
        driver.change_parameters(deposit=500),
    ):
        assert get_refusal_code(entry) is ErrorCode.NETWORK_CLOSED


def test_assignment_respects_the_limit_of_the_polling_device(driver):
    driver.send(HOLDER, commands.JoinQueue(2 * DEPOSIT))
    entry = driver.apply(commands.AssignTurn(HOLDER.public_key, 0, max_deposit=DEPOSIT - 1))
    assert get_refusal_code(entry) is ErrorCode.DEPOSIT_NOT_AGREED
