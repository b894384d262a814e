"""Replicas and validators that are added and removed while the network runs."""

import asyncio
import json
import re
import shutil
from unittest import mock

import pytest

from mirelay.client.links import resolve_link
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.account import fetch_account_status, join_network
from mirelay.contributor.state import StateDirectory
from mirelay.operator import members
from mirelay.operator.administration import Operator
from mirelay.protocol import commands, events
from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.links import decode_link, encode_link
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig, ValidatorConfig
from mirelay.replica.disk.trust import locate_write_counter
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.validator.connection import create_validator_client
from tests.support.end_to_end.members import (
    add_learner,
    add_voter,
    get_refusal,
    list_addition_arguments,
    remove_replica,
    run_network_command,
)
from tests.support.findings import FULL_SCORE
from tests.support.networks import list_events
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.slow


async def wait_for_members(network, *clients):
    """Wait until the running clients know exactly the voters."""
    network.invite = network.cluster.invite
    expected_ids = [index for index, url in enumerate(network.invite.urls) if url]
    for client in (network.client, network.validator.client, *clients):
        await wait_until(client.get_status, lambda _, c=client: c.replica_ids == expected_ids)


async def test_network_grows_from_one_replica_to_five_and_shrinks_to_the_newest(start_network):
    network = await start_network(1)
    cluster, holder = network.cluster, await network.add_contributor()
    await network.pay_turn(holder)
    state = StateDirectory(network.directory / "account")
    await join_network(state, network.invite, None)
    with reserve_replicas(4) as addresses:
        for expected_id, address in enumerate(addresses, start=1):
            assert await add_voter(cluster, address) == expected_id
            await wait_for_members(network, holder.client)
            await network.pay_turn(holder)
        await fetch_account_status(state)
        # Five replicas commit without the original one and one other.
        for index in (0, 1):
            cluster.kill_node(Role.REPLICA, index)
        await network.pay_turn(holder)
        shutil.rmtree(network.get_data_directory(0).root)  # Its configuration names no peer.
        for index in (0, 1):
            cluster.start_node(Role.REPLICA, index)
        await network.pay_turn(holder)
        await network.check_weights(0)
        for _ in range(4):
            leader_id = await cluster.wait_until_serving()
            other_ids = [index for _, index in cluster.processes if index != 4]
            await remove_replica(cluster, leader_id if leader_id != 4 else min(other_ids))
            await wait_for_members(network, holder.client)
            await network.pay_turn(holder)
        assert network.invite.urls == ("", "", "", "", addresses[3].url)
        assert "only replica" in await get_refusal(cluster, "remove", "replica", 4)
        cluster.kill_node(Role.REPLICA, 4)
        cluster.start_node(Role.REPLICA, 4)
        await network.pay_turn(holder)
        await network.check_weights(4)
        await fetch_account_status(state)
        assert state.load_current_invite().urls == network.invite.urls
        entries = await network.audit_ledger()
    assert len(list_events(entries, events.MemberPromoted)) == 4
    assert len(list_events(entries, events.MemberRemoved)) == 4
    assert (await network.client.get_status()).cold_start_index == 0


async def test_old_link_invite_and_validator_work_through_one_original_replica(start_network):
    network = await start_network(3)
    cluster, old_invite = network.cluster, network.invite
    config = load_config(cluster.layout.get_config_path(Role.VALIDATOR, 0), ValidatorConfig)
    config.data_directory.mkdir()
    with reserve_replicas(2) as addresses:
        for removed_id, address in enumerate(addresses):
            await cluster.add_replica(address)
            await cluster.remove_node(Role.REPLICA, removed_id)
        expected_urls = ("", "", old_invite.urls[2], *(address.url for address in addresses))
        assert (await resolve_link(decode_link(encode_link(old_invite)))).urls == expected_urls
        state = StateDirectory(network.directory / "account")
        await join_network(state, old_invite, network.operator.issue_voucher(500))
        assert state.load_current_invite().urls == expected_urls
        async with create_validator_client(config) as client:
            await client.get_network()
            assert client.replica_ids == [2, 3, 4]
        # An empty disk recovers from peers that its configuration does not name.
        cluster.kill_node(Role.REPLICA, 2)
        shutil.rmtree(network.get_data_directory(2).root)
        cluster.start_node(Role.REPLICA, 2)
        await cluster.wait_until_serving()
        exit_code, stdout, _ = await run_network_command(cluster, "status", "--json")
        assert [item["replica_id"] for item in json.loads(stdout)["replicas"]] == [2, 3, 4]
        assert exit_code == 0
        overview = await network.client.get_overview(2)
        assert overview.replica_ids == (2, 3, 4)
        # A removed replica that returns is refused, and so is its key.
        process = cluster.start_node(Role.REPLICA, 0)
        del cluster.processes[Role.REPLICA, 0]
        assert await asyncio.to_thread(process.wait, TIMEOUT_S) == 1
        assert "replaced or removed" in cluster.get_log_path(Role.REPLICA, 0).read_text()


