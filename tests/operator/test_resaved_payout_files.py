"""Payout files that another program saved again (F902), or altered without a hash file (F903)."""

import csv
import io
from pathlib import Path

import pytest
from msgspec.structs import replace

from mirelay.operator.payout_files import Payment, PayoutError, decode_payments, encode_payments
from mirelay.operator.payouts import export_payouts
from mirelay.protocol.commands import WithdrawCredits
from tests.ledger.driver import CONTRIBUTORS, HOLDER, LedgerDriver
from tests.operator.test_edited_payout_files import lose_first_batch
from tests.operator.test_payouts import (
    MockMachine,
    list_amounts,
    restore_ledger,
    withdraw_credits,
    write_paid_files,
)

CONVERSIONS = {
    "header_case": lambda header, body: header.upper() + body,
    "header_words": lambda header, body: header.replace("_", " ").title() + body,
    "header_spaces": lambda header, body: header.replace(",", " , ") + body,
    "space_after_delimiter": lambda header, body: (header + body).replace(",", ", "),
    "space_before_delimiter": lambda header, body: header + body.replace(",", " ,"),
    "blank_lines": lambda header, body: f" \r\n{header}  \r\n{body} , \r\n".replace(",", ";"),
    "decimal_point": lambda header, body: header + body.replace(",100,", ",100.00,"),
    "decimal_comma": lambda header, body: header + body.replace(",100,", ',"100,00",'),
    "exponent": lambda header, body: (
        header + body.replace("1,1,", "1,1E+00,").replace(",70,", ",7.00E+01,")
    ),
}


@pytest.mark.parametrize("name", CONVERSIONS)
async def test_resaved_file_works_as_stored_file_and_paid_file(tmp_path, name):
    driver, payments = await lose_first_batch(tmp_path)
    header, *rows = encode_payments(1, payments).decode("utf-8-sig").splitlines(keepends=True)
    machine, paid_path = MockMachine(driver, tmp_path), tmp_path / "paid.csv"
    for path in (paid_path, tmp_path / "payouts/payouts-1.csv"):
        path.write_bytes(CONVERSIONS[name](header, "".join(rows)).encode())
    withdraw_credits(driver, 7)
    export = await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_paths=[paid_path])
    assert list_amounts(export) == [7]
    assert (await export_payouts(machine, 1)).payments == payments


@pytest.mark.parametrize("prefix", [b"'", b""])
def test_whitespace_in_a_reference_is_preserved(prefix):
    payments = [Payment("id", "account", 5, " reference ")]
    data = encode_payments(1, payments).replace(b"'", prefix)
    assert decode_payments(1, data, Path("paid.csv")) == payments


@pytest.mark.parametrize("amount", ["1.000", "1,000", "2.5", "1.25E+01", "-5", "$5", "NaN", ""])
def test_invalid_amount_is_refused_with_its_line_and_value(amount):
    csv.writer(row := io.StringIO()).writerow([1, 1, "id", "account", amount, "'reference"])
    with pytest.raises(PayoutError) as error:
        decode_payments(1, encode_payments(1, []) + row.getvalue().encode(), Path("paid.csv"))
    assert f"line 2 has amount={amount!r}" in str(error.value)


def test_duplicate_column_is_refused():
    data = encode_payments(1, []).replace(b"amount", b"amount,Amount")
    with pytest.raises(PayoutError, match="repeats the columns amount"):
        decode_payments(1, data, Path("paid.csv"))


def store_without_hash(directory, payments):
    (directory / "payouts/payouts-1.csv").write_bytes(encode_payments(1, payments))
    (directory / "payouts/payouts-1.blake3").unlink(missing_ok=True)


