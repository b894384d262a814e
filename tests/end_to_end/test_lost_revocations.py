"""A restore makes no revoked key valid again (F853)."""

import asyncio
import shutil

import pytest

from mirelay.operator.administration import Operator
from mirelay.operator.recovery.replacement import replace_replica
from mirelay.protocol.network import Role
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end.lost_revocations import require_revoked_validator
from tests.support.end_to_end.replacement import replace_stub_validator
from tests.support.end_to_end.revocation import poll_as_validator
from tests.support.networks import connect_network
from tests.support.restores import back_up_network, restore_network

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("has_validator_directory", [True, False])
async def test_old_operator_directory_keeps_a_validator_revoked(
    start_network, tmp_path, has_validator_directory
):
    network = await start_network(1)
    layout, secret_path = network.cluster.layout, tmp_path / "secret_data.txt"
    directory = layout.get_node_directory(Role.VALIDATOR, 0)
    await back_up_network(network)
    (shutil.copytree if has_validator_directory else shutil.move)(directory, tmp_path / "revoked")
    other_operator = Operator.load(shutil.copytree(layout.operator_directory, tmp_path / "other"))
    await replace_stub_validator(other_operator, 0, tmp_path / "lost", secret_path)
    await restore_network(network, should_reissue_keys=True)
    for _ in range(2):
        for name in ("revoked", "lost"):
            await require_revoked_validator(network.invite, tmp_path / name)
        await network.operator.accept_restore()
    if not has_validator_directory:
        await replace_stub_validator(network.operator, 0, directory, secret_path)
    await poll_as_validator(directory)


async def test_revoked_replica_stays_revoked_after_a_restore(start_network, tmp_path):
    network = await start_network(3)
    cluster = network.cluster
    await back_up_network(network)
    cluster.kill_node(Role.REPLICA, 2)
    shutil.copytree(cluster.layout.get_node_directory(Role.REPLICA, 2), tmp_path / "revoked")
    successor = await replace_replica(network.operator, 2, tmp_path / "new", {})
    await restore_network(network, should_reissue_keys=True)
    cluster.kill_node(Role.REPLICA, 2)
    exit_code, _, error_text = await asyncio.wait_for(
        run_mirelay_process("replica", tmp_path / "revoked/config.toml"), 30
    )
    assert exit_code == 1 and "was replaced" in error_text
    await network.operator.accept_restore()
    async with network.operator.connect() as client:
        members = (await client.get_network()).members
        await client.get_head()  # It verifies the signature with the reissued key.
    assert min(member.generation for member in members) > successor.generation


async def test_restore_requires_reissued_keys_of_all_replicas(start_network, tmp_path):
    network = await start_network(3)
    layout = network.cluster.layout
    await back_up_network(network)
    config_path = layout.get_config_path(Role.REPLICA, 0)
    result = await run_mirelay_process("backup", "restore", tmp_path / "backup", config_path)
    assert result[0] == 1 and "reissue-keys" in result[2]
    config_text = config_path.read_text()
    layout.get_config_path(Role.REPLICA, 2).unlink()
    result = await run_mirelay_process("network", "reissue-keys", "-d", layout.directory)
    assert result[0] == 1 and "replica-2/config.toml" in result[2]
    assert config_path.read_text() == config_text


async def test_turns_are_paid_after_a_restore_with_reissued_keys(start_network, tmp_path):
    network = await start_network(3)
    await network.pay_turn(await network.add_contributor())
    await back_up_network(network)
    await restore_network(network, should_reissue_keys=True)
    await network.operator.accept_restore()
    (directory := tmp_path / "restored").mkdir()
    async with connect_network(network.cluster, directory) as restored:
        assert (await restored.pay_turn(await restored.add_contributor())).version == 2
