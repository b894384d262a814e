"""A spreadsheet has saved the payout file of a batch that a restore has lost."""

import pytest

from mirelay.operator.payout_files import PayoutError, encode_payments
from mirelay.operator.payouts import export_payouts
from mirelay.protocol.commands import WithdrawCredits
from tests.ledger.driver import HOLDER, LedgerDriver
from tests.operator.test_edited_payout_files import lose_first_batch
from tests.operator.test_payouts import MockMachine, withdraw_credits

EQUIVALENT_ENCODERS = {
    "no_byte_order_mark": lambda text: text.encode(),
    "line_feeds": lambda text: text.replace("\r\n", "\n").encode("utf-8-sig"),
    "semicolons": lambda text: text.replace(",", ";").encode(),
    "tabs": lambda text: text.replace(",", "\t").encode(),
    "quotes": lambda text: "".join(
        '"' + line.replace(",", '","') + '"\n' for line in text.splitlines()
    ).encode(),
    "empty_rows": lambda text: (text + ",,,,,\r\n\r\n").encode(),
    "no_apostrophes": lambda text: text.replace("'", "").encode(),
    "added_column": lambda text: text.replace("\r\n", ",paid\r\n").encode(),
}
OTHER_ENCODERS = {
    "utf_16": lambda text: text.encode("utf-16"),
    "title_row": lambda text: ("Payments\r\n" + text).encode(),
    "last_row": lambda text: text.splitlines()[-1].encode(),
}


def save_payments(path, payments, encode_text):
    path.write_bytes(encode_text(encode_payments(1, payments).decode("utf-8-sig")))


@pytest.mark.parametrize("name", [*EQUIVALENT_ENCODERS, *OTHER_ENCODERS])
async def test_resaved_output_refutes_a_false_confirmation(tmp_path, name):
    driver, payments = await lose_first_batch(tmp_path / "exporter")
    machine, path = MockMachine(driver, tmp_path / "other"), tmp_path / "batch.csv"
    save_payments(path, payments, (EQUIVALENT_ENCODERS | OTHER_ENCODERS)[name])
    with pytest.raises(PayoutError, match="holds a batch 1 that the ledger lacks"):
        await export_payouts(machine, 1, is_confirmed_unpaid=True, output_path=path)
    assert not driver.state.payout_batches


@pytest.mark.parametrize("name", EQUIVALENT_ENCODERS)
async def test_resaved_file_restores_its_batch(tmp_path, name):
    driver, payments = await lose_first_batch(tmp_path)
    save_payments(tmp_path / "payouts/payouts-1.csv", payments, EQUIVALENT_ENCODERS[name])
    export = await export_payouts(MockMachine(driver, tmp_path), 1)
    assert (export.is_new, export.payments) == (False, payments)


async def test_resaved_output_of_a_recorded_batch_is_overwritten(tmp_path):
    driver, path = LedgerDriver.create_funded(), tmp_path / "batch.csv"
    for number in (1, 2):
        withdraw_credits(driver, 100)
        export = await export_payouts(MockMachine(driver, tmp_path / "exporter"), number)
    withdraw_credits(driver, 5)
    path.write_bytes(encode_payments(2, export.payments).decode("utf-8-sig").encode("utf-16"))
    machine = MockMachine(driver, tmp_path / "other")
    assert not (await export_payouts(machine, 1, output_path=path)).is_new
    assert (await export_payouts(machine, 3, output_path=path)).is_new


async def test_reference_is_no_payment_id(tmp_path):
    driver, path = LedgerDriver.create_funded(), tmp_path / "batch.csv"
    driver.send(HOLDER, WithdrawCredits(70, "pay-" + "a" * 32))
    export = await export_payouts(MockMachine(driver, tmp_path / "exporter"), 1)
    path.write_bytes(encode_payments(1, export.payments))
    machine = MockMachine(driver, tmp_path / "other")
    assert (await export_payouts(machine, 1, output_path=path)).payments == export.payments