async def test_replica_that_never_starts_blocks_only_further_changes(start_network):
    network = await start_network(1)
    cluster, holder = network.cluster, await network.add_contributor()
    with reserve_replicas(2) as (first_address, second_address):
        assert await add_learner(cluster, first_address) == 1
        assert await add_learner(cluster, first_address) == 1
        cluster.kill_node(Role.REPLICA, 0)
        cluster.start_node(Role.REPLICA, 0)
        await network.pay_turn(holder)
        assert holder.client.replica_ids == [0]
        exit_code, stdout, _ = await run_network_command(cluster, "status")
        assert exit_code == 1
        assert "replica 1: unreachable" in stdout
        assert "mirelay network remove replica 1" in stdout
        for arguments in (list_addition_arguments(second_address), ("remove", "replica", 0)):
            assert "`mirelay network remove replica 1`" in await get_refusal(cluster, *arguments)
        assert not cluster.layout.get_node_directory(Role.REPLICA, 2).exists()
        assert "There is no replica 7" in await get_refusal(cluster, "remove", "replica", 7)
        await remove_replica(cluster, 1)
        await remove_replica(cluster, 1)
        assert await add_voter(cluster, first_address) == 2
        await network.pay_turn(holder)
        assert len(list_events(await network.audit_ledger(), events.MemberAdded)) == 2


async def test_removal_needs_a_current_majority_of_the_remaining_replicas(start_network):
    network = await start_network(3)
    cluster, holder = network.cluster, await network.add_contributor()
    leader_id = await cluster.wait_until_serving()
    dead_id, live_id = (index for index in range(3) if index != leader_id)
    cluster.kill_node(Role.REPLICA, dead_id)
    await network.pay_turn(holder)  # Only the two others have this version.
    refusal = await get_refusal(cluster, "remove", "replica", live_id)
    assert f"replica {dead_id} is unreachable" in refusal
    async with NetworkClient(network.invite, timeout_s=5) as client:  # The leader checks it too.
        with pytest.raises(OSError, match="that would remain"):
            await client.submit_request(
                network.operator.key, commands.RemoveMember(Role.REPLICA, live_id)
            )
    await remove_replica(cluster, dead_id)
    await network.pay_turn(holder)


@pytest.mark.parametrize("is_committed", [False, True])
async def test_interrupted_additions_resume(start_network, tmp_path, is_committed):
    network = await start_network(1)
    cluster, submit_request = network.cluster, NetworkClient.submit_request
    (secret_data := tmp_path / "secret.json").write_text("{}")

    async def interrupt(client, key, request):
        if is_committed:
            await submit_request(client, key, request)
        raise InterruptedError

    with (
        reserve_replicas(2) as (address, other_address),
        mock.patch.object(members, "pack_secret_data", return_value=secret_data),
    ):
        with mock.patch.object(NetworkClient, "submit_request", interrupt):
            with pytest.raises(InterruptedError):
                await members.add_replica(network.operator, address)
            with pytest.raises(InterruptedError):
                await members.add_validator(network.operator, secret_data)
        refusal = await get_refusal(cluster, *list_addition_arguments(other_address))
        assert str(address.port) in refusal
        operator = Operator.load(network.operator.directory)
        assert (await members.add_validator(operator, secret_data)).member.index == 1
        assert await add_voter(cluster, address) == 1
        assert len(list_events(await network.audit_ledger(), events.MemberAdded)) == 2
        assert (await members.add_validator(operator, secret_data)).member.index == 2


