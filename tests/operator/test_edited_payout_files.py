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
