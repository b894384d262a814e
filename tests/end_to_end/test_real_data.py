"""`simulate --data` with a task from outside the package, until the data is exhausted."""

import json
from pathlib import Path

import pytest
import tomli_w
from click.testing import CliRunner

from mirelay.cli.main import main
from mirelay.contributor.work import MIN_EXAMPLE_COUNT
from mirelay.simulation.description import RunDescription
from mirelay.tasks.compute.thread_environment import create_thread_environment
from tests.simulation.table_task import BATCH_SIZE, SCENARIO, write_table

SETTINGS = SCENARIO | {
    "replica_count": 1,
    "validator_count": 1,
    "population": {"honest_count": 2, "cheater_fraction": 0, "vanish_fraction": 0},
    "parameters": {"window_ms": 1000},
    "pooled": {"step_count": 200},
}
TURN_EXAMPLE_COUNT = SCENARIO["step_count"] * BATCH_SIZE


@pytest.mark.slow
def test_each_large_collection_gives_one_turn_and_the_others_are_refused(tmp_path):
    (tmp_path / "scenario.toml").write_text(tomli_w.dumps(SETTINGS))
    arguments = ["simulate", tmp_path / "scenario.toml", "--data", write_table(tmp_path / "a.npy")]
    arguments += ["--pipeline-depth", 2, "--precision", "float32"]
    arguments += ["--directory", tmp_path / "run", "--report", tmp_path / "report.json"]
    environment = {"PYTHONPATH": str(Path(__file__).parents[2]), **create_thread_environment(1)}

    result = CliRunner().invoke(main, list(map(str, arguments)), env=environment)

    assert result.exit_code == 0, result.output
    report = json.loads((tmp_path / "report.json").read_text())
    sizes = RunDescription.load(tmp_path / "run").collection_sizes
    small_sizes = [size for size in sizes if size < MIN_EXAMPLE_COUNT]
    turn_count = len(sizes) - len(small_sizes)
    assert 1 < turn_count < 6
    assert report["collections"] == {
        "count": 6,
        "example_count": sum(sizes),
        "refused_count": len(small_sizes),
        "refused_example_count": sum(small_sizes),
        "used_count": turn_count,
        "is_exhausted": True,
    }
    assert report["behaviors"]["honest"]["outcomes"] == {"paid": turn_count}
    reference_count = sum(size >= TURN_EXAMPLE_COUNT for size in sizes) * TURN_EXAMPLE_COUNT
    assert report["reference"]["consumed_example_count"] == reference_count
    # A larger collection gives a longer turn.
    assert reference_count < report["consumed_example_count"] <= sum(sizes) - sum(small_sizes)
    assert (report["interval_s"], report["scenario"]["precision"]) == (2.5, "float32")
    assert report["surviving_step_share"] == 1
    assert report["progress_efficiency"] > 0
    assert report["quality_gap"]["test_loss"] < 0


def test_ideal_relay_without_a_large_enough_collection_is_refused_before_the_run(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(tomli_w.dumps(SETTINGS | {"reference": {"step_count": 1000}}))
    arguments = [path, "--data", write_table(tmp_path / "a.npy"), "--directory", tmp_path / "run"]
    environment = create_thread_environment(1)
    result = CliRunner().invoke(main, ["simulate", *map(str, arguments)], env=environment)
    assert "Lower reference.step_count" in result.output
    assert "Starting processes" not in result.output
