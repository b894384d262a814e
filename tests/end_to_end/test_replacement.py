"""Replicas and validators that are replaced while the network runs."""

import asyncio
import json
import signal

import pytest
from msgspec.structs import asdict

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.account import fetch_account_status, join_network
from mirelay.contributor.state import StateDirectory
from mirelay.operator.administration import Operator
from mirelay.operator.recovery import remaining_majority
from mirelay.operator.recovery.replacement import replace_replica
from mirelay.operator.recovery.replacement_plan import ReplacementError
from mirelay.protocol import commands, events
from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.storage.keys import load_key
from mirelay.validator.connection import create_validator_client
from tests.support.actors import ScriptedValidator
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end.replacement import (
    install_directory,
    replace_stub_validator,
    start_successor,
)
from tests.support.findings import EXCESS_NORM
from tests.support.networks import list_events
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.slow


async def check_replaced_exit(network, index, process):
    assert await asyncio.to_thread(process.wait, TIMEOUT_S) == 1
    log = network.cluster.get_log_path(Role.REPLICA, index).read_text()
    assert f"generation 0 of replica {index} was replaced" in log
    assert "Traceback" not in log


async def replace_by_command(network, index, address, output_directory):
    exit_code, stdout, stderr = await run_mirelay_process(
        *("network", "replace", "replica", index, "--output", output_directory, "--json"),
        *("--port", address.port, "--internal-port", address.internal_port),
        *("--directory", network.cluster.layout.directory),
    )
    assert exit_code == 0, stderr
    assert json.loads(stdout)["member"]["url"] == address.url


async def replace_with_fault(network, index, address, fault):
    old_process = network.cluster.processes.pop((Role.REPLICA, index))
    if fault is not None:
        old_process.send_signal(fault)
    new_directory = network.directory / f"new-{index}"
    if fault is signal.SIGSTOP:
        await replace_by_command(network, index, address, new_directory)
    else:
        operator = Operator.load(network.operator.directory)
        await replace_replica(operator, index, new_directory, asdict(address))
    if fault is signal.SIGSTOP:
        await start_successor(network, index, new_directory)
        old_process.send_signal(signal.SIGCONT)
    if fault is not signal.SIGKILL:
        await check_replaced_exit(network, index, old_process)
    if fault is not signal.SIGSTOP:
        await start_successor(network, index, new_directory)


async def test_all_five_replicas_move_while_old_invites_and_configurations_work(start_network):
    network = await start_network(5)
    holder, original_invite = await network.add_contributor(), network.invite
    await network.pay_turn(holder)
    state = StateDirectory(network.directory / "account")
    await join_network(state, original_invite, None)
    config_path = network.cluster.layout.get_config_path(Role.VALIDATOR, 0)
    validator_config = load_config(config_path, ValidatorConfig)
    validator_config.data_directory.mkdir()
    remaining_ids = set(range(5))
    async with create_validator_client(validator_config) as validator_client:
        with reserve_replicas(5) as addresses:
            # The leader replaces itself first. Later ones run, are dead, or resume afterwards.
            for fault in (None, signal.SIGKILL, signal.SIGSTOP, None, signal.SIGKILL):
                leader_id = await network.cluster.wait_until_serving()
                is_leader_replaced = fault is None and leader_id in remaining_ids
                index = leader_id if is_leader_replaced else min(remaining_ids)
                remaining_ids.remove(index)
                await replace_with_fault(network, index, addresses[index], fault)
                await fetch_account_status(state)
                await wait_until(
                    validator_client.get_status,
                    lambda _, url=addresses[index].internal_url: url in validator_client.urls,
                )
                await wait_until(
                    holder.client.get_status,
                    lambda _, url=addresses[index].url: url in holder.client.urls,
                )
                await network.pay_turn(holder)

    assert network.invite.urls == tuple(address.url for address in addresses)
    assert state.load_invite() == original_invite
    assert (await fetch_account_status(state)).network_id == original_invite.network_id
    async with create_validator_client(validator_config) as restarted_client:
        assert (await restarted_client.get_head(min_index=holder.client.index)).version == 6
    assert len(list_events(await network.audit_ledger(), events.MemberReplaced)) == 5
    await network.check_weights(index)


