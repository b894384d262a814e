"""A withdrawal is paid to its own reference, whatever the paid files show (F1130, F1131)."""

import pytest
from msgspec.structs import replace

from mirelay.protocol import events
from mirelay.protocol.records import PayoutBatch
from tests.ledger.driver import compute_hash, forge_entry
from tests.support.operator import payouts as shared_payouts
from tests.support.operator.payouts import FIRST

driver = shared_payouts.driver


def withdraw_to_two_references(driver):
    driver.redeem_voucher(FIRST, 1000)
    driver.withdraw_credits(FIRST, 100, "own")
    driver.withdraw_credits(FIRST, 200, "007")


def get_due_amounts(driver):
    return {item.payout_reference: item.amount for item in driver.export_batch().payments}


@pytest.mark.parametrize("edited_reference", ["7", "", "own"])
def test_edited_reference_of_a_paid_row_redirects_no_withdrawal(driver, edited_reference):
    withdraw_to_two_references(driver)
    rows = {item.payout_reference: item for item in driver.export_batch().payments}
    edited_row = replace(rows["007"], payout_reference=edited_reference)
    driver.payment_system.pay_rows([rows["own"], edited_row])
    driver.withdraw_credits(FIRST, 50, "own")
    driver.withdraw_credits(FIRST, 1, "007")
    assert get_due_amounts(driver) == {"own": 50, "007": 1}


def test_withdrawal_after_a_deduction_is_paid_to_its_own_reference(driver):
    withdraw_to_two_references(driver)
    entry_count = len(driver.entries)
    driver.withdraw_credits(FIRST, 300, "lost")
    driver.pay_batch()
    driver.roll_back_ledger(entry_count)
    driver.withdraw_credits(FIRST, 300, "007")
    assert get_due_amounts(driver) == {}
    driver.withdraw_credits(FIRST, 50, "own")
    assert get_due_amounts(driver) == {"own": 50}


def test_row_missing_from_a_released_batch_is_reported_and_redirects_no_withdrawal(driver):
    withdraw_to_two_references(driver)
    event = events.PayoutsRecorded(PayoutBatch(1, 2, compute_hash("file")))
    driver.withdraw_credits(FIRST, 50, "own")
    driver.withdraw_credits(FIRST, 1, "007")
    driver.entries.append(forge_entry(driver.entries[-1], events=[event]))
    (driver.payment_system.directory / "payouts-1.csv").write_text(
        "format_version,batch,payment_id,account_id,amount,payout_reference\n"
        f"1,1,pay-1,{FIRST.public_key},100,'own\n"
    )
    export = driver.export_batch(2)
    assert {item.payout_reference: item.amount for item in export.payments} == {"own": 50, "007": 1}
    assert export.unlisted_amounts == {FIRST.public_key: 200}
