"""A spreadsheet has sorted the rows of a payout file."""

import shutil
from itertools import permutations
from pathlib import Path

import pytest

from mirelay.operator.payout_files import PayoutError, encode_payments
from mirelay.operator.payouts import export_payouts
from tests.ledger.driver import CONTRIBUTORS, LedgerDriver
from tests.operator.test_edited_payout_files import lose_first_batch
from tests.operator.test_payouts import MockMachine, restore_ledger, withdraw_credits


@pytest.mark.parametrize("source", ["ledger", "hash_file", "paid_total"])
async def test_any_row_order_yields_the_exported_batches(tmp_path, source):
    driver = LedgerDriver.create_funded()
    machine, entry_count, batches = MockMachine(driver, tmp_path), len(driver.entries), {}
    for number in (1, 2):
        for amount, index in ((30, 0), (5, 1), (10, 0), (20, 0)):
            withdraw_credits(driver, amount, CONTRIBUTORS[index])
        batches[number] = (await export_payouts(machine, number)).payments
    for indexes in permutations(range(4)):
        if source != "ledger":
            restore_ledger(driver, entry_count)
        for number, payments in batches.items():
            path = tmp_path / f"payouts/payouts-{number}.csv"
            path.write_bytes(encode_payments(number, [payments[index] for index in indexes]))
            if source == "paid_total":
                path.with_suffix(".blake3").unlink()
        if source == "paid_total":  # The restore has lost the withdrawals too.
            paths = [
                shutil.copy(tmp_path / f"payouts/payouts-{item}.csv", tmp_path) for item in batches
            ]
            await export_payouts(machine, 3, paid_paths=list(map(Path, paths)), paid_total=130)
        export = await export_payouts(machine, 2, paid_total=130)
        assert (export.is_new, export.payments) == (False, batches[2])


@pytest.mark.parametrize("indexes", [(1,), (1, 0, 0), (0, 1, 1)])
async def test_missing_or_duplicate_row_is_refused(tmp_path, indexes):
    driver, payments = await lose_first_batch(tmp_path)
    rows = [payments[index] for index in indexes]
    (tmp_path / "payouts/payouts-1.csv").write_bytes(encode_payments(1, rows))
    with pytest.raises(PayoutError, match="is not batch 1 of this network"):
        await export_payouts(MockMachine(driver, tmp_path), 1)
