"""`network payouts` on real replicas, after restores and rollbacks (U1, U5, F480, F852)."""

import json
import shutil

import pytest

from mirelay.contributor.account import _PendingWithdrawal, join_network, withdraw_credits
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.commands import WithdrawCredits
from mirelay.protocol.network import Role
from mirelay.protocol.signing import SigningKey
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end.lost_entries import commit_request, copy_stopped_disk
from tests.support.restores import back_up_network, restore_network


@pytest.fixture
def paid_directory(tmp_path):
    (directory := tmp_path / "paid").mkdir()
    return directory


async def pay_next_batch(operator_directory, paid_directory):
    """Follow docs/payouts.md, and return the batch's total."""
    number = len(list(paid_directory.iterdir())) + 1
    output_path = paid_directory.parent / f"payouts-{number}.csv"
    options = ("--paid-file", paid_directory, "-o", output_path, "-d", operator_directory, "--json")
    exit_code, output, error = await run_mirelay_process("network", "payouts", number, *options)
    assert exit_code == 0, error
    if payments := json.loads(output)["payments"]:
        shutil.move(output_path, paid_directory)
    return sum(payment["amount"] for payment in payments)


@pytest.mark.slow
async def test_voucher_is_paid_once_after_repeated_recoveries(
    start_network, tmp_path, paid_directory
):
    network = await start_network(3)
    operator, first_key = network.operator, SigningKey.generate()
    await back_up_network(network)
    old_directory = shutil.copytree(operator.directory, tmp_path / "old-operator")

    async def withdraw_voucher(key, token, amount):
        await commit_request(network, key, token.create_request(key.public_key))
        await commit_request(network, key, WithdrawCredits(amount, "same-payee"))

    await withdraw_voucher(first_key, token := operator.issue_voucher(5000), 5000)
    assert await pay_next_batch(old_directory, paid_directory) == 5000
    for key in (SigningKey.generate(), first_key):
        await restore_network(network)
        await operator.accept_restore()
        await withdraw_voucher(key, token, 5000)
        assert await pay_next_batch(operator.directory, paid_directory) == 0
        await withdraw_voucher(SigningKey.generate(), operator.issue_voucher(30), 30)
        assert await pay_next_batch(operator.directory, paid_directory) == 30


async def test_unreported_rollback_repeats_no_payment(start_network, tmp_path, paid_directory):
    network = await start_network(1)
    await network.validator.stop_polling()
    key = (await network.add_contributor()).key
    await commit_request(network, key, WithdrawCredits(777, "payee"))
    node_directory = network.cluster.layout.get_node_directory(Role.REPLICA, 0)
    await copy_stopped_disk(network, node_directory, tmp_path / "old-disk")
    second_directory = shutil.copytree(network.operator.directory, tmp_path / "second")
    assert await pay_next_batch(network.operator.directory, paid_directory) == 777
    await copy_stopped_disk(network, tmp_path / "old-disk", node_directory)
    await commit_request(network, key, WithdrawCredits(6, "payee"))

    # A repeated number neither replaces the paid file nor gets a new idempotency key.
    paid_path = paid_directory / "payouts-1.csv"
    content = paid_path.read_bytes()
    arguments = ("network", "payouts", 1, "-d", second_directory, "--json", "-o")
    exit_code, _, error = await run_mirelay_process(*arguments, paid_path)
    assert (exit_code, "other content" in error, paid_path.read_bytes()) == (1, True, content)
    _, output, _ = await run_mirelay_process(*arguments, tmp_path / "repeated.csv")
    assert json.loads(output)["payments"][0]["payment_id"] in content.decode()

    assert await pay_next_batch(second_directory, paid_directory) == 6


async def test_only_the_operator_reads_a_payout_reference(start_network, tmp_path, paid_directory):
    network, account = await start_network(1), StateDirectory(tmp_path / "account")
    await join_network(account, network.invite, network.operator.issue_voucher(50))
    for amount in (20, 30):
        await withdraw_credits(account, amount, "=mina@example.org")
    assert not any(b"example.org" in entry.body for entry in await network.audit_ledger())
    assert await pay_next_batch(network.operator.directory, paid_directory) == 50
    assert b",50,'=mina@example.org," in (paid_directory / "payouts-1.csv").read_bytes()
    assert (paid_directory / "payouts-1.csv").stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("is_applied", [False, True])
async def test_pending_withdrawal_of_an_earlier_release_applies_once_and_sends_no_new_plaintext(
    start_network, tmp_path, is_applied
):
    network, account = await start_network(1), StateDirectory(tmp_path / "account")
    await join_network(account, network.invite, network.operator.issue_voucher(50))
    request = WithdrawCredits(20, "mina@example.org")
    account.write_file("withdrawal.json", _PendingWithdrawal(request, 20))
    assert (account.path / "withdrawal.json").stat().st_mode & 0o777 == 0o600
    if is_applied:
        await commit_request(network, account.load_key(), request)
    await withdraw_credits(account, 20, "mina@example.org")
    entries = await network.audit_ledger()
    assert sum(b"credits_withdrawn" in entry.body for entry in entries) == 1
    assert any(b"example.org" in entry.body for entry in entries) == is_applied
