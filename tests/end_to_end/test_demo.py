"""The simulation engine on real processes, with the tiny task."""

import asyncio
import json
import os
import signal
import subprocess
from contextlib import ExitStack

import psutil
import pytest

from mirelay.client.network_client import NetworkClient
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.simulation.history import Exchange, History
from mirelay.simulation.progress import wait_for_version
from tests.support.end_to_end.demo import (
    COMMAND,
    SCENARIO,
    TIMEOUT_S,
    start_process,
    start_simulation,
    wait_for_cluster,
)
from tests.support.processes import is_running

pytestmark = pytest.mark.slow

PERFORMANCE_SETTINGS = {
    "run_reference": True,
    "links": {},
    "light_clients": {
        "registered_count": 30,
        "online_count": 8,
        "reads_per_second": 10,
        "surge": {"at_seconds": 0, "duration_seconds": 0.5, "download_count": 2},
    },
}


async def find_leader(client):
    while (leader_id := (await client.get_replica_status(0)).leader_id) is None:
        await client.get_head(min_index=client.index + 1)
    return leader_id


def check_run(tmp_path):
    command = [*COMMAND, "simulate", "--check", tmp_path / "run"]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def check_performance_summary(report, history):
    performance = report["performance"]
    # At full size, 56 MB take an eighth of a turn to upload.
    upload_s = sum(
        item.received_s - item.sent_s
        for item in history.select_records(Exchange)
        if (item.client_id, item.path, item.status) == ("honest-0", "/v1/segments", 200)
    )
    assert upload_s / report["behaviors"]["honest"]["turn_count"] > 0.1 * SCENARIO["turn_seconds"]
    assert performance["reads"]["count"] > 0
    assert performance["waiting"]["max_bytes_per_hour"] > 0
    assert performance["surge"] is not None
    roles = {"replica", "validator", "honest", "waiting", "readers"}
    assert roles <= set(report["resources"]["peak_memory_bytes"])


async def test_run_survives_a_killed_and_restarted_leader(tmp_path):
    with ExitStack() as stack:
        process = stack.enter_context(start_simulation(tmp_path, **PERFORMANCE_SETTINGS))
        replicas = await wait_for_cluster(tmp_path, process)
        invite = NetworkLayout(tmp_path / "run" / "network").load_invite()
        async with NetworkClient(invite, timeout_s=120) as client:
            await wait_for_version(client, 4)
            leader = replicas[await find_leader(client)]
            children = psutil.Process(process.pid).children(recursive=True)
            os.kill(leader["pid"], signal.SIGKILL)
            await wait_for_version(client, 7)
        stack.enter_context(start_process(leader["command"], tmp_path / "restarted.txt"))
        exit_code = await asyncio.to_thread(process.wait, TIMEOUT_S)

    output = (tmp_path / "output.txt").read_text()
    assert exit_code == 0, output
    assert not any(map(is_running, children))
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["accepted_turn_count"] == SCENARIO["turn_count"]
    assert report["final_test_loss"] < report["initial_test_loss"]
    assert report["promise_violation_count"] == 0
    assert report["books"]["locked"] == report["books"]["reserved_rewards"] == 0
    assert report["honest_forfeiture_count"] == 0
    assert report["cheater_net_credits"] < 0
    assert report["behaviors"]["honest"]["net_credits"] > 0
    assert report["behaviors"]["vanish"]["submission_count"] == 0
    assert report["late_submission_errors"] == ["turn_closed"]
    assert 0 < report["utilization"] < 1
    assert report["progress_efficiency"] > 0
    check_performance_summary(report, History.load(tmp_path / "run" / "history"))
    for text in ("accepted as version 10", "rejected", "replaces turn", "paid", "is down"):
        assert text in output

    assert check_run(tmp_path).returncode == 0
    ledger_path = tmp_path / "run" / "ledger.jsonl"
    ledger_path.write_text(ledger_path.read_text().replace('"forfeited":400', '"forfeited":0'))
    result = check_run(tmp_path)
    assert result.returncode == 1
    assert "promise 5" in result.stderr


async def test_run_without_a_majority_reports_a_stall(tmp_path):
    with start_simulation(tmp_path, stall_timeout_seconds=3) as process:
        replicas = await wait_for_cluster(tmp_path, process)
        children = psutil.Process(process.pid).children(recursive=True)
        for replica in replicas[:2]:
            os.kill(replica["pid"], signal.SIGKILL)
        exit_code = await asyncio.to_thread(process.wait, TIMEOUT_S)

    assert exit_code == 1
    assert "The run stalled" in (tmp_path / "output.txt").read_text()
    assert not any(map(is_running, children))


async def test_interrupt_stops_every_process(tmp_path):
    with start_simulation(tmp_path) as process:
        await wait_for_cluster(tmp_path, process)
        children = psutil.Process(process.pid).children(recursive=True)
        process.send_signal(signal.SIGINT)
        exit_code = await asyncio.to_thread(process.wait, TIMEOUT_S)

    assert exit_code == 128 + signal.SIGINT
    assert "Traceback" not in (tmp_path / "output.txt").read_text()
    assert len(children) >= 3
    assert not any(map(is_running, children))
