"""Payouts continue from the paid files after a repeated recovery (F905, F909, F921, F927)."""

import contextlib
import random
import re
import shutil
from collections import Counter

import pytest
from msgspec.structs import replace

from mirelay.ledger.overview import create_network_status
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
from tests.operator.test_repeated_recovery import ALICE, BOB, record_lost_batch, recover_twice


def load_paid_rows(paths):
    files = enumerate(paths, 1)
    return [
        row for number, path in files for row in decode_payments(number, path.read_bytes(), path)
    ]


def sum_amounts(items):
    return sum((Counter({item.account_id: item.amount}) for item in items), Counter())


def check_paid_once(driver, rows):
    assert sum_amounts(rows) == sum_amounts(driver.state.withdrawals)
    assert len({row.payment_id for row in rows}) == len(rows)


async def correct_first_batch(directory):
    """Return the machine, and the files of the paid batches 1 and 2. Alice has 200 in advance."""
    machine, paths = await recover_twice(directory, [[(500, ALICE)]])
    export = await export_payouts(
        machine, 2, is_confirmed_unpaid=True, paid_paths=paths, paid_total=500
    )
    assert list_amounts(export) == [100]
    return machine, paths + write_paid_files(directory, [export])


async def test_payouts_continue_after_two_paid_batches_of_another_history(tmp_path):
    machine, paths = await recover_twice(tmp_path, [[(300, ALICE)], [(50, ALICE)]])
    (machine.directory / "payouts/payouts-2.csv").write_bytes(paths[1].read_bytes())
    withdraw_credits(machine.driver, 57, ALICE)
    with pytest.raises(PayoutError, match="shows for these batches: 1, 2"):
        await export_payouts(machine, 3, is_confirmed_unpaid=True, paid_paths=paths)
    for is_new in (True, False):
        export = await export_payouts(
            machine, 3, is_confirmed_unpaid=True, paid_paths=paths, paid_total=350
        )
        assert export.is_new is is_new
        check_paid_once(machine.driver, load_paid_rows(paths) + export.payments)


@pytest.mark.parametrize("withdrawals", [[(40, ALICE)], [(100, ALICE), (30, ALICE)], [(100, BOB)]])
async def test_correction_reuses_no_paid_payment_id(tmp_path, withdrawals):
    machine, paths = await recover_twice(tmp_path, [withdrawals])
    paid_rows = load_paid_rows(paths)
    export = await export_payouts(
        machine,
        2,
        is_confirmed_unpaid=True,
        paid_paths=paths,
        paid_total=sum_amounts(paid_rows).total(),
    )
    check_paid_once(machine.driver, paid_rows + export.payments)
    assert (await export_payouts(machine, 1)).payments == paid_rows


@pytest.mark.parametrize("remedy", ["copy", "paid_paths"])
@pytest.mark.parametrize("has_second_file", [False, True])
async def test_machine_without_the_correction_exports_nothing(tmp_path, remedy, has_second_file):
    machine, paths = await correct_first_batch(tmp_path)
    other_machine = MockMachine(machine.driver, tmp_path / "other")
    (directory := other_machine.directory / "payouts").mkdir(parents=True)
    if has_second_file:
        shutil.copy(paths[1], directory / "payouts-2.csv")
    withdraw_credits(machine.driver, 207, ALICE)
    with pytest.raises(PayoutError, match="from that batch on with --paid-file"):
        await export_payouts(other_machine, 3)
    if remedy == "copy":
        shutil.copy(machine.directory / "payouts/payouts-1.paid.csv", directory)
    export = await export_payouts(other_machine, 3, paid_paths=paths * (remedy == "paid_paths"))
    assert list_amounts(export) == [7]
    assert (await export_payouts(other_machine, 4)).payments == []


async def test_truncated_paid_file_is_no_correction(tmp_path):
    machine, paths = await recover_twice(tmp_path, [[(300, ALICE), (50, BOB)]])
    paths[0].write_bytes(encode_payments(1, load_paid_rows(paths)[:1]))
    with pytest.raises(PayoutError, match="do not add up to --paid-total 350"):
        await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_paths=paths, paid_total=350)
    assert not list(machine.directory.glob("payouts/*.paid.csv"))


