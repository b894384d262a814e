import asyncio
import json
import subprocess
import sys
from contextlib import contextmanager

import msgspec
import tomli_w

from mirelay.simulation.preparation import prepare_inputs
from mirelay.simulation.scenario import Scenario
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from tests.support.shared_files import cache_across_workers, get_shared_path

COMMAND = [sys.executable, "-m", "mirelay"]
TIMEOUT_S = 400
SCENARIO = {
    "turn_count": 10,
    "turn_seconds": 1.0,
    "step_count": 24,  # About 0.1 s, so that a loaded machine also completes each turn.
    "validator_count": 1,
    "task": {"options": dict(TINY_TASK_OPTIONS)},
    "population": {
        "honest_count": 1,
        "cheater_fraction": 0.2,
        "vanish_fraction": 0.1,
        "cheater_mix": {
            "skip-self-check": 1,
            "mirelay.simulation.strategies.free_riding:NO_OP": 1,
            "late-submission": 1,
        },
    },
}


@contextmanager
def start_process(command, log_path):
    with log_path.open("wb") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            yield process
        finally:
            process.kill()


@cache_across_workers
def prepare_model_arguments():
    """Train the version 0 that all simulations load."""
    directory = get_shared_path("simulation")
    prepare_inputs(msgspec.convert(SCENARIO, Scenario), directory, directory / "model")
    return ["--initial-model", directory / "model"]


def start_simulation(tmp_path, **overrides):
    (tmp_path / "scenario.toml").write_text(tomli_w.dumps(SCENARIO | overrides))
    arguments = ["--directory", tmp_path / "run", "--report", tmp_path / "report.json"]
    arguments += prepare_model_arguments()
    command = [*COMMAND, "simulate", tmp_path / "scenario.toml", *arguments]
    return start_process(command, tmp_path / "output.txt")


async def wait_for_cluster(tmp_path, process):
    path = tmp_path / "run" / "cluster.json"
    while not path.exists():
        assert process.poll() is None, (tmp_path / "output.txt").read_text()
        await asyncio.sleep(0.05)
    return json.loads(path.read_text())["replicas"]
