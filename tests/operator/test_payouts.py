"""Payout exports on a real ledger in memory, with crashes, two machines and restores."""

import asyncio
import contextlib
import csv
import io
import random
import shutil
from collections import Counter

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.ledger.decisions import decide_command
from mirelay.ledger.machine import Ledger, create_genesis_entry
from mirelay.ledger.overview import create_network_status
from mirelay.operator.payout_files import Payment, PayoutError, encode_payments
from mirelay.operator.payouts import PayoutBook, export_payouts
from mirelay.protocol import commands
from mirelay.protocol.entries import Proposal
from tests.ledger.driver import CONTRIBUTORS, HOLDER, OPERATOR, LedgerDriver

PAGE_SIZE = 3


class MockMachine:
    """An `Operator` and its client. Each call yields, so that two exports interleave."""

    key = OPERATOR

    def __init__(self, driver, directory):
        self.driver, self.directory = driver, directory
        self.network_id = driver.state.network_id
        self.loses_reply = False

    def connect(self):
        return contextlib.nullcontext(self)

    async def get_status(self):
        await asyncio.sleep(0)
        return create_network_status(self.driver.state)

    async def get_withdrawals(self, start):
        await asyncio.sleep(0)
        return self.driver.state.withdrawals[start : start + PAGE_SIZE]

    async def get_payout_batches(self, start):
        await asyncio.sleep(0)
        return self.driver.state.payout_batches[start : start + PAGE_SIZE]

    async def submit_request(self, key, request):
        message = self.driver.sign(key, request)
        decide_command(self.driver.state, message)  # The leader's check, which raises a refusal.
        self.driver.apply(message)
        if self.loses_reply:
            raise NetworkUnavailableError("No reply")


def restore_ledger(driver, entry_count):
    entries, driver.ledger = (
        driver.entries[1:entry_count],
        Ledger(create_genesis_entry(driver.state.genesis)),
    )
    driver.state, driver.entries = driver.ledger.state, driver.entries[:entry_count]
    for entry in entries:
        driver.ledger.apply_proposal(Proposal(entry.time_ms, entry.commands))
    driver.apply(commands.RecordColdStart())


@pytest.fixture
def driver():
    return LedgerDriver.create_funded()


@pytest.fixture
def machines(driver, tmp_path):
    return [MockMachine(driver, tmp_path / name) for name in ("first", "second")]


def withdraw_credits(driver, amount, key=HOLDER):
    driver.send(key, commands.WithdrawCredits(amount, "reference"))


def list_amounts(export):
    return [payment.amount for payment in export.payments]


def write_paid_files(directory, exports):
    """Return the paths of the payment system's copies of `exports`."""
    paths = [directory / f"paid-{export.number}.csv" for export in exports]
    for path, export in zip(paths, exports, strict=True):
        path.write_bytes(encode_payments(export.number, export.payments))
    return paths


async def test_concurrent_and_repeated_exports_yield_one_batch(driver, machines):
    assert (await export_payouts(machines[0], 1)).payments == []
    withdraw_credits(driver, 5)
    first, second = await asyncio.gather(*(export_payouts(machine, 1) for machine in machines))
    assert (first.payments, first.is_new + second.is_new) == (second.payments, 1)
    withdraw_credits(driver, 7)
    assert list_amounts(await export_payouts(machines[1], 1)) == [5]
    with pytest.raises(PayoutError, match="the ledger lacks batch 2"):
        await export_payouts(machines[1], 3)
    assert list_amounts(await export_payouts(machines[1], 2)) == [7]


async def test_credits_that_a_restore_returned_are_not_paid_again(driver, machines, tmp_path):
    entry_count = len(driver.entries)
    withdraw_credits(driver, 100)
    paths = write_paid_files(tmp_path, [await export_payouts(machines[0], 1)])
    restore_ledger(driver, entry_count)
    withdraw_credits(driver, 130)
    with pytest.raises(PayoutError, match="the ledger lacks batch 1"):
        await export_payouts(machines[1], 2)
    export = await export_payouts(machines[0], 2, is_confirmed_unpaid=True, paid_paths=paths)
    assert list_amounts(export) == [30]
    with pytest.raises(PayoutError, match="exported before the ledger was restored"):
        await export_payouts(machines[1], 2)


async def test_lost_batch_is_not_exported_again_by_a_machine_without_its_file(
    driver, machines, tmp_path
):
    entry_count, paths = len(driver.entries), []
    for number in (1, 2):
        withdraw_credits(driver, 50)
        paths += write_paid_files(tmp_path, [await export_payouts(machines[0], number)])
    restore_ledger(driver, entry_count)
    withdraw_credits(driver, 130)
    archive_directory = machines[1].directory / "payouts"
    archive_directory.mkdir(parents=True)
    for number in (1, 2):  # A file that is recorded again does not prove that it was the last.
        with pytest.raises(PayoutError, match=f"batch {number} may have been exported"):
            await export_payouts(machines[1], number)
        for path in machines[0].directory.glob(f"payouts/payouts-{number}.*"):
            shutil.copy(path, archive_directory)
        assert not (await export_payouts(machines[1], number)).is_new
    export = await export_payouts(machines[1], 3, is_confirmed_unpaid=True, paid_paths=paths)
    assert list_amounts(export) == [30]
    withdraw_credits(driver, 7)
    assert list_amounts(await export_payouts(machines[0], 4)) == [7]


