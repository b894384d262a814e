"""Open bugs: what no replica can detect after a rollback or a restore."""

import contextlib

import pytest

from mirelay.operator.replacement import replace_replica
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from tests.end_to_end.test_replacement import replace_stub_validator
from tests.end_to_end.test_revocation import copy_operator, poll_as_validator
from tests.support.restores import back_up_network, restore_network


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def is_poll_accepted(directory):
    with contextlib.suppress(RequestError):
        await poll_as_validator(directory)
        return True
    return False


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
