"""Open bugs: what no replica can detect after a rollback or a restore."""

import contextlib

import pytest

from mirelay.operator.payout_files import PayoutError
from mirelay.operator.payouts import export_payouts
from mirelay.operator.replacement import replace_replica
from mirelay.protocol.commands import WithdrawCredits
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from tests.end_to_end.test_lost_entries import commit_request, copy_stopped_disk
from tests.end_to_end.test_replacement import replace_stub_validator
from tests.end_to_end.test_revocation import copy_operator, poll_as_validator
from tests.support.restores import back_up_network, restore_network


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def export_total(operator, **options):
    """Return the credits of batch 1, or 0 if the export is refused."""
    with contextlib.suppress(PayoutError):
        return sum(item.amount for item in (await export_payouts(operator, 1, **options)).payments)
    return 0


async def withdraw_credits(network, key, amount):
    await commit_request(network, key, WithdrawCredits(amount, "payee"))


async def is_poll_accepted(directory):
    with contextlib.suppress(RequestError):
        await poll_as_validator(directory)
        return True
    return False


@expect_failure("F852: a single replica cannot detect a rollback of its whole directory")
async def test_unreported_rollback_repeats_no_payment(start_network, tmp_path):
    network = await start_network(1)
    await network.validator.stop_polling()
    key = (await network.add_contributor()).key
    await withdraw_credits(network, key, 777)
    node_directory = network.cluster.layout.get_node_directory(Role.REPLICA, 0)
    await copy_stopped_disk(network, node_directory, tmp_path / "old-disk")
    second_operator = copy_operator(network)
    paid_total = await export_total(network.operator)
    await copy_stopped_disk(network, tmp_path / "old-disk", node_directory)
    await withdraw_credits(network, key, 6)
    assert paid_total + await export_total(second_operator) <= 777 + 6


@expect_failure("F480: without the batch's file, a false confirmation looks like a true one")
async def test_false_confirmation_repeats_no_payment(start_network):
    network = await start_network(1)
    key = (await network.add_contributor()).key
    await withdraw_credits(network, key, 777)
    await back_up_network(network)
    second_operator = copy_operator(network)
    paid_total = await export_total(network.operator)
    await restore_network(network)
    await second_operator.accept_restore()
    await withdraw_credits(network, key, 6)
    assert paid_total + await export_total(second_operator, is_confirmed_unpaid=True) <= 777 + 6


@expect_failure("F853: neither the ledger nor the operator's directory has the revocation")
async def test_old_operator_directory_keeps_a_validator_revoked(start_network, tmp_path):
    network = await start_network(1)
    revoked_directory = network.cluster.layout.get_node_directory(Role.VALIDATOR, 0)
    await back_up_network(network)
    old_operator, secret_path = copy_operator(network), tmp_path / "secret_data.txt"
    await replace_stub_validator(network.operator, 0, tmp_path / "new", secret_path)
    await restore_network(network)
    await old_operator.accept_restore()
    assert not await is_poll_accepted(revoked_directory)


@expect_failure("F853: the restored network can need a revoked replica for its majority")
async def test_revoked_replica_stays_revoked_after_a_restore(start_network, tmp_path):
    network = await start_network(3)
    await back_up_network(network)
    successor = await replace_replica(network.operator, 2, tmp_path / "new", {})
    await restore_network(network)
    await network.operator.accept_restore()
    async with network.operator.connect() as client:
        members = {(item.role, item.index): item for item in (await client.get_network()).members}
    assert members[Role.REPLICA, 2].generation >= successor.generation