async def test_foreign_paid_file_is_no_correction(tmp_path):
    machine, paths = await recover_twice(tmp_path, [[(300, ALICE)]])
    (row,) = load_paid_rows(paths)
    paths[0].write_bytes(encode_payments(1, [replace(row, payment_id="pay-" + "0" * 32)]))
    with pytest.raises(PayoutError, match=r"paid-1\.csv is not batch 1 of this network"):
        await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_paths=paths, paid_total=300)


async def test_paid_file_must_equal_the_stored_correction(tmp_path):
    machine, paths = await correct_first_batch(tmp_path)
    shutil.copy(machine.directory / "payouts/payouts-1.csv", paths[0])
    with pytest.raises(PayoutError, match=r"pays 100 .*payouts-1\.paid\.csv pays 500"):
        await export_payouts(machine, 3, paid_paths=paths)


@pytest.mark.parametrize("is_held", [False, True])
async def test_correction_after_a_manual_settlement_is_refused(tmp_path, is_held):
    machine, paths = await recover_twice(tmp_path, [[(40, ALICE)]])
    (directory := tmp_path / "settled").mkdir()
    settled_paths = write_paid_files(directory, [await export_payouts(machine, 1)])
    export = await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_paths=settled_paths)
    paths += write_paid_files(tmp_path, [export])
    if is_held:
        restore_ledger(machine.driver, len(machine.driver.entries))
    with pytest.raises(PayoutError, match="differs from the ledger's batch 1"):
        await export_payouts(machine, 3, is_confirmed_unpaid=True, paid_paths=paths, paid_total=40)


@pytest.mark.parametrize("is_confirmed_unpaid", [False, True])
async def test_refused_export_does_not_record_an_unpaid_stored_batch(tmp_path, is_confirmed_unpaid):
    machine, _ = await recover_twice(tmp_path, [[(300, ALICE)]])
    restore_ledger(machine.driver, len(LedgerDriver.create_funded().entries))
    withdraw_credits(machine.driver, 307, ALICE)
    with pytest.raises(PayoutError, match="--paid-file FILE_1"):
        await export_payouts(machine, 2, is_confirmed_unpaid=is_confirmed_unpaid)
    assert not machine.driver.state.payout_batches


class EarlierReleaseMachine(MockMachine):
    async def get_status(self):
        return replace(create_network_status(self.driver.state), are_payouts_held=None)

    async def get_ledger(self, start):
        return self.driver.entries[start - 1 : start + 2]


@pytest.mark.parametrize("machine_type", [MockMachine, EarlierReleaseMachine])
async def test_empty_batch_during_a_hold_requires_the_paid_file(tmp_path, machine_type):
    driver = LedgerDriver.create_funded()
    withdraw_credits(driver, 50)
    export = await export_payouts(machine := machine_type(driver, tmp_path), 1)
    paths = write_paid_files(tmp_path, [export])
    restore_ledger(driver, len(driver.entries))
    with pytest.raises(PayoutError, match="--paid-file"):
        await export_payouts(machine, 2)
    assert (await export_payouts(machine, 2, paid_paths=paths)).payments == []
    withdraw_credits(driver, 7)
    await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_paths=paths)
    assert (await export_payouts(machine, 3)).payments == []


