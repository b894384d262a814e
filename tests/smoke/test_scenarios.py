"""A small version of every scenario file runs to its end."""

import json

import pytest

from tests.smoke.processes import run_python
from tests.smoke.scenarios import SCENARIO_PATHS, shrink_scenario


@pytest.mark.parametrize("path", SCENARIO_PATHS)
def test_scenario_runs(path, tmp_path):
    arguments = [*shrink_scenario(path, tmp_path), "--directory", tmp_path / "run", "--json"]

    # The exit code covers promise violations, process failures and refusals of honest turns.
    report = json.loads(run_python("-m", "mirelay", "simulate", *arguments))

    assert report["behaviors"]["honest"]["outcomes"]["paid"] > 0
    assert (report["reference"] is not None) == report["scenario"]["run_reference"]
    assert (report["pooled"] is None) == (report["scenario"]["pooled"] is None)
