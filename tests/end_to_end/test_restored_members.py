"""Restores and disaster recoveries of networks whose members have changed."""

import contextlib
import json
import shutil

import pytest

from mirelay.consensus.log import LogWrite
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import Entry, Rejoin
from mirelay.contributor.account import fetch_account_status, join_network
from mirelay.contributor.restores import accept_restore
from mirelay.contributor.state import StateDirectory
from mirelay.operator.administration import Operator
from mirelay.protocol.network import Role
from mirelay.simulation.cluster.local import reserve_replicas
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end.members import (
    add_learner,
    add_voter,
    remove_replica,
    run_network_command,
)
from tests.support.end_to_end.replacement import start_successor
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.slow


async def require_success(result):
    exit_code, _, stderr = await result
    assert exit_code == 0, stderr
    return stderr


async def create_backup(network, replica_id):
    await network.validator.stop_polling()
    await network.cluster.wait_until_serving()
    config_path = network.cluster.layout.get_config_path(Role.REPLICA, replica_id)
    await require_success(
        run_mirelay_process("backup", "create", config_path, network.directory / "backup")
    )


async def recover_network(network, replica_ids):
    """Erase every disk, restore the first of `replica_ids`, start those, and return warnings."""
    cluster = network.cluster
    for role, index in list(cluster.processes):
        cluster.kill_node(role, index)
    for path in cluster.layout.directory.glob("replica-*/data"):
        shutil.rmtree(path)
    await require_success(run_network_command(cluster, "reissue-keys"))
    config_path = cluster.layout.get_config_path(Role.REPLICA, replica_ids[0])
    await require_success(
        run_mirelay_process("backup", "restore", network.directory / "backup", config_path)
    )
    cluster.invite = cluster.layout.load_invite()
    for index in replica_ids:
        cluster.start_node(Role.REPLICA, index)
    await cluster.wait_until_serving()
    return await require_success(run_network_command(cluster, "accept-restore"))


async def list_signing_voters(network):
    """Require a write and a verified head."""
    operator = Operator.load(network.operator.directory)
    await operator.fund_pool(1)
    async with operator.connect() as client:
        await client.get_head()
        return client.replica_ids


async def test_backup_after_changes_restores_its_members_which_can_change_again(start_network):
    network = await start_network(3)
    cluster = network.cluster
    with reserve_replicas(2) as (address, next_address):
        await remove_replica(cluster, 0)
        await add_voter(cluster, address)
        await create_backup(network, 1)  # Its configuration names a removed replica, and not 3.
        await recover_network(network, [3, 1, 2])
        assert await list_signing_voters(network) == [1, 2, 3]
        assert await add_voter(cluster, next_address) == 4
        cluster.kill_node(Role.REPLICA, 3)
        output_directory = network.directory / "successor"
        await require_success(
            run_network_command(cluster, "replace", "replica", 3, "--output", output_directory)
        )
        await start_successor(network, 3, output_directory)
        assert await list_signing_voters(network) == [1, 2, 3, 4]


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_backup_before_changes_lets_the_operator_repeat_them(start_network, replica_count):
    network, original_ids = await start_network(replica_count), list(range(replica_count))
    cluster, state = network.cluster, StateDirectory(network.directory / "account")
    await join_network(state, network.invite, network.operator.issue_voucher(500))
    await create_backup(network, 0)
    with reserve_replicas(1) as (address,):
        new_id = await add_voter(cluster, address)
        await fetch_account_status(state)
        if replica_count > 1:
            await remove_replica(cluster, 0)
            await fetch_account_status(state)
        assert state.load_current_invite().urls == cluster.invite.urls

        assert f"lacks replica {new_id}" in await recover_network(network, original_ids)
        assert await list_signing_voters(network) == original_ids
        assert await accept_restore(state) is not None
        assert state.load_current_invite().urls == network.invite.urls
        await fetch_account_status(state)

        assert await add_learner(cluster, address) == new_id
        cluster.start_node(Role.REPLICA, new_id)
        await cluster.wait_until_voter(new_id, TIMEOUT_S)
        await remove_replica(cluster, 0)
        assert await list_signing_voters(network) == [*original_ids[1:], new_id]


async def test_replica_that_is_seeded_from_its_time_alone_starts_no_second_history(start_network):
    network = await start_network(1)
    cluster, holder = network.cluster, await network.add_contributor()
    config_path = cluster.layout.get_config_path(Role.REPLICA, 0)
    backup_directory = network.directory / "backup"
    await require_success(run_mirelay_process("backup", "create", config_path, backup_directory))

    async def fetch_status():
        with contextlib.suppress(OSError):
            return json.loads((await network.send_raw(0, "GET", "/v1/replica")).body)

    with reserve_replicas(2) as addresses:
        for address in addresses:
            await add_voter(cluster, address)
        await network.pay_turn(holder)
        for index in range(3):
            cluster.kill_node(Role.REPLICA, index)
        shutil.rmtree(network.get_data_directory(0).root)
        await require_success(
            run_mirelay_process("backup", "restore", backup_directory, config_path, "--keep-keys")
        )
        cluster.start_node(Role.REPLICA, 0)
        status = await wait_until(
            fetch_status, lambda item: item and (item["has_lost_entries"] or item["is_serving"])
        )
        assert not status["is_serving"]
        for index in (1, 2):
            cluster.start_node(Role.REPLICA, index)
        await network.pay_turn(holder)
        await network.check_weights(0)
        await network.audit_ledger()


async def test_learner_of_a_single_replica_commits_no_entry_at_its_start(start_network):
    """The leader sends an entry before it has stored it, so its crash can lose that entry."""
    network = await start_network(1)
    cluster = network.cluster
    with reserve_replicas(1) as (address,):
        await add_learner(cluster, address)
        await network.validator.stop_polling()
        cluster.kill_node(Role.REPLICA, 0)
        directory = network.get_data_directory(1)
        shutil.copytree(network.get_data_directory(0).root, directory.root)
        with contextlib.closing(SqliteLogStore(directory.log_path)) as log:
            hard_state, index = log.load_hard_state(), log.get_last_index() + 1
            log.write(LogWrite(hard_state, (Entry(index, hard_state.term, Rejoin(1, 1)),)))
        cluster.start_node(Role.REPLICA, 0)
        await network.synchronize()
        cluster.start_node(Role.REPLICA, 1)
        await cluster.wait_until_voter(1, TIMEOUT_S)
        assert await list_signing_voters(network) == [0, 1]
