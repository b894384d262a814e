"""The file of a batch that a restore has lost was edited where no `payment_id` covers it."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from mirelay.operator.payout_files import PayoutError, encode_payments
from mirelay.operator.payouts import export_payouts
from tests.ledger.driver import LedgerDriver
from tests.operator.test_payouts import (
    MockMachine,
    restore_ledger,
    withdraw_credits,
    write_paid_files,
)


async def lose_first_batch(exporter_directory):
    """Return the restored ledger's driver, and the two payments of the lost batch."""
    driver = LedgerDriver.create_funded()
    withdraw_credits(driver, 100)
    withdraw_credits(driver, 70)
    entry_count = len(driver.entries)
    export = await export_payouts(MockMachine(driver, exporter_directory), 1)
    restore_ledger(driver, entry_count)
    return driver, export.payments


@pytest.mark.parametrize("name", ["exporter", "other"])
@pytest.mark.parametrize("changes", [None, {"amount": 7}, {"payout_reference": "edited"}])
async def test_edited_last_row_is_not_recorded(tmp_path, name, changes):
    driver, (first, last) = await lose_first_batch(tmp_path / "exporter")
    machine = MockMachine(driver, tmp_path / name)
    path = machine.directory / "payouts" / "payouts-1.csv"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(encode_payments(1, [first, replace(last, **changes)] if changes else [first]))
    if name == "other":
        with pytest.raises(PayoutError, match=r"Cannot verify payouts-1\.csv.*\.blake3"):
            await export_payouts(machine, 2, is_confirmed_unpaid=True)
        shutil.copy(tmp_path / "exporter/payouts/payouts-1.blake3", path.parent)
    with pytest.raises(PayoutError, match="is not batch 1"):
        await export_payouts(machine, 2, is_confirmed_unpaid=True)
    assert not driver.state.payout_batches
    path.write_bytes(encode_payments(1, [first, last]))
    paths = [shutil.copy(path, tmp_path / "paid.csv")]
    export = await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_paths=paths)
    assert export.payments == []


@pytest.mark.parametrize("changes", [None, {"amount": 7}])
async def test_paid_total_verifies_a_file_without_a_hash(tmp_path, changes):
    driver, (first, last) = await lose_first_batch(tmp_path)
    machine, path = MockMachine(driver, tmp_path), tmp_path / "payouts/payouts-1.csv"
    path.with_suffix(".blake3").unlink()
    path.write_bytes(encode_payments(1, [first, replace(last, **changes)] if changes else [first]))
    with pytest.raises(PayoutError, match="do not add up to --paid-total 170"):
        await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_total=170)
    path.write_bytes(encode_payments(1, [first, last]))
    paths = [shutil.copy(path, tmp_path / "paid.csv")]
    export = await export_payouts(
        machine, 2, is_confirmed_unpaid=True, paid_paths=paths, paid_total=170
    )
    assert (export.payments, len(driver.state.payout_batches)) == ([], 1)


async def test_file_of_an_earlier_release_gets_its_hash_before_a_restore(tmp_path):
    driver = LedgerDriver.create_funded()
    machine, entry_count = MockMachine(driver, tmp_path), len(driver.entries)
    withdraw_credits(driver, 100)
    export = await export_payouts(machine, 1)
    (tmp_path / "payouts/payouts-1.blake3").unlink()
    await export_payouts(machine, 2)
    restore_ledger(driver, entry_count)
    assert (await export_payouts(machine, 1)).payments == export.payments


async def test_output_of_a_lost_batch_refutes_a_false_confirmation(tmp_path):
    driver, payments = await lose_first_batch(tmp_path / "exporter")
    machine, path = MockMachine(driver, tmp_path / "other"), tmp_path / "batch.csv"
    path.write_bytes(encode_payments(1, payments))
    with pytest.raises(PayoutError, match="holds a batch 1 that the ledger lacks"):
        await export_payouts(machine, 1, is_confirmed_unpaid=True, output_path=path)
    assert not driver.state.payout_batches
    path.write_bytes(encode_payments(1, [replace(payments[0], payment_id="other network")]))
    assert (await export_payouts(machine, 1, is_confirmed_unpaid=True, output_path=path)).is_new
    path.write_bytes(encode_payments(1, payments))
    withdraw_credits(driver, 5)
    assert (await export_payouts(machine, 2, output_path=path)).is_new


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
    entry_count, payments, paths = len(driver.entries), {}, []
    for current in (1, 2, 3):
        withdraw_credits(driver, 10)
        withdraw_credits(driver, 7)
        export = await export_payouts(MockMachine(driver, tmp_path / "exporter"), current)
        payments[current] = export.payments
        paths += write_paid_files(tmp_path, [export])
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
    export = await export_payouts(
        machine, 4, is_confirmed_unpaid=True, paid_paths=paths, paid_total=51
    )
    (payment,) = export.payments
    assert payment.amount == 9


async def test_output_of_a_later_lost_batch_is_not_overwritten(tmp_path):
    driver, payments = await lose_first_batch(tmp_path / "exporter")
    machine, path = MockMachine(driver, tmp_path / "other"), tmp_path / "batch.csv"
    path.write_bytes(encode_payments(2, payments))
    with pytest.raises(PayoutError, match="holds a batch 2 that the ledger lacks"):
        await export_payouts(machine, 1, is_confirmed_unpaid=True, output_path=path)
    assert not driver.state.payout_batches


@pytest.mark.parametrize("delay_count", range(8))
async def test_output_of_a_concurrent_export_is_no_lost_batch(tmp_path, delay_count):
    driver, path = LedgerDriver.create_funded(), tmp_path / "batch.csv"
    withdraw_credits(driver, 100)

    async def write_batch(name, count):
        for _ in range(count):
            await asyncio.sleep(0)
        export = await export_payouts(MockMachine(driver, tmp_path / name), 1, output_path=path)
        path.write_bytes(encode_payments(1, export.payments))
        return export.is_new

    results = await asyncio.gather(write_batch("first", 0), write_batch("second", delay_count))
    assert sum(results) == 1
