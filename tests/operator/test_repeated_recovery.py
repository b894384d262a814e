"""A second recovery returns to a history whose last batch was exported, but never paid."""

import shutil

import pytest
from msgspec.structs import replace

from mirelay.operator.payout_files import (
    PayoutError,
    compute_file_hash,
    decode_payments,
    encode_payments,
)
from mirelay.operator.payouts import export_payouts
from tests.ledger.driver import CONTRIBUTORS, LedgerDriver
from tests.operator.test_payouts import (
    MockMachine,
    list_amounts,
    restore_ledger,
    withdraw_credits,
    write_paid_files,
)

ALICE, BOB = CONTRIBUTORS[:2]


async def recover_twice(directory, paid_withdrawals):
    """Return the newer backup's machine, and the files of the batches `paid_withdrawals`."""
    driver = LedgerDriver.create_funded()
    machine, older_count = MockMachine(driver, directory / "newer"), len(driver.entries)
    withdraw_credits(driver, 100, ALICE)
    await export_payouts(machine, 1)
    withdraw_credits(driver, 200, ALICE)
    withdraw_credits(driver, 100, BOB)
    newer_entries, exports = list(driver.entries), []

    restore_ledger(driver, older_count)
    for number, withdrawals in enumerate(paid_withdrawals, 1):
        for amount, key in withdrawals:
            withdraw_credits(driver, amount, key)
        older_machine = MockMachine(driver, directory / "older")
        exports.append(await export_payouts(older_machine, number, is_confirmed_unpaid=True))

    driver.entries = newer_entries
    restore_ledger(driver, len(newer_entries))
    return machine, write_paid_files(directory, exports)


async def record_lost_batch(machine, paths, number, **options):
    shutil.copy(paths[number - 1], machine.directory / f"payouts/payouts-{number}.csv")
    rows = decode_payments(number, paths[number - 1].read_bytes(), paths[number - 1])
    hash_path = machine.directory / f"payouts/payouts-{number}.blake3"
    hash_path.write_text(compute_file_hash(number, rows))
    await export_payouts(machine, number, **options)
    assert len(machine.driver.state.payout_batches) == number


async def test_confirmation_without_the_paid_file_is_refused(tmp_path):
    machine, _ = await recover_twice(tmp_path, [[(300, ALICE)]])
    with pytest.raises(PayoutError, match=r"--confirm-unpaid --paid-file FILE_1\."):
        await export_payouts(machine, 2, is_confirmed_unpaid=True)
    assert len(machine.driver.state.payout_batches) == 1


@pytest.mark.parametrize("withdrawal", [(300, ALICE), (40, ALICE), (100, BOB)])
async def test_other_paid_batch_is_refused(tmp_path, withdrawal):
    machine, paths = await recover_twice(tmp_path, [[withdrawal]])
    with pytest.raises(PayoutError, match=f"pays {withdrawal[0]} credits .* the ledger's batch 1"):
        await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_paths=paths)
    assert len(machine.driver.state.payout_batches) == 1


async def test_lost_batch_does_not_hide_a_reused_number(tmp_path):
    machine, paths = await recover_twice(tmp_path, [[(300, ALICE)], [(50, BOB)]])
    (machine.directory / "payouts/payouts-2.csv").write_bytes(paths[1].read_bytes())
    for _ in range(2):
        with pytest.raises(PayoutError, match=r"--paid-file FILE_1 --paid-file FILE_2\."):
            await export_payouts(
                machine, 3, is_confirmed_unpaid=True, paid_paths=paths[1:], paid_total=50
            )
        await record_lost_batch(machine, paths, 2)  # The refused export has recorded nothing.
    with pytest.raises(PayoutError, match="the ledger's batch 1 pays 100"):
        await export_payouts(machine, 3, is_confirmed_unpaid=True, paid_paths=paths)


async def test_equal_account_totals_are_accepted(tmp_path):
    machine, paths = await recover_twice(tmp_path, [[(60, ALICE), (40, ALICE)]])
    with pytest.raises(PayoutError, match="--confirm-unpaid"):
        await export_payouts(machine, 2, paid_paths=paths)
    export = await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_paths=paths)
    assert sorted(list_amounts(export)) == [100, 200]


