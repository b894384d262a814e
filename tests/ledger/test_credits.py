"""Vouchers, withdrawals, tickets, authorization and idempotency."""

import pytest
from msgspec.structs import replace

from mirelay.ledger.books import Balances, LedgerInvariantError
from mirelay.protocol import commands, events
from mirelay.protocol.entries import Proposal
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.network import Member, Role
from mirelay.protocol.signing import Purpose
from mirelay.protocol.types import MAX_INTEGER
from tests.ledger.driver import (
    DEPOSIT,
    HOLDER,
    INITIAL_BALANCE,
    INITIAL_POOL,
    OPERATOR,
    SUCCESSOR,
    UNREGISTERED,
    VALIDATORS,
    LedgerDriver,
    compute_hash,
    create_key,
    get_events,
    get_refusal_code,
)
from tests.support.findings import HARM


def test_voucher_is_redeemed_once_across_accounts(driver):
    token = driver.create_voucher(50)
    driver.send(UNREGISTERED, token.create_request(UNREGISTERED.public_key))
    for key in (UNREGISTERED, HOLDER):
        request = token.create_request(key.public_key)
        assert get_refusal_code(driver.send(key, request)) is ErrorCode.VOUCHER_REDEEMED
    assert driver.get_balance(UNREGISTERED) == 50


def test_voucher_requires_the_operator_signature_for_this_network(driver):
    valid = driver.create_voucher(50).voucher
    other_network = OPERATOR.sign(compute_hash("other"), Purpose.VOUCHER, commands.Voucher(50))
    altered = replace(valid, payload=valid.payload.replace('"amount":50', '"amount":51'))
    for voucher, expected_code in [
        (driver.create_voucher(50, signer=HOLDER).voucher, ErrorCode.UNAUTHORIZED),
        (other_network, ErrorCode.INVALID_SIGNATURE),
        (altered, ErrorCode.INVALID_SIGNATURE),
        (driver.sign(OPERATOR, commands.FundPool(50)), ErrorCode.INVALID_SIGNATURE),
    ]:
        entry = driver.send(HOLDER, commands.RedeemVoucher(voucher))
        assert get_refusal_code(entry) is expected_code


def test_funded_total_stays_within_exact_json_integers(driver):
    remaining = MAX_INTEGER - driver.get_books().funded
    entry = driver.send(OPERATOR, commands.FundPool(remaining + 1))
    assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT
    driver.send(OPERATOR, commands.FundPool(remaining))
    assert driver.get_books().funded == MAX_INTEGER


def test_withdrawal_is_limited_to_the_balance(driver):
    entry = driver.send(HOLDER, commands.WithdrawCredits(INITIAL_BALANCE + 1, "payee"))
    assert get_refusal_code(entry) is ErrorCode.INSUFFICIENT_FUNDS
    entry = driver.send(HOLDER, commands.WithdrawCredits(INITIAL_BALANCE, "payee"))
    assert get_events(entry, events.CreditsWithdrawn)[0].payout_reference == "payee"
    assert (driver.get_balance(HOLDER), driver.get_books().withdrawn) == (0, INITIAL_BALANCE)


def test_withdrawal_leaves_the_deposit_that_covers_a_ticket(driver):
    driver.send(HOLDER, commands.JoinQueue())
    entry = driver.send(HOLDER, commands.WithdrawCredits(INITIAL_BALANCE - DEPOSIT + 1, ""))
    assert get_refusal_code(entry) is ErrorCode.INSUFFICIENT_FUNDS
    driver.send(HOLDER, commands.WithdrawCredits(INITIAL_BALANCE - DEPOSIT, ""))
    assert driver.get_balance(HOLDER) == DEPOSIT


def test_sponsored_credits_back_a_deposit_and_return_as_sponsored(driver):
    driver.redeem_voucher(UNREGISTERED, DEPOSIT, is_sponsored=True)
    driver.void_turn(driver.start_turn(UNREGISTERED), UNREGISTERED)
    driver.send(UNREGISTERED, commands.LeaveQueue())
    assert driver.get_sponsored_balance(UNREGISTERED) == DEPOSIT
    entry = driver.send(UNREGISTERED, commands.WithdrawCredits(1, ""))
    assert get_refusal_code(entry) is ErrorCode.INSUFFICIENT_FUNDS


def test_ticket_requires_one_deposit(driver):
    driver.redeem_voucher(UNREGISTERED, DEPOSIT - 1)
    entry = driver.send(UNREGISTERED, commands.JoinQueue())
    assert get_refusal_code(entry) is ErrorCode.INSUFFICIENT_FUNDS
    driver.redeem_voucher(UNREGISTERED, 1)
    assert get_events(driver.send(UNREGISTERED, commands.JoinQueue()), events.TicketIssued)


