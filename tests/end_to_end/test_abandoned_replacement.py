"""`accept-restore` after a `network replace` that delivered no key (F2100)."""

from unittest import mock

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.operator.recovery.replacement import replace_replica
from mirelay.protocol.network import Role
from mirelay.simulation.cluster.local import reserve_replicas
from tests.support.end_to_end.lost_revocations import require_revoked_validator
from tests.support.end_to_end.replacement import replace_stub_validator
from tests.support.end_to_end.revocation import replace_running_replica
from tests.support.restores import back_up_network, restore_network

pytestmark = pytest.mark.slow

submit_request = NetworkClient.submit_request


async def interrupt_replacement(replacement, *, is_committed=False):
    async def lose_reply(client, key, request):
        if is_committed:
            await submit_request(client, key, request)
        raise NetworkUnavailableError("No reply")

    with (
        mock.patch.object(NetworkClient, "submit_request", lose_reply),
        pytest.raises(NetworkUnavailableError, match="Repeat the command"),
    ):
        await replacement


async def fetch_members(network):
    async with network.operator.connect() as client:
        return (await client.get_network()).members


async def test_uncommitted_replacements_revoke_no_member(start_network, tmp_path, caplog):
    network = await start_network(3)
    operator, members = network.operator, await fetch_members(network)
    await interrupt_replacement(replace_replica(operator, 2, tmp_path / "replica", {}))
    await interrupt_replacement(
        replace_stub_validator(operator, 0, tmp_path / "validator", tmp_path / "secret_data.txt")
    )
    await operator.accept_restore()
    assert await fetch_members(network) == members
    for name in ("replica 2", "validator 0"):
        assert f"The replacement of {name} is unfinished" in caplog.text


@pytest.mark.parametrize("is_first_attempt_interrupted", [False, True])
async def test_completed_replacement_is_repeated_beside_an_abandoned_one(
    start_network, tmp_path, is_first_attempt_interrupted
):
    network = await start_network(1)
    await back_up_network(network)

    def replace_validator(name):
        secret_path = tmp_path / "secret_data.txt"
        return replace_stub_validator(network.operator, 0, tmp_path / name, secret_path)

    if is_first_attempt_interrupted:
        await interrupt_replacement(replace_validator("completed"), is_committed=True)
    await replace_validator("completed")
    if not is_first_attempt_interrupted:
        await interrupt_replacement(replace_validator("abandoned"))
    await restore_network(network)
    await network.operator.accept_restore()
    directory = network.cluster.layout.get_node_directory(Role.VALIDATOR, 0)
    await require_revoked_validator(network.invite, directory)


async def test_abandoned_replacement_of_a_running_successor_is_named(
    start_network, tmp_path, caplog
):
    """F2184: the operator wanted to revoke the key that `accept_restore` commits again."""
    network = await start_network(3)
    await back_up_network(network)
    with reserve_replicas(1) as (address,):
        successor = await replace_running_replica(network, 2, "new", address)
        await interrupt_replacement(replace_replica(network.operator, 2, tmp_path / "second", {}))
        await restore_network(network)
        await network.operator.accept_restore()
        assert successor in await fetch_members(network)
    assert "The replacement of replica 2 is unfinished" in caplog.text