@pytest.mark.parametrize("has_paid_file", [False, True])
@pytest.mark.parametrize("reference", ["edited", "reference ", ""])
async def test_altered_reference_without_a_hash_is_refused(tmp_path, reference, has_paid_file):
    driver, (first, last) = await lose_first_batch(tmp_path)
    machine, path = MockMachine(driver, tmp_path), tmp_path / "paid.csv"
    path.write_bytes(encode_payments(1, [first, last]))
    store_without_hash(tmp_path, [first, replace(last, payout_reference=reference)])
    with pytest.raises(PayoutError, match=f"payout_reference={reference!r} for {last.payment_id}"):
        await export_payouts(machine, 2, paid_total=170, paid_paths=[path] * has_paid_file)
    assert not driver.state.payout_batches
    store_without_hash(tmp_path, [first, last])
    assert (await export_payouts(machine, 1, paid_total=170)).payments == [first, last]


async def test_amount_moved_between_accounts_is_refused(tmp_path):
    driver = LedgerDriver.create_funded()
    for key in CONTRIBUTORS[:2]:
        withdraw_credits(driver, 100, key)
    machine, entry_count = MockMachine(driver, tmp_path), len(driver.entries)
    first, last = (await export_payouts(machine, 1)).payments
    restore_ledger(driver, entry_count)
    store_without_hash(tmp_path, [replace(first, amount=130), replace(last, amount=70)])
    with pytest.raises(PayoutError, match=r"amount=130 .* amount=100"):
        await export_payouts(machine, 1, paid_total=200)


async def test_paid_file_confirms_a_row_whose_withdrawal_was_repeated(tmp_path):
    driver, payments = await lose_first_batch(tmp_path)
    restore_ledger(driver, len(LedgerDriver.create_funded().entries))
    driver.send(HOLDER, WithdrawCredits(177, "new reference"))
    machine, path = MockMachine(driver, tmp_path), tmp_path / "paid.csv"
    store_without_hash(tmp_path, payments)
    with pytest.raises(PayoutError, match=r"export batch 2 with --paid-file FILE_1,"):
        await export_payouts(machine, 1, paid_total=170)
    path.write_bytes(encode_payments(1, payments))
    export = await export_payouts(
        machine, 2, is_confirmed_unpaid=True, paid_paths=[path], paid_total=170
    )
    assert list_amounts(export) == [7]


@pytest.mark.parametrize("number", [1, 2])
async def test_altered_reference_of_a_lost_withdrawal_is_refused(tmp_path, number):
    driver, (first, last) = await lose_first_batch(tmp_path)
    restore_ledger(driver, len(LedgerDriver.create_funded().entries))
    machine, path = MockMachine(driver, tmp_path), tmp_path / "paid.csv"
    path.write_bytes(encode_payments(1, [first, last]))
    store_without_hash(tmp_path, [first, replace(last, payout_reference="edited")])
    with pytest.raises(PayoutError, match="neither a withdrawal in the ledger nor a --paid-file"):
        await export_payouts(machine, number, paid_total=170, paid_paths=[path] * (number - 1))
    assert not driver.state.payout_batches
    store_without_hash(tmp_path, [first, last])
    await export_payouts(machine, 2, paid_total=170, paid_paths=[path])
    assert (await export_payouts(machine, 1)).payments == [first, last]


async def test_altered_reference_of_a_partly_paid_withdrawal_is_refused(tmp_path):
    driver = LedgerDriver.create_funded()
    machine, entry_count = MockMachine(driver, tmp_path), len(driver.entries)
    withdraw_credits(driver, 100)
    paths = write_paid_files(tmp_path, [await export_payouts(machine, 1)])
    restore_ledger(driver, entry_count)
    withdraw_credits(driver, 300)
    await export_payouts(machine, 1)
    entry_count = len(driver.entries)
    export = await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_paths=paths)
    paths += write_paid_files(tmp_path, [export])
    restore_ledger(driver, entry_count)
    (stored_path := tmp_path / "payouts/payouts-2.csv").with_suffix(".blake3").unlink()
    altered_row = replace(export.payments[0], payout_reference="edited")
    stored_path.write_bytes(encode_payments(2, [altered_row]))
    with pytest.raises(PayoutError, match="payout_reference='edited'"):
        await export_payouts(machine, 2, paid_total=200)
    stored_path.write_bytes(paths[1].read_bytes())
    await export_payouts(machine, 3, paid_paths=paths, paid_total=200)
    assert (await export_payouts(machine, 2)).payments == export.payments