async def test_replacement_keeps_the_majority_and_resumes_with_the_same_key(
    start_network, tmp_path, monkeypatch
):
    network = await start_network(3)
    operator, output_directory = network.operator, tmp_path / "new"
    network.cluster.kill_node(Role.REPLICA, 2)
    with monkeypatch.context() as patch:
        patch.setattr(remaining_majority, "MAJORITY_TIMEOUT_S", 0.0)
        with pytest.raises(ReplacementError, match=r"stop the ledger.*replica 2 is unreachable"):
            await replace_replica(operator, 1, output_directory, {})
    with pytest.raises(ReplacementError, match="no replica 3"):
        await replace_replica(operator, 3, output_directory, {})
    occupied_port = int(network.invite.urls[0].rpartition(":")[2])
    with pytest.raises(ValueError, match="duplicates"):
        await replace_replica(operator, 2, output_directory, {"port": occupied_port})

    submit_request, requests = NetworkClient.submit_request, []

    async def lose_request_then_reply(client, key, request):
        requests.append(request)
        if len(requests) == 2:
            await submit_request(client, key, request)
        raise NetworkUnavailableError("No reply")

    with monkeypatch.context() as patch:
        patch.setattr(NetworkClient, "submit_request", lose_request_then_reply)
        for _ in range(2):
            with pytest.raises(NetworkUnavailableError, match="Repeat the command"):
                await replace_replica(operator, 2, output_directory, {})
    assert requests[0] == requests[1]
    assert not output_directory.exists()
    with pytest.raises(ReplacementError, match="unfinished replacement"):
        await replace_replica(operator, 2, output_directory, {"host": "localhost"})

    member = await replace_replica(Operator.load(operator.directory), 2, output_directory, {})
    assert (member, member.generation) == (requests[0].member, 1)
    assert load_key(output_directory / "signing-key.json").public_key == member.public_key
    with pytest.raises(FileExistsError):  # A completed command cannot revoke its own result.
        await replace_replica(operator, 2, output_directory, {})
    await start_successor(network, 2, output_directory)
    assert len(list_events(await network.audit_ledger(), events.MemberReplaced)) == 1


async def test_replaced_validator_is_refused_and_its_successor_decides(start_network, tmp_path):
    network = await start_network(1)
    with pytest.raises(ReplacementError, match="only replica"):
        await replace_replica(network.operator, 0, tmp_path / "new", {})
    holder, old_validator = await network.add_contributor(), network.validator
    turn = await holder.start_turn()
    await old_validator.stop_polling()
    await holder.submit_turn(turn)
    await replace_stub_validator(
        network.operator, 0, tmp_path / "new", tmp_path / "secret_data.txt"
    )

    with pytest.raises(RequestError, match="validator 0 was replaced"):
        await old_validator.client.poll_job()
    await network.synchronize()
    subject_hash = compute_subject_hash(await network.client.get_turn(turn.turn_id))
    verdict = commands.ReportGate(turn.turn_id, subject_hash, EXCESS_NORM)
    with pytest.raises(RequestError) as refusal:
        await network.client.submit_request(old_validator.key, verdict)
    assert refusal.value.code is ErrorCode.UNAUTHORIZED

    install_directory(network, Role.VALIDATOR, 0, tmp_path / "new")
    successor = ScriptedValidator(network.cluster.layout, tmp_path / "successor")
    async with successor.client:
        successor.start_polling()
        await successor.report_gate(turn.turn_id)
        await successor.report_audit(turn.turn_id)
        await successor.stop_polling()
    assert (await network.wait_for_settlement(turn.turn_id)).reward > 0
    await network.audit_ledger()
