"""Open bugs of payouts after a repeated recovery (F905, F909)."""

import contextlib

import pytest

from mirelay.operator.payout_files import PayoutError
from mirelay.operator.payouts import export_payouts
from tests.ledger.driver import LedgerDriver
from tests.operator.test_payouts import (
    MockMachine,
    restore_ledger,
    withdraw_credits,
    write_paid_files,
)
from tests.operator.test_repeated_recovery import ALICE, recover_twice


@pytest.mark.xfail(strict=True, raises=PayoutError, reason="F905: batch 2 is refused")
async def test_payouts_continue_after_two_paid_batches_of_another_history(tmp_path):
    machine, paths = await recover_twice(tmp_path, [[(300, ALICE)], [(50, ALICE)]])
    (machine.directory / "payouts/payouts-2.csv").write_bytes(paths[1].read_bytes())
    write_paid_files(tmp_path, [await export_payouts(machine, 1)])  # The manual's settlement.
    export = await export_payouts(
        machine, 3, is_confirmed_unpaid=True, paid_paths=paths, paid_total=50
    )
    assert export.is_new


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F909: batch 1 is recorded")
async def test_refused_export_does_not_record_an_unpaid_stored_batch(tmp_path):
    machine, _ = await recover_twice(tmp_path, [[(300, ALICE)]])
    restore_ledger(machine.driver, len(LedgerDriver.create_funded().entries))
    withdraw_credits(machine.driver, 307, ALICE)
    with contextlib.suppress(PayoutError):
        await export_payouts(machine, 2)
    assert not machine.driver.state.payout_batches


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="F909: nothing is due")
async def test_empty_batch_during_a_hold_requires_the_paid_file(tmp_path):
    driver = LedgerDriver.create_funded()
    withdraw_credits(driver, 50)
    await export_payouts(machine := MockMachine(driver, tmp_path), 1)
    restore_ledger(driver, len(driver.entries))
    with pytest.raises(PayoutError, match="--paid-file"):
        await export_payouts(machine, 2)
