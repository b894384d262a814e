"""`simulate` with faults, on real processes."""

import asyncio
import json
import sys

import psutil
import pytest

from mirelay.simulation.faults.settings import FaultKind
from tests.support.end_to_end.demo import TIMEOUT_S, start_simulation, wait_for_cluster
from tests.support.processes import is_running

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="fault injection needs Linux")

SCENARIO = {
    "turn_count": 8,
    "population": {"honest_count": 1, "cheater_fraction": 0, "vanish_fraction": 0},
    "load": {"writes_per_second": 5, "reads_per_second": 5},
}


async def run_simulation(tmp_path, **overrides):
    with start_simulation(tmp_path, **SCENARIO | overrides) as process:
        await wait_for_cluster(tmp_path, process)
        children = psutil.Process(process.pid).children(recursive=True)
        exit_code = await asyncio.to_thread(process.wait, TIMEOUT_S)
    assert not any(map(is_running, children))
    return exit_code, (tmp_path / "output.txt").read_text()


@pytest.mark.slow
async def test_promises_hold_under_every_kind_of_fault(tmp_path):
    series = {"interval_seconds": 0.1, "min_duration_seconds": 0.5, "max_duration_seconds": 1}
    faults = {
        "scheduled": [
            {"kind": "kill", "target": "leader", "trigger": "stored"},
            {"kind": "power_loss", "target": "all_replicas", "at_seconds": 5},
        ],
        # A series repeats its fault until that has taken effect.
        "random": [
            series | {"count": 1, "kinds": [kind.value], "targets": ["replica"]}
            for kind in FaultKind
        ],
    }

    exit_code, output = await run_simulation(tmp_path, faults=faults)

    assert exit_code == 0, output
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["promise_violations"] == report["process_failures"] == []
    assert report["accepted_turn_count"] == SCENARIO["turn_count"]
    assert report["faults"]["counts_by_kind"].keys() == set(FaultKind)
    assert report["faults"]["majority_outage_count"] > 0
    assert report["faults"]["acknowledged_request_count"] > 0
    assert output.count("for the final check") == 1
