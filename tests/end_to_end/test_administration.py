"""An operator's commands over the life of a network, against a replica process."""

import asyncio
import csv
import json
import re
from datetime import timedelta
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import CERTIFICATE_FILE
from mirelay.protocol import commands
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.records import Outcome
from mirelay.protocol.tls import renew_certificate
from tests.support.commands import get_error_message, run_mirelay, run_mirelay_json
from tests.support.networks import INITIAL_BALANCE, run_replicas
from tests.support.waiting import wait_until

ALERTS_PATH = Path(__file__).parents[2] / "examples" / "deployment" / "alerts.yml"


async def run_network_command(network, *arguments, run=run_mirelay_json):
    directory = network.cluster.layout.directory
    return await asyncio.to_thread(run, "network", *arguments, "--directory", directory)


@pytest.fixture(autouse=True)
def ignore_signal_handlers(monkeypatch):
    """Commands run in a thread beside the test's event loop, where they cannot handle signals."""
    monkeypatch.setattr(asyncio.SelectorEventLoop, "add_signal_handler", lambda *arguments: None)
    monkeypatch.setattr("signal.signal", lambda *arguments: None)


async def list_finding_codes(network):
    return [item["code"] for item in (await run_network_command(network, "status"))["findings"]]


@pytest.mark.slow
async def test_network_is_changed_closed_and_paid_out(start_network, tmp_path):
    network = await start_network(window_ms=1000)
    holder, other = await network.add_contributor(), await network.add_contributor()
    await wait_until(lambda: list_finding_codes(network), lambda codes: codes[0] == "queue_empty")
    await other.send_request(commands.JoinQueue())
    assert "nobody_online" in await list_finding_codes(network)
    turn = await network.accept_turn(holder)
    await holder.stop_polling()

    for assignment, cause in (
        ("depsit=1", "the nearest valid key is `deposit`"),
        ("deposit=many", "$.deposit"),
        ("max_reward=400", "Cheating pays"),
        ("slot_ms=1", "slot_ms=1 must be at least 500"),
        ("centibits_per_parameter=100", "part of the calibration"),
    ):
        arguments = ("set", assignment, "--explanation", "")
        assert cause in await run_network_command(network, *arguments, run=get_error_message)
    for _ in range(2):
        arguments = ("set", "deposit=500", "max_reward=50", "--explanation", "Review")
        assert (await run_network_command(network, *arguments))["revision"] == 1
    with pytest.raises(RequestError, match="deposit_not_agreed"):
        await other.send_poll()
    assert (await other.client.get_parameters(1)).deposit == 500
    await other.send_request(commands.JoinQueue(500))
    other.start_polling()
    await wait_until(lambda: list_finding_codes(network), lambda codes: "all_downloading" in codes)
    second_turn = await other.start_turn()
    await other.stop_polling()

    await run_network_command(network, "exclude", holder.account_id, "--explanation", "Spam")
    with pytest.raises(RequestError, match=r"Spam \[account_excluded"):
        await holder.send_request(commands.JoinQueue())
    await run_network_command(network, "close", "--yes", "--explanation", "Done")
    await network.validator.report_audit(turn.turn_id)
    assert (await network.wait_for_settlement(turn.turn_id)).reward == 100
    settlement = await network.wait_for_settlement(second_turn.turn_id)
    assert (settlement.outcome, settlement.refunded) == (Outcome.VOIDED, 500)
    assert (await list_finding_codes(network))[0] == "closed"

    await holder.send_request(commands.WithdrawCredits(INITIAL_BALANCE + 100, "=SUM(A1)"))
    path = tmp_path / "batch.csv"
    for _ in range(2):
        await run_network_command(network, "payouts", 1, "-o", path)
    (row,) = csv.DictReader(path.read_text(encoding="utf-8-sig").splitlines())
    assert (row["amount"], row["payout_reference"]) == (str(INITIAL_BALANCE + 100), "'=SUM(A1)")
    assert (await run_network_command(network, "payouts", 2, "--paid-file", path))["payments"] == []

    text = (await network.fetch_raw(0, "/metrics")).body.decode()
    samples = {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
    assert samples["mirelay_closed_turns_total", "paid"] == samples[("mirelay_is_closed",)] == 1
    assert samples[("mirelay_locked_credits",)] == 0
    alert_names = set(re.findall(r"mirelay_(?!validator_)\w+", ALERTS_PATH.read_text()))
    assert alert_names - {key[0] for key in samples} == set()
    await network.audit_ledger()


def test_expired_certificate_is_diagnosed_and_renewed_with_the_same_invite(tmp_path, monkeypatch):
    def restart_replica():
        cluster.kill_node(Role.REPLICA, 0)
        cluster.start_node(Role.REPLICA, 0, ["--log-format", "json"])

    async def fetch_findings():
        return (await asyncio.to_thread(run_mirelay, "network", "status")).stdout

    with run_replicas(tmp_path, 1) as cluster:
        monkeypatch.setenv("MIRELAY_NETWORK_DIRECTORY", str(cluster.layout.directory))
        path = cluster.layout.get_node_directory(Role.REPLICA, 0) / CERTIFICATE_FILE
        authority = Operator.load(cluster.layout.directory).load_authority()
        path.write_bytes(renew_certificate(authority, path.read_bytes(), timedelta(days=-1)))
        restart_replica()
        asyncio.run(wait_until(fetch_findings, lambda text: "[certificate_expired]" in text))

        assert "never expires" in get_error_message("network", "renew", cluster.layout.ca_file)
        run_mirelay_json("network", "renew", path, "--days", 7)
        restart_replica()
        asyncio.run(cluster.wait_until_serving())
        assert "[certificate_expiring]" in asyncio.run(fetch_findings())
        run_mirelay_json("network", "pause", "--explanation", "Maintenance")
        last_line = cluster.get_log_path(Role.REPLICA, 0).read_text().splitlines()[-1]
        assert json.loads(last_line)["event"]["explanation"].endswith("Maintenance")