async def test_stored_copy_and_surplus_files_are_refused(tmp_path):
    machine, paths = await recover_twice(tmp_path, [[(300, ALICE)]])
    stored_path = machine.directory / "payouts/payouts-1.csv"
    with pytest.raises(PayoutError, match="does not show what was paid"):
        await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_paths=[stored_path])
    with pytest.raises(PayoutError, match="Got 2 --paid-file"):
        await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_paths=paths * 2)


async def test_only_a_hold_needs_a_file_and_only_the_last_one(tmp_path):
    driver, path = LedgerDriver.create_funded(), tmp_path / "paid.csv"
    machine = MockMachine(driver, tmp_path)
    for number in (1, 2, 3):
        withdraw_credits(driver, 10)
        export = await export_payouts(machine, number, is_confirmed_unpaid=True)
    path.write_bytes(encode_payments(3, export.payments))
    restore_ledger(driver, len(driver.entries))
    withdraw_credits(driver, 7)
    export = await export_payouts(machine, 4, is_confirmed_unpaid=True, paid_paths=[path])
    assert list_amounts(export) == [7]


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
async def test_paid_file_with_the_same_payment_ids_is_not_overwritten(tmp_path, encoding):
    machine, (path,) = await recover_twice(tmp_path, [[(300, ALICE)]])
    path.write_bytes(path.read_bytes().decode("utf-8-sig").encode(encoding))
    with pytest.raises(PayoutError, match=r"amount=300 .* batch 1 has amount=100"):
        await export_payouts(machine, 1, output_path=path)


async def test_unpaid_stored_file_is_not_recorded_against_the_paid_file(tmp_path):
    machine, paths = await recover_twice(tmp_path, [[(300, ALICE)]])
    restore_ledger(machine.driver, len(LedgerDriver.create_funded().entries))
    withdraw_credits(machine.driver, 307, ALICE)
    with pytest.raises(PayoutError, match="pays 300 credits"):
        await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_paths=paths)
    assert not machine.driver.state.payout_batches
    (machine.directory / "payouts/payouts-1.csv").write_bytes(paths[0].read_bytes())
    (machine.directory / "payouts/payouts-1.blake3").unlink()
    export = await export_payouts(
        machine, 2, is_confirmed_unpaid=True, paid_paths=paths, paid_total=300
    )
    assert list_amounts(export) == [7]


async def test_paid_file_with_a_subset_of_the_rows_is_not_overwritten(tmp_path):
    driver, path = LedgerDriver.create_funded(), tmp_path / "paid.csv"
    withdraw_credits(driver, 100, ALICE)
    withdraw_credits(driver, 50, BOB)
    paid, unpaid = (await export_payouts(machine := MockMachine(driver, tmp_path), 1)).payments
    path.write_bytes(encode_payments(1, [paid]))
    with pytest.raises(PayoutError, match=f"lacks {unpaid.payment_id}"):
        await export_payouts(machine, 1, output_path=path)


ROW_CONVERSIONS = {
    "decimal_numbers": lambda row: [cell + ".00" * cell.isdecimal() for cell in row],
    "reversed_columns": lambda row: row[::-1],
    "inserted_column": lambda row: [*row[:2], "note", *row[2:4], "note", *row[4:]],
    "deleted_columns": lambda row: [row[2], row[4]],
}


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
@pytest.mark.parametrize("conversion", ROW_CONVERSIONS)
@pytest.mark.parametrize("difference", ["subset", "amount", None])
async def test_resaved_output_is_overwritten_only_if_it_equals_the_batch(
    tmp_path, difference, conversion, encoding
):
    driver, path = LedgerDriver.create_funded(), tmp_path / "paid.csv"
    withdraw_credits(driver, 100, ALICE)
    withdraw_credits(driver, 50, BOB)
    first, last = (await export_payouts(machine := MockMachine(driver, tmp_path), 1)).payments
    payments = {"subset": [first], "amount": [first, replace(last, amount=7)], None: [first, last]}
    lines = encode_payments(1, payments[difference]).decode("utf-8-sig").splitlines()
    rows = (ROW_CONVERSIONS[conversion](line.split(",")) for line in lines)
    path.write_text("\n".join(map(",".join, rows)), encoding=encoding)
    if difference is None and conversion != "deleted_columns":
        assert (await export_payouts(machine, 1, output_path=path)).payments == [first, last]
    else:
        with pytest.raises(PayoutError, match="Keep that file if it was paid"):
            await export_payouts(machine, 1, output_path=path)
