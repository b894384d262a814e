"""A simulated contributor must not exhaust its synthetic dataset."""

import msgspec
import pytest

from mirelay.simulation.preparation import prepare_inputs
from mirelay.simulation.scenario import Scenario
from tests.support.end_to_end.demo import SCENARIO


@pytest.mark.slow
def test_shard_of_a_sole_contributor_covers_turns_at_the_highest_speed(tmp_path):
    scenario = msgspec.convert(SCENARIO, Scenario)
    inputs = prepare_inputs(scenario, tmp_path)
    dataset = inputs.runner.task.load_dataset(tmp_path / "datasets" / "shard-0")
    example_count = inputs.runner.count_required_examples(inputs.model.limits.max_step_count)
    assert len(dataset) > scenario.turn_count * example_count
