"""The operator's and the auditor's commands, against a replica process."""

import asyncio
import json
import signal

import pytest

from mirelay.protocol.network import Role
from mirelay.protocol.tokens import encode_invite
from tests.support.commands import get_error_message, run_mirelay, run_mirelay_json
from tests.support.models import POOL_FUNDING
from tests.support.networks import connect_network, run_replicas


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """One replica, whose ledger has one paid turn."""

    async def pay_turn():
        async with connect_network(cluster, tmp_path) as network:
            await network.pay_turn(await network.add_contributor())

    with run_replicas(tmp_path, 1) as cluster:
        asyncio.run(pay_turn())
        monkeypatch.setenv("MIRELAY_NETWORK_DIRECTORY", str(cluster.layout.directory))
        monkeypatch.setenv("MIRELAY_DIRECTORY", str(tmp_path / "contributor"))
        yield cluster


def get_network_status():
    return run_mirelay_json("network", "status")["network"]


def test_operator_issues_vouchers_funds_pauses_and_reverts(cluster):
    invite = run_mirelay("network", "invite").stdout
    vouchers = run_mirelay("network", "voucher", 30, "--count", 2, "--sponsored").stdout.split()
    before = get_network_status()["books"]
    for voucher in vouchers:
        run_mirelay_json("join", invite, "--voucher", voucher)
    assert "insufficient_funds" in get_error_message("withdraw", 1, "--payout-reference", "payee")

    for _ in range(2):
        run_mirelay_json("network", "fund")  # The fixture has already applied it.
        run_mirelay_json("network", "fund", 500, "--reference", "invoice-1")
        run_mirelay_json("network", "fund", 7)
    assert "reference='a b'" in get_error_message("network", "fund", 1, "--reference", "a b")
    books = get_network_status()["books"]
    assert books["reward_pool"] == POOL_FUNDING - 100 + 500 + 2 * 7
    assert books["balances"] == before["balances"] + 2 * 30

    for command, is_paused in (("pause", True), ("resume", False)):
        run_mirelay_json("network", command)
        assert get_network_status()["is_paused"] is is_paused
    assert "already active" in run_mirelay("network", "activate-rules").stdout
    run_mirelay_json("network", "revert", 1, "--explanation", "Backdoor")
    assert "test: version 2, running" in run_mirelay("network", "status").stdout
    assert "Version 1 is not" in get_error_message("network", "revert", 1, "--explanation", "")


@pytest.mark.slow
def test_replica_locks_its_directory_and_stops_cleanly_on_sigterm(cluster):
    config_path = cluster.layout.get_config_path(Role.REPLICA, 0)
    assert "in use by another process" in get_error_message("replica", config_path)
    process = cluster.processes[Role.REPLICA, 0]
    process.terminate()
    assert process.wait() == 128 + signal.SIGTERM
    assert "Traceback" not in cluster.get_log_path(Role.REPLICA, 0).read_text()
    result = run_mirelay("network", "status")
    assert (result.exit_code, "replica 0: unreachable" in result.stdout) == (1, True)


def test_verify_fails_on_every_altered_removed_or_reordered_line(cluster, tmp_path):
    path = tmp_path / "ledger.jsonl"
    run_mirelay_json("ledger", "export", "--invite", encode_invite(cluster.invite), "-o", path)
    cluster.kill_node(Role.REPLICA, 0)
    summary = run_mirelay_json("ledger", "verify", path)
    assert (summary["network_id"], summary["version"]) == (cluster.invite.network_id, 1)

    lines = path.read_text().splitlines()
    for index, line in enumerate(lines):
        before, after = lines[:index], lines[index + 1 :]
        entry = json.loads(line)
        altered_line = json.dumps(entry | {"time_ms": entry["time_ms"] + 1})
        variants = [
            [*before, altered_line, *after],
            [*before, *after],
            [*before, line, line, *after],
        ]
        if after:
            variants.append([*before, after[0], line, *after[1:]])
        for variant in variants:
            path.write_text("\n".join(variant))
            message = get_error_message("ledger", "verify", path)
            assert "Line " in message or "truncated" in message
