"""Payouts from a real ledger in memory, through files, with restores and double redemptions."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from mirelay.operator.payments.payout_files import (
    Payment,
    PayoutError,
    encode_payments,
)
from mirelay.protocol import commands, events
from mirelay.protocol.records import Outcome, PayoutBatch
from mirelay.protocol.vouchers import VoucherToken
from tests.ledger.driver import (
    BOND,
    CONTRIBUTORS,
    DEPOSIT,
    MAX_REWARD,
    OPERATOR,
    WINDOW_MS,
    compute_hash,
    forge_entry,
    get_events,
)
from tests.support.operator.payouts import FIRST, SECOND, THIRD
from tests.support.operator.payouts import driver as driver
from tests.support.payouts import sum_by_account


def lose_paid_voucher(driver, paid_amount):
    driver.redeem_token(FIRST, token := driver.create_voucher(5000))
    driver.withdraw_credits(FIRST, paid_amount)
    assert driver.pay_batch() == [paid_amount, 0, 0]
    driver.roll_back_ledger()
    return token


@pytest.mark.parametrize("key", [FIRST, SECOND])
@pytest.mark.parametrize("paid_amount", [100, 5000])
def test_voucher_that_is_redeemed_again_is_paid_once(driver, key, paid_amount):
    driver.redeem_token(key, lose_paid_voucher(driver, paid_amount))
    driver.withdraw_credits(key, 5000, "another payee")
    assert sum(driver.pay_batch()) == 5000 - paid_amount


def test_double_redemption_costs_no_other_account(driver):
    token = lose_paid_voucher(driver, 5000)
    assert driver.export_batch().overpaid_amounts == {FIRST.public_key: 5000}
    driver.redeem_token(SECOND, token)
    for key, amount in zip(CONTRIBUTORS, (700, 5700, 700), strict=True):
        driver.redeem_voucher(key, 700)
        driver.withdraw_credits(key, amount)
    assert driver.pay_batch() == [700, 700, 700]
    assert driver.export_batch().overpaid_amounts == {}


def test_payment_names_only_the_vouchers_that_funded_it(driver):
    driver.redeem_voucher(FIRST, 900, is_sponsored=True)
    driver.redeem_voucher(FIRST, 500)
    driver.withdraw_credits(FIRST, 500)
    entry_count = len(driver.entries)
    driver.redeem_token(FIRST, token := driver.create_voucher(300))
    driver.withdraw_credits(FIRST, 1)
    assert driver.pay_batch() == [501, 0, 0]
    driver.roll_back_ledger(entry_count)
    driver.redeem_token(SECOND, token)
    driver.withdraw_credits(SECOND, 300)
    assert driver.pay_batch() == [0, 299, 0]


def test_unpaid_part_of_a_batch_is_due_to_the_same_references(driver):
    driver.redeem_voucher(FIRST, 1000)
    for amount, reference in ((100, "failed"), (50, "paid"), (30, "partial")):
        driver.withdraw_credits(FIRST, amount, reference)
    rows = {item.payout_reference: item for item in driver.export_batch().payments}
    driver.payment_system.pay_rows([rows["paid"], replace(rows["partial"], amount=10)])
    due = {item.payout_reference: item for item in driver.export_batch().payments}
    assert {key: item.amount for key, item in due.items()} == {"failed": 100, "partial": 20}
    assert due["failed"].payment_id == rows["failed"].payment_id
    assert due["partial"].payment_id != rows["partial"].payment_id


def test_number_must_follow_the_paid_batches(driver):
    driver.redeem_voucher(FIRST, 1000)
    for _ in range(2):
        driver.withdraw_credits(FIRST, 5)
        driver.pay_batch()
    with pytest.raises(PayoutError, match="the next batch is 3, not 2"):
        driver.export_batch(2)
    with pytest.raises(PayoutError, match="no --paid-file has batch 3"):
        driver.export_batch(4)
    (driver.payment_system.directory / "paid-1.csv").unlink()
    with pytest.raises(PayoutError, match="no --paid-file has batch 1"):
        driver.export_batch(3)


def test_batch_of_an_earlier_release_is_never_due_again(driver):
    for key, amount in ((FIRST, 100), (SECOND, 200), (FIRST, 7)):
        driver.redeem_voucher(key, amount)
        driver.withdraw_credits(key, amount, f"payee {amount}")
    event = events.PayoutsRecorded(PayoutBatch(1, 2, compute_hash("file")))
    driver.entries.append(forge_entry(driver.entries[-1], events=[event]))
    with pytest.raises(PayoutError, match="An earlier release exported the batches up to 1"):
        driver.export_batch(1)
    with pytest.raises(PayoutError, match="no --paid-file has batch 1"):
        driver.export_batch(2)
    (driver.payment_system.directory / "truncated.csv").write_text(
        "format_version,batch,payment_id,account_id,amount,payout_reference\n"
        f"1,1,pay-1,{SECOND.public_key},200,'payee 200\n"
    )
    (payment,) = driver.export_batch(2).payments
    assert (payment.amount, payment.payout_reference) == (7, "payee 7")
    assert payment.vouchers == {list(driver.state.redeemed_serials)[-1]: 7}


@pytest.mark.parametrize("seed", range(40))
def test_random_histories_pay_every_voucher_exactly_once(driver, seed):
    generator, system = random.Random(seed), driver.payment_system
    amounts = [generator.randint(50, 200) for _ in range(8)]
    tokens = list(map(driver.create_voucher, amounts))
    # Only THIRD has the last two vouchers. The other accounts share the rest.
    redeemers = [(FIRST, SECOND)] * 6 + [(THIRD,)] * 2
    highest_totals, exported_rows = Counter(), []

    def redeem_voucher(index):
        driver.redeem_token(generator.choice(redeemers[index]), tokens[index])

    for action in generator.choices(["redeem", "withdraw", "pay", "restore"], [4, 6, 3, 1], k=100):
        if action == "redeem":
            redeem_voucher(generator.randrange(8))
        elif action == "withdraw":
            key, reference = generator.choice(CONTRIBUTORS), generator.choice("ab")
            driver.withdraw_credits(key, generator.randint(1, 100), reference)
            highest_totals |= sum_by_account(driver.state.withdrawals)
        elif action == "restore":
            driver.roll_back_ledger(generator.randint(1, len(driver.entries)))
        elif generator.random() < 0.5:
            system.pay_rows(exported_rows := driver.export_batch().payments)
            withdrawn = sum_by_account(driver.state.withdrawals)
            assert system.paid_totals[THIRD.public_key] >= withdrawn[THIRD.public_key]
        else:  # The last complete file is submitted again, and the next is paid in part.
            system.pay_rows(exported_rows)
            rows = [item for item in driver.export_batch().payments if generator.random() < 0.7]
            system.pay_rows([replace(row, amount=generator.randint(0, row.amount)) for row in rows])
        assert system.paid_totals[THIRD.public_key] <= highest_totals[THIRD.public_key]

    for index in range(8):
        redeem_voucher(index)
    for key in CONTRIBUTORS:
        driver.withdraw_credits(key, driver.get_balance(key) or 1)
    driver.pay_batch()
    assert system.paid_totals.total() == sum(amounts)
    assert system.paid_totals[THIRD.public_key] == sum(amounts[6:])
    assert driver.export_batch().payments == []


def create_fee_entry(driver, is_refunded):
    """Return an entry, which only the payout export reads."""
    fee = events.TurnClosed(99, Outcome.ABANDONED, "withdrawn", 0, 0, DEPOSIT, reasons=())
    fee_events = [events.TurnAssigned(99, FIRST.public_key, 0, "0" * 64, DEPOSIT, 0), fee]
    fee_events += [events.FeeRefunded(99, DEPOSIT, reasons=())] * is_refunded
    return forge_entry(driver.entries[-1], events=fee_events)


@pytest.mark.parametrize("is_refunded", [False, True])
def test_fee_of_an_earlier_release_uses_up_a_voucher_unless_it_is_refunded(driver, is_refunded):
    driver.redeem_voucher(FIRST, DEPOSIT)
    driver.redeem_voucher(FIRST, DEPOSIT)
    driver.withdraw_credits(FIRST, DEPOSIT * (1 + is_refunded))
    driver.entries.insert(-1, create_fee_entry(driver, is_refunded))
    (payment,) = driver.export_batch().payments
    serials = list(driver.state.redeemed_serials)
    assert payment.vouchers == dict.fromkeys(serials if is_refunded else serials[1:], DEPOSIT)


@pytest.mark.parametrize(("method", "amount"), [("lose_bond", BOND), ("forfeit_deposit", DEPOSIT)])
def test_voucher_is_paid_once_after_its_payee_lost_an_earlier_one(driver, method, amount):
    driver.redeem_voucher(FIRST, amount)
    getattr(driver, method)(FIRST)
    entry_count = len(driver.entries)
    driver.redeem_token(FIRST, token := driver.create_voucher(amount))
    driver.withdraw_credits(FIRST, amount)
    assert driver.pay_batch() == [amount, 0, 0]
    driver.roll_back_ledger(entry_count)
    driver.redeem_token(SECOND, token)
    driver.withdraw_credits(SECOND, amount)
    assert driver.pay_batch() == [0, 0, 0]


@pytest.mark.parametrize(("paid_amount", "expected_award"), [(0, 200), (4900, 100), (5000, 0)])
def test_award_from_a_paid_voucher_is_not_paid_again(driver, paid_amount, expected_award):
    token = lose_paid_voucher(driver, paid_amount) if paid_amount else driver.create_voucher(5000)
    driver.redeem_token(SECOND, token)
    driver.redeem_voucher(THIRD, BOND)
    driver.forfeit_deposit(SECOND, THIRD)
    driver.withdraw_credits(THIRD, BOND + DEPOSIT // 2)
    assert driver.pay_batch() == [0, 0, BOND + expected_award]
    assert driver.export_batch().payments == []


@pytest.mark.parametrize("seed", range(40))
def test_random_histories_with_losses_pay_no_voucher_twice(driver, seed):
    generator, system = random.Random(seed), driver.payment_system
    tokens = [driver.create_voucher(500) for _ in range(8)]
    actions = ["redeem", "withdraw", "pay", "restore", "bond", "forfeit", "award"]
    has_restored = False
    for action in generator.choices(actions, [4, 5, 3, seed % 4, 1, 1, 2], k=60):
        key, other_key = generator.sample(CONTRIBUTORS, 2)
        if action == "redeem":
            driver.redeem_token(key, generator.choice(tokens))
        elif action == "withdraw":
            driver.withdraw_credits(key, generator.randint(1, 400))
        elif action == "restore":  # To an entry without a turn or a challenge in progress.
            redemptions = [get_events(entry, events.VoucherRedeemed) for entry in driver.entries]
            counts = [index + 1 for index, items in enumerate(redemptions) if items]
            driver.roll_back_ledger(generator.choice([1, *counts]))
            has_restored = True
        elif action == "bond":
            driver.lose_bond(key)
        elif action == "pay":
            system.pay_rows(payments := driver.export_batch().payments)
            assert all(sum(item.vouchers.values()) == item.amount for item in payments)
            assert has_restored or system.paid_totals == sum_by_account(driver.state.withdrawals)
        else:
            driver.forfeit_deposit(key, other_key if action == "award" else None)
    for token in tokens:
        driver.redeem_token(FIRST, token)
    for key in CONTRIBUTORS:
        driver.withdraw_credits(key, driver.get_balance(key) or 1)
    driver.pay_batch()
    withdrawn = driver.get_books().withdrawn
    assert withdrawn <= system.paid_totals.total() <= 500 * len(tokens)
    assert driver.export_batch().payments == []


def test_row_of_format_2_that_ignored_a_forfeit_costs_the_challenger_nothing(driver):
    driver.redeem_voucher(FIRST, 1000)
    driver.redeem_voucher(THIRD, BOND)
    driver.forfeit_deposit(FIRST, THIRD)
    driver.redeem_voucher(FIRST, DEPOSIT)
    driver.withdraw_credits(FIRST, 1000)
    driver.withdraw_credits(THIRD, BOND + DEPOSIT // 2)
    vouchers = {next(iter(driver.state.redeemed_serials)): 1000}
    row = Payment(1, "pay-01", FIRST.public_key, 1000, "payee", vouchers, format_version=2)
    payments = driver.export_batch(2, [row]).payments
    assert sum_by_account(payments) == {THIRD.public_key: BOND + DEPOSIT // 2}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F1135: format 1 names no voucher")
def test_voucher_that_format_1_paid_is_not_paid_again(driver):
    row = Payment(1, "pay-01", FIRST.public_key, 5000, "payee", {}, format_version=1)
    driver.redeem_voucher(SECOND, 5000)  # The restore has lost the redemption by FIRST.
    driver.withdraw_credits(SECOND, 5000)
    assert driver.export_batch(2, [row]).payments == []


def test_first_redemption_is_paid_beside_a_row_of_format_1_whose_rewards_were_lost(driver):
    """The export has the same inputs as in the previous test, so no rule can pass both (F1135)."""
    row = Payment(1, "pay-01", FIRST.public_key, 5000, "payee", {}, format_version=1)
    driver.redeem_voucher(SECOND, 5000)
    driver.withdraw_credits(SECOND, 5000)
    export = driver.export_batch(2, [row])
    assert sum_by_account(export.payments) == {SECOND.public_key: 5000}
    assert export.overpaid_amounts == {FIRST.public_key: 5000}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F1135: a restore refills the pool")
def test_pool_is_not_paid_out_twice(driver):
    driver.send(OPERATOR, commands.FundPool(MAX_REWARD))
    for key in (FIRST, SECOND):
        driver.roll_back_ledger(2)
        driver.redeem_voucher(key, DEPOSIT, is_sponsored=True)
        driver.report_audit(driver.complete_turn(key))
        driver.advance_time(WINDOW_MS)
        driver.withdraw_credits(key, MAX_REWARD)
        driver.pay_batch()
    assert driver.payment_system.paid_totals.total() <= MAX_REWARD


def test_new_turn_is_paid_after_a_restore_has_lost_a_paid_one(driver):
    driver.send(OPERATOR, commands.FundPool(2 * MAX_REWARD))
    for _ in range(2):
        driver.roll_back_ledger(2)
        driver.redeem_voucher(FIRST, DEPOSIT, is_sponsored=True)
        driver.report_audit(driver.complete_turn(FIRST))
        driver.advance_time(WINDOW_MS)
        driver.withdraw_credits(FIRST, MAX_REWARD)
        driver.pay_batch()
    assert driver.payment_system.paid_totals.total() == 2 * MAX_REWARD


def test_redeemer_of_a_smaller_replacement_bears_only_its_amount(driver):
    serial = commands.VOUCHER_DECODER.decode(lose_paid_voucher(driver, 5000).voucher.payload).serial
    voucher = commands.Voucher(1000, serial=serial)
    driver.redeem_token(SECOND, VoucherToken.create(OPERATOR, driver.state.network_id, voucher))
    driver.redeem_voucher(SECOND, 3000)
    driver.withdraw_credits(SECOND, 4000)
    assert driver.pay_batch() == [0, 3000, 0]
    assert driver.export_batch().overpaid_amounts == {FIRST.public_key: 4000}


def test_batch_without_a_paid_row_is_due_again_under_its_keys(driver):
    """F1940."""
    driver.redeem_voucher(FIRST, 5000)
    driver.withdraw_credits(FIRST, 4321)
    (payment,) = driver.export_batch().payments
    text = encode_payments(driver.state.network_id, [payment]).decode()
    (driver.payment_system.directory / "1.csv").write_text(text.replace(",4321,", ",unpaid,"))
    export = driver.export_batch(2)
    assert (export.payments, export.overpaid_amounts) == ([replace(payment, batch=2)], {})