async def test_removed_validator_is_refused(start_network, tmp_path):
    network = await start_network(1)
    cluster, validator = network.cluster, network.validator
    assert "add validator" in await get_refusal(cluster, "remove", "validator", 0)
    (secret_data := tmp_path / "secret.json").write_text("{}")
    with mock.patch.object(members, "pack_secret_data", return_value=secret_data):
        await members.add_validator(network.operator, secret_data)
    await validator.stop_polling()
    exit_code, _, stderr = await run_network_command(cluster, "remove", "validator", 0)
    assert exit_code == 0, stderr
    with pytest.raises(RequestError, match="has removed validator 0") as refusal:
        await validator.client.poll_job()
    assert refusal.value.code is ErrorCode.MEMBER_REPLACED
    with pytest.raises(RequestError, match="is not a validator"):
        await network.client.submit_request(
            validator.key, commands.ReportAudit(1, 64 * "0", FULL_SCORE)
        )


async def test_disk_of_a_formerly_single_replica_starts_no_second_history(start_network):
    network = await start_network(1)
    cluster, holder = network.cluster, await network.add_contributor()
    data_directory, old_disk = network.get_data_directory(0).root, network.directory / "old-disk"
    counter_path = data_directory.with_name("write-counter")
    cluster.kill_node(Role.REPLICA, 0)
    shutil.copytree(data_directory, old_disk)
    old_counter = counter_path.read_bytes()
    cluster.start_node(Role.REPLICA, 0)
    with reserve_replicas(2) as addresses:
        for address in addresses:
            await add_voter(cluster, address)
        await network.pay_turn(holder)
        for index in range(3):
            cluster.kill_node(Role.REPLICA, index)
        shutil.rmtree(data_directory)
        old_disk.rename(data_directory)
        counter_path.write_bytes(old_counter)  # A single replica keeps it on that disk.
        cluster.start_node(Role.REPLICA, 0)
        status = json.loads((await wait_until_answer(network)).body)
        assert (status["has_lost_entries"], status["is_serving"]) == (True, False)
        for index in (1, 2):
            cluster.start_node(Role.REPLICA, index)
        await network.pay_turn(holder)
        await network.check_weights(0)
        await network.audit_ledger()


async def test_write_counter_moves_between_the_disk_and_memory(start_network):
    network = await start_network(1)
    cluster, disk_path = network.cluster, network.get_data_directory(0).write_counter_path
    config_path = cluster.layout.get_config_path(Role.REPLICA, 0)
    config_path.write_text(config_path.read_text().split("\n", 1)[1])  # `write_counter_file`.
    memory_path = locate_write_counter(load_config(config_path, ReplicaConfig), is_single=False)

    async def check_restart(is_on_disk):
        async def list_counters():
            return disk_path.exists(), memory_path is not None and memory_path.exists()

        expected = is_on_disk, memory_path is not None and not is_on_disk
        await wait_until(list_counters, lambda counters: counters == expected)
        cluster.kill_node(Role.REPLICA, 0)
        cluster.start_node(Role.REPLICA, 0)
        await network.synchronize()
        checks = re.findall(
            r"is_disk_current=(\w+)", cluster.get_log_path(Role.REPLICA, 0).read_text()
        )
        assert checks[-1] == str(any(expected))

    cluster.kill_node(Role.REPLICA, 0)
    cluster.start_node(Role.REPLICA, 0)
    await network.synchronize()
    with reserve_replicas(1) as (address,):
        await add_voter(cluster, address)
        await wait_for_members(network)
        await check_restart(is_on_disk=False)
        await remove_replica(cluster, 1)
        await check_restart(is_on_disk=True)


async def wait_until_answer(network):
    async def fetch_status():
        try:
            return await network.send_raw(0, "GET", "/v1/replica")
        except OSError:
            return None

    return await wait_until(fetch_status)