async def test_false_confirmation_after_a_restore_is_detected(driver, machines):
    entry_count = len(driver.entries)
    withdraw_credits(driver, 100)
    (first,) = (await export_payouts(machines[0], 1)).payments
    restore_ledger(driver, entry_count)
    withdraw_credits(driver, 130)
    (second,) = (await export_payouts(machines[1], 1, is_confirmed_unpaid=True)).payments
    assert first.payment_id == second.payment_id
    with pytest.raises(PayoutError, match="differs from the ledger's batch 1"):
        await export_payouts(machines[0], 2)


@pytest.mark.parametrize("seed", range(20))
async def test_random_histories_pay_each_account_its_highest_withdrawn_total(
    driver, machines, seed, tmp_path
):
    paid_paths = []
    generator, first_count = random.Random(seed), len(driver.entries)
    paid_totals, highest_totals, payment_ids, number = Counter(), Counter(), [], 1

    def sum_withdrawals():
        return sum((Counter({w.account_id: w.amount}) for w in driver.state.withdrawals), Counter())

    async def pay_next_batch(machine):
        nonlocal number
        try:
            export = await export_payouts(machine, number)
        except PayoutError:  # Its remedy: copy the files of the other machine, and confirm.
            for path in machine.directory.parent.glob("*/payouts/payouts-*"):
                (machine.directory / "payouts").mkdir(parents=True, exist_ok=True)
                (machine.directory / "payouts" / path.name).write_bytes(path.read_bytes())
            export = await export_payouts(
                machine, number, is_confirmed_unpaid=True, paid_paths=paid_paths
            )
        if export.payments:
            number += 1
            paid_paths.extend(write_paid_files(tmp_path, [export]))
        for payment in export.payments:
            paid_totals[payment.account_id] += payment.amount
            payment_ids.append(payment.payment_id)

    for action in generator.choices(["withdraw", "export", "restore"], [6, 4, 1], k=40):
        if action == "withdraw":
            withdraw_credits(driver, generator.randint(1, 50), generator.choice(CONTRIBUTORS))
            highest_totals |= sum_withdrawals()
        elif action == "restore":
            restore_ledger(driver, generator.randint(first_count, len(driver.entries)))
        else:
            machine = generator.choice(machines)
            machine.loses_reply = generator.random() < 0.3
            with contextlib.suppress(NetworkUnavailableError):
                await pay_next_batch(machine)
        assert paid_totals <= highest_totals
    machines[0].loses_reply = False
    for _ in range(2):
        await pay_next_batch(machines[0])
    assert sum_withdrawals() <= paid_totals <= highest_totals
    assert len(set(payment_ids)) == len(payment_ids)


@pytest.mark.parametrize("delimiter", ",;\t")
@pytest.mark.parametrize(
    "text", ["=1+1", "-1", "@A1", "007", "", "a;=1", "a\t=1", "a\r\n=1", 'a",=1', "é 50%3B"]
)
async def test_reference_stays_text_with_any_delimiter(driver, machines, text, delimiter):
    data = encode_payments(1, [Payment("pay-0", "account", 5, text)]).decode("utf-8-sig")
    _, row = csv.reader(io.StringIO(data), delimiter=delimiter)
    assert row[-1].startswith("'") if delimiter == "," else len(row) == 1

    driver.send(HOLDER, commands.WithdrawCredits(5, text))
    for _ in range(2):  # The second export reads the stored file.
        assert (await export_payouts(machines[0], 1)).payments[0].payout_reference == text


@pytest.mark.parametrize("source", ["other network", "other history", "no rows"])
@pytest.mark.parametrize("is_restored", [True, False])
async def test_foreign_file_is_refused_and_not_recorded(driver, machines, source, is_restored):
    withdraw_credits(driver, 100)
    entry_count = len(driver.entries)
    original = await export_payouts(machines[0], 1)
    network_id = "f" * 64 if source == "other network" else driver.state.network_id
    book = PayoutBook(network_id, driver.state.withdrawals)
    if source == "other history":
        book.record_payments([Payment("", HOLDER.public_key, 40, "")])
    foreign_payments = [] if source == "no rows" else book.list_due_payments(1)
    if is_restored:
        restore_ledger(driver, entry_count)
    (path := machines[1].directory / "payouts" / "payouts-1.csv").parent.mkdir(parents=True)
    path.write_bytes(encode_payments(1, foreign_payments))

    with pytest.raises(PayoutError, match=r"payouts-1\.csv is not batch 1 of this network"):
        await export_payouts(machines[1], 2, is_confirmed_unpaid=True)

    path.write_bytes(encode_payments(1, original.payments))
    paths = write_paid_files(machines[1].directory, [original])
    export = await export_payouts(
        machines[1], 2, is_confirmed_unpaid=True, paid_paths=paths, paid_total=100
    )
    assert export.payments == []
    assert (await export_payouts(machines[1], 1)).payments == original.payments
