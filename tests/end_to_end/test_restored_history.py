"""Clients that saw entries which a restore from a backup has lost."""

import asyncio
import json
import shutil

import msgspec
import pytest

from mirelay.client.errors import HistoryDivergedError
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.account import fetch_statement, join_network, withdraw_credits
from mirelay.contributor.state import StateDirectory
from mirelay.protocol import commands
from mirelay.protocol.network import Role
from tests.support.commands import run_mirelay_json, run_mirelay_process


async def require_divergence(operation, message):
    with pytest.raises(HistoryDivergedError, match=message):
        await operation


async def run_accept_command(group, directory):
    arguments = (group, "accept-restore", "--directory", directory, "--json")
    exit_code, output, error_output = await run_mirelay_process(*arguments)
    assert exit_code == 0, error_output
    return json.loads(output)["restore"]


@pytest.mark.slow
async def test_restored_history_is_refused_until_it_is_accepted(start_network, tmp_path):
    network = await start_network(1)
    cluster, operator, state = network.cluster, network.operator, StateDirectory(tmp_path / "state")
    config_path = cluster.layout.get_config_path(Role.REPLICA, 0)
    await network.validator.stop_polling()
    await join_network(state, network.invite, operator.issue_voucher(1000))
    run_mirelay_json("backup", "create", "--offline", config_path, tmp_path / "backup")
    unaffected_state = StateDirectory(shutil.copytree(state.path, tmp_path / "unaffected"))
    index_only_state = StateDirectory(shutil.copytree(state.path, tmp_path / "index-only"))

    for _ in range(4):  # More entries than the restart appends.
        await withdraw_credits(state, 1, "lost")
    lost_index = (await operator.set_paused(True)).ledger_index
    (lost_entry,) = await network.validator.client.get_ledger(lost_index, 1)
    await fetch_statement(state)
    content = {"ledger_index": lost_index, "format_version": 1}
    (index_only_state.path / "index.json").write_text(json.dumps(content))
    state.submission_path.write_bytes(b"for a lost turn")

    cluster.kill_node(Role.REPLICA, 0)
    shutil.rmtree(network.get_data_directory(0).root)
    run_mirelay_json("backup", "restore", "--keep-keys", tmp_path / "backup", config_path)
    cluster.start_node(Role.REPLICA, 0)
    await cluster.wait_until_serving()

    message = rf"ends at index \d+, but the client saw index {lost_index}.*restore from a backup"
    await asyncio.gather(
        require_divergence(fetch_statement(state), message),
        require_divergence(fetch_statement(index_only_state), message),
        require_divergence(operator.fund_pool(1), message),
    )

    async with NetworkClient(network.invite) as client:
        while client.index <= lost_index:
            await client.submit_request(operator.key, commands.FundPool(1))
        last_index, message = client.index, f"entry {lost_index} .* saw {lost_entry.hash}.*"
        for operation, remedy in (
            (fetch_statement(state), f"mirelay ledger accept-restore --directory {state.path}"),
            (withdraw_credits(state, 100, "payee"), "mirelay ledger accept-restore"),
            (operator.fetch_parameters(), "mirelay network accept-restore"),
            (operator.close_network("closed"), "mirelay network accept-restore"),
            (network.validator.client.poll_job(), "restart this process"),
        ):
            await require_divergence(operation, message + remedy)
        # A copy of a lost request has no header, but its signature covers a lost checkpoint.
        (request,) = lost_entry.commands
        for checkpoint, expected_code in (
            (request.checkpoint, "history_diverged"),
            (f"1:{client.network_id}", "invalid_signature"),
            (msgspec.UNSET, "invalid_signature"),
        ):
            data = msgspec.json.encode(msgspec.structs.replace(request, checkpoint=checkpoint))
            response = await network.send_raw(0, "POST", "/v1/requests", data=data)
            assert response.decode_error().code == expected_code
        assert (await client.get_head()).ledger_index == last_index

    *restores, unaffected_restore = await asyncio.gather(
        run_accept_command("ledger", state.path),
        run_accept_command("network", operator.directory),
        run_accept_command("ledger", unaffected_state.path),
    )
    assert unaffected_restore is None
    for restore in restores:
        assert restore["lost_checkpoint"]["ledger_hash"] == lost_entry.hash
    assert not state.submission_path.exists()
    await withdraw_credits(state, 100, "payee")
    assert (await fetch_statement(state)).balance == 900
    # The operator's acceptance and the withdrawal precede it.
    assert (await operator.set_paused(True)).ledger_index == last_index + 3
