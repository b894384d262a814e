"""A simulation whose faults outlast its turns."""

import json

import pytest

from tests.support.end_to_end.demo import TIMEOUT_S, start_simulation

pytestmark = pytest.mark.slow

POPULATION = {"honest_count": 1, "cheater_fraction": 0, "vanish_fraction": 0}
FAULT_COUNT = 12


def run_simulation(tmp_path, triggers):
    """Return the exit code. Only one turn precedes the end of the faults."""
    series = {"count": FAULT_COUNT, "kinds": ["pause"], "targets": ["follower"]}
    series |= {"triggers": triggers, "interval_seconds": 0.2, "max_duration_seconds": 0.3}
    settings = {"population": POPULATION, "faults": {"random": [series]}}
    with start_simulation(tmp_path, turn_count=2, stall_timeout_seconds=45, **settings) as process:
        return process.wait(TIMEOUT_S)


@pytest.mark.timeout(TIMEOUT_S)
def test_remaining_faults_use_the_triggers_that_need_no_turn(tmp_path):
    exit_code = run_simulation(tmp_path, ["none", "training", "upload"])
    assert exit_code == 0, (tmp_path / "output.txt").read_text()
    assert json.loads((tmp_path / "report.json").read_text())["accepted_turn_count"] == 2
    assert f"All {FAULT_COUNT} faults have ended" in (tmp_path / "output.txt").read_text()


@pytest.mark.timeout(TIMEOUT_S)
def test_stall_names_turn_count_if_every_trigger_needs_a_turn(tmp_path):
    assert run_simulation(tmp_path, ["acceptance"]) == 1
    assert "raise turn_count" in " ".join((tmp_path / "output.txt").read_text().split())
