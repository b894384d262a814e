"""The benchmarks of scenarios/real need downloads, so these tests check them without data."""

from pathlib import Path

import pytest

from mirelay.contributor.work import get_min_example_count
from mirelay.protocol.config_files import load_config
from mirelay.simulation.baselines.runs import load_scenario_task
from mirelay.simulation.baselines.training import count_turn_examples
from mirelay.simulation.scenario import PROTOCOL_BEHAVIORS, Scenario
from mirelay.simulation.strategies.registry import BUILT_IN_STRATEGIES
from mirelay.tasks.task import LabelFlippingTask
from mirelay.tasks.training.runner import ModelRunner

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios" / "real"


@pytest.mark.parametrize("name", ["classification", "fine-tuning", "masked-photos", "text"])
def test_task_and_data_suit_the_cheaters_and_the_baselines(name):
    scenario = load_config(SCENARIO_DIRECTORY / f"{name}.toml", Scenario)
    runner, mix = ModelRunner(load_scenario_task(scenario, {})), scenario.population.cheater_mix
    assert mix.keys() <= {*BUILT_IN_STRATEGIES, *PROTOCOL_BEHAVIORS}
    assert ("flipped-labels" in mix) == isinstance(runner.task, LabelFlippingTask)
    assert get_min_example_count(runner.task) <= scenario.dataset.cheater_example_count
    reference_task = load_scenario_task(scenario, scenario.reference.task_options)
    required_count = count_turn_examples(reference_task, scenario.reference.step_count)
    assert required_count <= scenario.dataset.max_collection_size * 2 // 3
    pooled_recipe = scenario.pooled.resolve_recipe(runner.task)
    assert (pooled_recipe.optimizer, pooled_recipe.distillation_weight) == ("muon", 0)


def test_simulated_clients_keep_the_minimum_turn_of_the_task():
    scenario = load_config(SCENARIO_DIRECTORY / "text.toml", Scenario)
    assert get_min_example_count(load_scenario_task(scenario, {})) == 1024