def test_account_has_at_most_one_ticket_or_pending_turn(driver):
    driver.send(HOLDER, commands.JoinQueue())
    assert get_refusal_code(driver.send(HOLDER, commands.JoinQueue())) is ErrorCode.ALREADY_QUEUED
    driver.start_turn(HOLDER)
    assert get_refusal_code(driver.send(HOLDER, commands.JoinQueue())) is ErrorCode.ALREADY_QUEUED
    assert get_refusal_code(driver.send(HOLDER, commands.LeaveQueue())) is ErrorCode.NOT_QUEUED


def test_requeued_ticket_goes_to_the_back_at_no_cost(driver):
    for key in (HOLDER, SUCCESSOR):
        driver.send(key, commands.JoinQueue())
    tickets = driver.state.tickets
    assert tickets[HOLDER.public_key].number < tickets[SUCCESSOR.public_key].number
    driver.apply(commands.RequeueTicket(HOLDER.public_key))
    assert tickets[HOLDER.public_key].number > tickets[SUCCESSOR.public_key].number
    assert driver.get_balance(HOLDER) == INITIAL_BALANCE


@pytest.mark.parametrize(
    ("key", "request_message", "expected_code"),
    [
        (HOLDER, commands.FundPool(1), ErrorCode.UNAUTHORIZED),
        (VALIDATORS[0], commands.SetPaused(True), ErrorCode.UNAUTHORIZED),
        (HOLDER, commands.RevertVersion(1, ""), ErrorCode.UNAUTHORIZED),
        (
            HOLDER,
            commands.ReportGate(1, "0" * 64),
            ErrorCode.UNAUTHORIZED,
        ),
        (OPERATOR, commands.ReportAudit(1, "0" * 64, 0), ErrorCode.UNAUTHORIZED),
        (HOLDER, commands.ReportChallenge(1, "0" * 64, True, HARM), ErrorCode.UNAUTHORIZED),
        (UNREGISTERED, commands.JoinQueue(), ErrorCode.UNKNOWN_ACCOUNT),
    ],
)
def test_request_requires_its_role(driver, key, request_message, expected_code):
    assert get_refusal_code(driver.send(key, request_message)) is expected_code


def test_generations_can_be_skipped():
    driver = LedgerDriver.create_funded()
    member = Member(Role.VALIDATOR, 1, 7, create_key("replacement").public_key)
    driver.send(OPERATOR, commands.ReplaceMember(member))
    for generation in (2, 7):
        entry = driver.send(
            OPERATOR, commands.ReplaceMember(replace(member, generation=generation))
        )
        assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT
    assert driver.state.members[Role.VALIDATOR, 1].generation == 7


def test_replaced_validator_loses_its_authority(driver):
    turn_id = driver.complete_turn()
    new_key = create_key("replacement")
    member = Member(Role.VALIDATOR, 1, 1, new_key.public_key)
    entry = driver.send(OPERATOR, commands.ReplaceMember(replace(member, generation=0)))
    assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT
    driver.send(OPERATOR, commands.ReplaceMember(member))
    assert get_refusal_code(driver.report_audit(turn_id)) is ErrorCode.UNAUTHORIZED
    entry = driver.send(new_key, commands.ReportAudit(turn_id, driver.hash_turn(turn_id), 0))
    assert get_events(entry, events.TurnAudited)


def test_request_applies_once_and_keeps_its_first_receipt(driver):
    message = driver.sign(OPERATOR, commands.FundPool(7))
    first_entry = driver.apply(message, message)
    assert get_refusal_code(driver.apply(message)) is ErrorCode.REQUEST_REPLAYED
    assert driver.get_books().reward_pool == INITIAL_POOL + 7
    receipt = driver.state.receipts[message.compute_id()]
    assert (receipt.ledger_index, receipt.refusal) == (first_entry.index, None)


def test_recorded_refusal_is_final_after_its_cause_is_gone(driver):
    message = driver.sign(HOLDER, commands.WithdrawCredits(INITIAL_BALANCE + 1, ""))
    driver.apply(message)
    driver.redeem_voucher(HOLDER, 1)
    assert get_refusal_code(driver.apply(message)) is ErrorCode.INSUFFICIENT_FUNDS


def test_signed_payload_that_is_not_a_request_is_refused(driver):
    message = HOLDER.sign(driver.state.network_id, Purpose.REQUEST, commands.Voucher(1))
    assert get_refusal_code(driver.apply(message)) is ErrorCode.MALFORMED_REQUEST


def test_network_is_created_once(driver):
    entry = driver.apply(commands.CreateNetwork(driver.state.genesis))
    assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT


def test_ledger_time_never_decreases(driver):
    driver.advance_time(10)
    with pytest.raises(LedgerInvariantError, match="from 10 to 9"):
        driver.ledger.apply_proposal(Proposal(9, ()))


@pytest.mark.parametrize("transfer", [("reward_pool", "withdrawn", 1), ("external", "a", -1)])
def test_transfer_cannot_make_a_balance_negative(transfer):
    with pytest.raises(LedgerInvariantError):
        Balances().apply_transfer(events.Transfer(*transfer))
