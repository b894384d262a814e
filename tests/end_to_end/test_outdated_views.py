"""No command exits with 0 from the view of a replica that may be outdated."""

import asyncio
import errno
import json
from unittest import mock

import pytest

from mirelay.client.checkpoint_file import CheckpointFile
from mirelay.contributor.account import join_network
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.network import Role
from mirelay.protocol.tokens import encode_invite
from tests.support.commands import run_mirelay_process

pytestmark = pytest.mark.slow


async def test_commands_fail_on_a_minority(start_network, tmp_path):
    network = await start_network(3)
    state, invite = StateDirectory(tmp_path / "state"), encode_invite(network.invite)
    await join_network(state, network.invite, network.operator.issue_voucher(5, is_sponsored=True))
    deposit = (await network.client.get_parameters()).deposit
    await network.synchronize()
    for index in (1, 2):
        network.cluster.kill_node(Role.REPLICA, index)
    operator, account = ("--directory", network.operator.directory), ("--directory", state.path)
    commands = [
        ("network", "set", f"deposit={deposit}", "--explanation", "Unchanged", *operator),
        ("network", "parameters", *operator),
        ("network", "recipe", *operator),
        ("network", "payouts", 1, *operator),
        ("network", "activate-rules", *operator),
        ("withdraw", "all", "--payout-reference", "payee", *account),
        ("statement", *account),
        ("challenge", 1, *account),
        ("ledger", "export", "-o", tmp_path / "refused", "--invite", invite),
        ("model", "export", "-o", tmp_path / "refused", "--invite", invite),
        ("model", "export", "--version", 0, "-o", tmp_path / "refused", "--invite", invite),
        ("ledger", "export", "-o", tmp_path / "written", *account),
    ]
    results = await asyncio.gather(*(run_mirelay_process(*command) for command in commands))
    outcomes = [(exit_code, "may be outdated" in stderr) for exit_code, _, stderr in results]
    assert outcomes == [(1, True)] * len(commands), results
    assert (tmp_path / "written").exists() and not (tmp_path / "refused").exists()


async def test_network_status_shows_nothing_older_than_before(start_network):
    network = await start_network(3)
    cluster, arguments = network.cluster, ("--json", "--directory", network.operator.directory)
    receipt = await network.operator.fund_pool(1)
    (network.operator.directory / "index.json").unlink()
    await run_mirelay_process("network", "status", *arguments)
    checkpoint_file = CheckpointFile(network.operator.directory, "")
    checkpoint = checkpoint_file.load_checkpoint()
    assert checkpoint is not None and checkpoint.ledger_index >= receipt.ledger_index
    # The others have committed more entries without this follower, and the operator saw them.
    follower_id = (await cluster.wait_until_serving() + 1) % 3
    for index in {0, 1, 2} - {follower_id}:
        cluster.kill_node(Role.REPLICA, index)
    checkpoint_file.replace_checkpoint(type(checkpoint)(checkpoint.ledger_index + 100, "0" * 64))
    exit_code, stdout, _ = await run_mirelay_process("network", "status", *arguments)
    assert (exit_code, json.loads(stdout)["network"]) == (1, None)


async def test_funding_names_its_reference_before_and_after_a_local_failure(start_network):
    network = await start_network(1)
    error = OSError(errno.ENOSPC, "No space left on device", "index.json")
    with (
        mock.patch.object(CheckpointFile, "_write_checkpoint", side_effect=error),
        pytest.raises(OSError, match="with amount 500 and reference"),
    ):
        await network.operator.fund_pool(500)
    arguments = ("network", "fund", 7, "--directory", network.operator.directory)
    _, stdout, stderr = await run_mirelay_process(*arguments)
    assert (await run_mirelay_process(*arguments, *stderr.split()[-2:]))[1] == stdout
