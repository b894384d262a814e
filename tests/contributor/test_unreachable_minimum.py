"""A network in which no machine like the operator's can get a turn must not be created."""

import pytest

from mirelay.operator import trial_turns
from mirelay.operator.initial_model import calibrate_model
from mirelay.protocol.config_files import ConfigError
from mirelay.validation.warmup import WarmupTrainer
from tests.operator.regression_network import write_regression_specification


def test_minimum_that_no_turn_can_read_is_refused(tmp_path):
    source = "RegressionTask.min_example_count = 10**9"
    with pytest.raises(ConfigError, match="min_example_count"):
        calibrate_model(write_regression_specification(tmp_path, source))


def test_fast_steps_far_above_the_calibrated_ones_name_the_step_count(tmp_path, monkeypatch):
    """These steps fit the deadline, although they exceed the cap on timed steps."""
    run_trial_turns = trial_turns.run_trial_turns

    def run_with_minimum(runner, model, *arguments, **options):
        runner.task.min_example_count = 10**6 * model.recipe.batch_size
        monkeypatch.setattr(WarmupTrainer, "measure_step_seconds", lambda *_: 1e-9, raising=False)
        return run_trial_turns(runner, model, *arguments, **options)

    monkeypatch.setattr(trial_turns, "run_trial_turns", run_with_minimum)
    with pytest.raises(ValueError, match="higher step_count"):
        calibrate_model(write_regression_specification(tmp_path))
