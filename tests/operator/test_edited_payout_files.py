"""The file of a batch that a restore has lost was edited where no `payment_id` covers it."""

import pytest
from msgspec.structs import replace

from mirelay.operator.payout_files import PayoutError, encode_payments
from mirelay.operator.payouts import export_payouts
from tests.ledger.driver import LedgerDriver
from tests.operator.test_payouts import MockMachine, restore_ledger, withdraw_credits

NO_STORED_HASH = pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="F302: a payout file has no checksum, and this directory never stored its hash",
)


@pytest.mark.parametrize("name", ["exporter", pytest.param("other", marks=NO_STORED_HASH)])
@pytest.mark.parametrize("changes", [None, {"amount": 7}, {"payout_reference": "edited"}])
async def test_edited_last_row_is_not_recorded(tmp_path, name, changes):
    driver = LedgerDriver.create_funded()
    withdraw_credits(driver, 100)
    withdraw_credits(driver, 70)
    entry_count = len(driver.entries)
    first, last = (await export_payouts(MockMachine(driver, tmp_path / "exporter"), 1)).payments
    restore_ledger(driver, entry_count)
    machine = MockMachine(driver, tmp_path / name)
    path = machine.directory / "payouts" / "payouts-1.csv"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(encode_payments(1, [first, replace(last, **changes)] if changes else [first]))
    with pytest.raises(PayoutError, match="is not batch 1"):
        await export_payouts(machine, 2, is_confirmed_unpaid=True)
    path.write_bytes(encode_payments(1, [first, last]))
    assert (await export_payouts(machine, 2, is_confirmed_unpaid=True)).payments == []


@pytest.mark.parametrize(
    ("number", "present_numbers", "message"),
    [
        *((number, (2, 3), r"payouts-2\.csv is not.*payouts-1\.csv") for number in (1, 2, 4)),
        (4, (), "the ledger lacks batch 2"),
        (2, (3,), r"payouts-3\.csv exists"),
    ],
)
async def test_later_files_are_checked_before_a_lost_batch_is_recorded(
    tmp_path, number, present_numbers, message
):
    driver = LedgerDriver.create_funded()
    entry_count, payments = len(driver.entries), {}
    for current in (1, 2, 3):
        withdraw_credits(driver, 10)
        withdraw_credits(driver, 7)
        export = await export_payouts(MockMachine(driver, tmp_path / "exporter"), current)
        payments[current] = export.payments
    restore_ledger(driver, entry_count)
    withdraw_credits(driver, 60)
    machine = MockMachine(driver, tmp_path / "other")
    (directory := machine.directory / "payouts").mkdir(parents=True)

    def write_files(batches):
        for current, rows in batches.items():
            (directory / f"payouts-{current}.csv").write_bytes(encode_payments(current, rows))

    write_files({1: payments[1][:1]} | {item: payments[item] for item in present_numbers})
    with pytest.raises(PayoutError, match=message):
        await export_payouts(machine, number)
    assert not driver.state.payout_batches
    write_files(payments)
    (payment,) = (await export_payouts(machine, 4, is_confirmed_unpaid=True)).payments
    assert payment.amount == 9
