"""A network in which no machine like the operator's can get a turn must not be created."""

import pytest

from mirelay.operator import trial_turns
from mirelay.operator.initial_model import calibrate_model
from mirelay.validation.calibration import CalibrationError
from tests.operator.regression_network import write_regression_specification


def test_minimum_that_no_turn_can_read_is_refused(tmp_path, monkeypatch):
    run_trial_turns = trial_turns.run_trial_turns

    def run_with_minimum(runner, *arguments, **options):
        runner.task.min_example_count = 10**9
        return run_trial_turns(runner, *arguments, **options)

    monkeypatch.setattr(trial_turns, "run_trial_turns", run_with_minimum)
    with pytest.raises(CalibrationError, match="min_example_count"):
        calibrate_model(write_regression_specification(tmp_path))
