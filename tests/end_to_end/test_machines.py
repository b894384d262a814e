"""`simulate` with two further machines, which are directories on this one."""

import asyncio
import json
import shutil
import subprocess
from contextlib import ExitStack

import pytest
import tomli_w

from mirelay.simulation.cluster.processes import reserve_ports
from tests.support.end_to_end.demo import (
    COMMAND,
    SCENARIO,
    TIMEOUT_S,
    prepare_model_arguments,
    start_process,
)

MACHINES = {
    "server": ["replica-0", "validator-0", "light", "scripted"],
    "home": ["honest-0", "light", "scripted"],
}
FAULTS = [
    {"kind": "kill", "target": "validator-0", "duration_seconds": 0},
    {"kind": "pause", "target": "replica-0", "duration_seconds": 0.1},
]


@pytest.mark.slow
async def test_machines_run_their_shares_and_the_merged_history_is_checked(tmp_path):
    run_directory, output_path = tmp_path / "run", tmp_path / "output.txt"
    with reserve_ports(2) as (port, internal_port), ExitStack() as stack:
        settings = SCENARIO | {
            "turn_count": 3,
            "replica_count": 1,
            "population": {"honest_count": 1, "cheater_fraction": 0, "vanish_fraction": 0},
            "parameters": {"window_ms": 3000},  # The run outlasts the faults.
            "links": {"is_scaled": False, "round_trip_ms": 0},
            # The proxy of the shaped link has another host name than the replica.
            "remote_replicas": [
                {"host": "localhost", "port": port, "internal_port": internal_port}
            ],
            "machines": MACHINES,
            "faults": {"scheduled": FAULTS},
            "light_clients": {"registered_count": 20, "online_count": 2, "reads_per_second": 20},
        }
        (tmp_path / "scenario.toml").write_text(tomli_w.dumps(settings))
        command = [*COMMAND, "simulate", tmp_path / "scenario.toml", "--directory", run_directory]
        command += prepare_model_arguments()
        processes = [stack.enter_context(start_process(command, output_path))]
        while "Copy each directory" not in output_path.read_text():
            assert processes[0].poll() is None, output_path.read_text()
            await asyncio.sleep(0.05)
        for name in MACHINES:
            (run_directory / "machines" / name).rename(tmp_path / name)
            command = [*COMMAND, "simulate", "--machine", tmp_path / name]
            processes.append(stack.enter_context(start_process(command, tmp_path / f"{name}.txt")))
        exit_codes = [await asyncio.to_thread(item.wait, TIMEOUT_S) for item in processes]
    assert exit_codes == [0, 0, 0], [path.read_text() for path in tmp_path.glob("*.txt")]

    for name in MACHINES:
        assert not list((tmp_path / name / "network" / "operator").glob("*key*"))
        shutil.copytree(tmp_path / name / "results", run_directory / "machines" / name / "results")
    command = [*COMMAND, "simulate", "--merge", run_directory, "--json"]
    result = await asyncio.to_thread(subprocess.run, command, capture_output=True, check=False)

    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert (report["accepted_turn_count"], report["promise_violation_count"]) == (3, 0)
    assert report["faults"]["counts_by_kind"] == {"kill": 1, "pause": 1}
    assert report["phases_s"]["window"]["p50"] > 0
    assert sum(report["time_shares"]["replica"].values()) == pytest.approx(1)
    assert 0 < report["utilization"] < 1
    assert report["resources"]["peak_memory_bytes"].keys() == {
        "replica",
        "validator",
        "honest",
        "waiting",
        "readers",
    }
    assert report["performance"]["reads"]["count"] > 0