async def export_with_remedies(machine, paths, exported_files):
    """Follow each refusal, with true statements. `exported_files` has every version of a batch."""
    number, options = len(paths) + 1, {}
    (directory := machine.directory / "payouts").mkdir(parents=True, exist_ok=True)
    for attempt in range(100):
        try:
            return await export_payouts(machine, number, **options)
        except PayoutError as error:
            text = str(error)
        if not options:
            options = {"is_confirmed_unpaid": True, "paid_paths": paths}
        elif match := re.search(
            r"these batches: ([\d, ]+)|(?:verify|amounts in) (.*?) (in|do)", text
        ):
            numbers = map(int, re.findall(r"\d+", match[1] or match[2]))
            options["paid_total"] = sum(
                row.amount
                for item in numbers
                for row in decode_payments(item, paths[item - 1].read_bytes(), paths[item - 1])
            )
        elif match := re.search(r"(?:lacks batch |over the second.*payouts-)(\d+)", text):
            shutil.copy(paths[int(match[1]) - 1], directory / f"payouts-{match[1]}.csv")
            (directory / f"payouts-{match[1]}.blake3").unlink(missing_ok=True)
        elif match := re.search(r"payouts-(\d+)\.csv differs from the ledger's", text):
            (directory / f"payouts-{match[1]}.csv").unlink()
        elif match := re.match(r"Batch (\d+) was exported before", text):
            versions = exported_files[int(match[1])]
            path = directory / f"payouts-{match[1]}.csv"
            path.write_bytes(versions[attempt // 2 % len(versions)])
        else:
            break
    raise AssertionError(f"No remedy ends the refusal: {text}")


@pytest.mark.parametrize("seed", range(30))
async def test_random_repeated_recoveries_pay_each_credit_once(tmp_path, seed):
    generator, driver = random.Random(seed), LedgerDriver.create_funded()
    machines = [MockMachine(driver, tmp_path / name) for name in ("first", "second", "third")]
    backups, highest_totals, paths, exported_files = [list(driver.entries)], Counter(), [], {}

    async def export_next_batch(is_paid):
        export = await export_with_remedies(generator.choice(machines), paths, exported_files)
        if export.payments:
            content = encode_payments(export.number, export.payments)
            if content not in (versions := exported_files.setdefault(export.number, [])):
                versions.append(content)
            paths.extend(write_paid_files(tmp_path, [export] * is_paid))
        else:
            assert sum_amounts(driver.state.withdrawals) <= sum_amounts(load_paid_rows(paths))

    for action in generator.choices(
        ["withdraw", "export", "repeat", "restore"], [5, 4, 1, 3], k=50
    ):
        if action == "withdraw":
            withdraw_credits(
                driver, generator.randint(1, 4) * 5, generator.choice(CONTRIBUTORS[:3])
            )
            highest_totals |= sum_amounts(driver.state.withdrawals)
        elif action == "export":
            await export_next_batch(is_paid=generator.random() < 0.5)
        elif action == "repeat" and paths:
            with contextlib.suppress(PayoutError):
                await export_payouts(generator.choice(machines), len(paths))
        else:
            backups.append(list(driver.entries))
            driver.entries = list(generator.choice(backups[-4:]))
            restore_ledger(driver, len(driver.entries))
    for _ in range(3):
        await export_next_batch(is_paid=True)
    rows = load_paid_rows(paths)
    assert sum_amounts(driver.state.withdrawals) <= sum_amounts(rows) <= highest_totals
    assert len({row.payment_id for row in rows}) == len(rows)


@pytest.mark.parametrize("has_third_batch", [False, True])
async def test_repeated_export_refers_a_correction_to_the_next_batch(tmp_path, has_third_batch):
    machine, paths = await recover_twice(tmp_path, [[(40, ALICE)], [(50, BOB)]])
    await record_lost_batch(machine, paths, 2)
    other_machine = MockMachine(machine.driver, tmp_path / "other")
    shutil.copytree(machine.directory, other_machine.directory)
    options = {"is_confirmed_unpaid": True, "paid_total": 40}
    if has_third_batch:
        export = await export_payouts(other_machine, 3, paid_paths=paths, **options)
        paths += write_paid_files(tmp_path, [export])
    number = len(paths) + 1
    with pytest.raises(
        PayoutError, match=f"Settle nothing by hand.* export batch {number} with --paid-file FILE_1"
    ):
        await export_payouts(machine, 2, paid_paths=paths[:1], paid_total=40)
    assert not list(machine.directory.glob("payouts/*.paid.csv"))
    export = await export_payouts(machine, number, paid_paths=paths, **options)
    check_paid_once(machine.driver, load_paid_rows(paths) + export.payments)


async def test_correction_without_a_hold_is_refused(tmp_path):
    driver = LedgerDriver.create_funded()
    withdraw_credits(driver, 100)
    export = await export_payouts(machine := MockMachine(driver, tmp_path), 1)
    path = tmp_path / "paid.csv"
    path.write_bytes(encode_payments(1, [replace(export.payments[0], amount=40)]))
    with pytest.raises(PayoutError, match="payouts are not held"):
        await export_payouts(machine, 2, is_confirmed_unpaid=True, paid_paths=[path], paid_total=40)
    assert len(driver.state.payout_batches) == 1


async def test_earlier_correction_can_follow_a_later_one(tmp_path):
    machine, paths = await recover_twice(tmp_path, [[(40, ALICE)], [(50, BOB)], [(20, BOB)]])
    unpaid_row = replace(load_paid_rows(paths)[1], amount=30)
    (machine.directory / "payouts/payouts-2.csv").write_bytes(encode_payments(2, [unpaid_row]))
    (machine.directory / "payouts/payouts-2.blake3").write_text(compute_file_hash(2, [unpaid_row]))
    await export_payouts(machine, 2)
    await record_lost_batch(machine, paths, 3, paid_paths=paths[1:2], paid_total=50)
    options = {"is_confirmed_unpaid": True, "paid_paths": paths}
    with pytest.raises(PayoutError, match=r"shows for these batches: 1\."):
        await export_payouts(machine, 4, **options)
    export = await export_payouts(machine, 4, paid_total=40, **options)
    check_paid_once(machine.driver, load_paid_rows(paths) + export.payments)
    assert (await export_payouts(machine, 5)).payments == []


@pytest.mark.parametrize("number", [1, 2])
async def test_output_with_extra_rows_of_a_recorded_batch_is_to_be_kept(tmp_path, number):
    machine, paths = await recover_twice(tmp_path, [[(40, ALICE), (5, BOB)]])
    with pytest.raises(PayoutError, match=r"holds a batch 1 .* Keep that file if it was paid"):
        await export_payouts(machine, number, paid_paths=paths[: number - 1], output_path=paths[0])


@pytest.mark.parametrize("is_correction_stored", [False, True])
@pytest.mark.parametrize("is_second_batch_lost", [False, True])
@pytest.mark.parametrize("paid_amount", [40, 120, 150])
async def test_refusal_advises_no_payment_of_a_batch_that_ignores_the_paid_file(
    tmp_path, paid_amount, is_second_batch_lost, is_correction_stored
):
    machine = MockMachine(driver := LedgerDriver.create_funded(), tmp_path / "operator")
    withdraw_credits(driver, 100, ALICE)
    (row,) = (await export_payouts(machine, 1)).payments
    withdraw_credits(driver, 50, ALICE)
    entry_count = len(driver.entries)
    await export_payouts(machine, 2)
    restore_ledger(driver, entry_count if is_second_batch_lost else len(driver.entries))
    await export_payouts(machine, 2)
    path = machine.directory / "payouts/payouts-1.paid.csv" if is_correction_stored else None
    paid_paths = [] if path else [path := tmp_path / "other-history.csv"]
    path.write_bytes(encode_payments(1, [replace(row, amount=paid_amount)]))

    with pytest.raises(PayoutError, match="Pay no further file of batches 1 to 2") as refusal:
        await export_payouts(machine, 2, paid_paths=paid_paths, paid_total=paid_amount)
    assert "export batches 1 to 2 to other paths" in str(refusal.value)
    assert ("export batch 3" in str(refusal.value)) is is_second_batch_lost

    path.unlink()
    paths = write_paid_files(tmp_path, [await export_payouts(machine, item) for item in (1, 2)])
    withdraw_credits(driver, 7, ALICE)
    export = await export_payouts(machine, 3, is_confirmed_unpaid=True, paid_paths=paths)
    check_paid_once(driver, load_paid_rows(paths) + export.payments)


async def test_settlement_covers_paid_batches_that_the_ledger_lacks(tmp_path):
    machine = MockMachine(driver := LedgerDriver.create_funded(), tmp_path / "operator")
    for number, amount in enumerate((100, 50), 1):
        withdraw_credits(driver, amount, ALICE)
        await export_payouts(machine, number)
    restore_ledger(driver, len(driver.entries))
    (row,) = (await export_payouts(machine, 1)).payments
    (path := tmp_path / "paid.csv").write_bytes(encode_payments(1, [replace(row, amount=60)]))
    with pytest.raises(PayoutError, match=r"paid for batch 1 and every later.* with batch 3\."):
        await export_payouts(machine, 2, paid_paths=[path], paid_total=60)
