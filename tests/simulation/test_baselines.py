"""The ideal relay and pooled training, on a small table."""

import dataclasses
import itertools
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import torch

from mirelay.protocol.config_files import ConfigError
from mirelay.simulation.baselines import training
from mirelay.simulation.baselines.cache import BaselineCache
from mirelay.simulation.baselines.runs import load_scenario_task, run_pooled, run_reference
from mirelay.simulation.performance.hardware import draw_cpu_speed
from mirelay.simulation.preparation import prepare_inputs
from mirelay.simulation.scenario import Scenario
from mirelay.tasks.task import TrainingRecipe
from mirelay.tasks.training.runner import ModelRunner
from tests.simulation.table_task import BATCH_SIZE, SCENARIO, RegressionTask, write_table


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return write_table(tmp_path_factory.mktemp("baselines") / "table.npy").parent


@pytest.fixture(scope="module")
def create_scenario(directory):
    dataset = SCENARIO["dataset"] | {"path": str(directory / "table.npy")}
    return lambda **fields: msgspec.convert(SCENARIO | {"dataset": dataset} | fields, Scenario)


@pytest.fixture(scope="module")
def inputs(directory, create_scenario):
    return prepare_inputs(create_scenario(), directory, directory / "model").baseline_inputs


@pytest.fixture
def one_second_steps(monkeypatch):
    monkeypatch.setattr(training, "time", SimpleNamespace(monotonic=itertools.count().__next__))


def list_row_indices(scenario, paths):
    task = load_scenario_task(scenario, {})
    return [set(task.load_dataset(path).indices.tolist()) for path in paths]


def run_and_list_rows(run, scenario, inputs):
    """Return the records, and the rows of every training step after the trainer's warm-up."""
    row_indices = load_scenario_task(scenario, {}).trained_row_indices
    row_indices.clear()
    return list(run(scenario, inputs)), row_indices[BATCH_SIZE:]


# The factors are those of `ModelRunner.train_turn` at commit 4cd41ba. They must never change.
@pytest.mark.parametrize(
    ("limits", "expected_factors"),
    [
        ({"step_count": 20}, [0.5, 1, 1, *(count / 18 for count in range(17, 0, -1))]),
        ({"step_count": 40, "time_limit_s": 8, "cpu_speed": 0.5}, [1 / 4, 5 / 6, 5 / 9, 5 / 18]),
    ],
)
@pytest.mark.usefixtures("one_second_steps")
def test_each_turn_has_a_new_optimizer_and_the_released_schedule_in_float32(
    directory, limits, expected_factors
):
    task, rates_by_optimizer, output_types = RegressionTask(), [], set()
    weights = ModelRunner(task).create_initial_weights(0)
    dataset, model = task.load_dataset(directory / "table.npy"), task.create_model()
    model.register_forward_hook(lambda _, inputs, output: output_types.add(output.dtype))

    def create_optimizer(parameters):
        optimizer = torch.optim.SGD(parameters, lr=1e-3)
        rates_by_optimizer.append(rates := [])
        optimizer.register_step_pre_hook(lambda *_: rates.append(optimizer.param_groups[0]["lr"]))
        return optimizer

    task.recipe = TrainingRecipe(create_optimizer, BATCH_SIZE)
    task.create_model = lambda: model
    trainer = training.BaselineTrainer(task, weights, dataset)
    for seed in range(2):
        list(trainer.train_steps(dataset, np.arange(100), seed=seed, **limits))

    assert rates_by_optimizer[1:] == [pytest.approx(1e-3 * np.array(expected_factors))] * 2
    assert output_types == {torch.float32}


def test_ideal_relay_takes_one_turn_on_each_collection_that_covers_one(create_scenario, inputs):
    scenario = create_scenario()
    collections = list_row_indices(scenario, inputs.collection_paths)
    large_collections = [rows for rows in collections if len(rows) >= 128]

    turns, row_indices = run_and_list_rows(run_reference, scenario, inputs)

    assert 1 < len(turns) == len(large_collections) < len(collections)
    assert len(set(row_indices)) == sum(turn.example_count for turn in turns) == 128 * len(turns)
    for turn_rows, rows in zip(np.reshape(row_indices, (-1, 128)), large_collections, strict=True):
        assert rows.issuperset(turn_rows)
    assert all(a.test_loss > b.test_loss for a, b in itertools.pairwise(turns))


@pytest.mark.usefixtures("one_second_steps")
def test_ideal_relay_ignores_the_recipe_of_the_network_and_keeps_its_cpus(create_scenario, inputs):
    options = {"learning_rate": 0.02}
    reference = {"task_options": options, "step_count": 3, "turn_count": 5, "turn_seconds": 1000}
    scenario = create_scenario(reference=reference, cpu_spread=1)
    task = SCENARIO["task"] | {"options": {"learning_rate": 0.5}}
    changed = create_scenario(reference=reference, cpu_spread=1, task=task, turn_seconds=1)

    turns = list(run_reference(scenario, inputs))

    assert turns == list(run_reference(changed, dataclasses.replace(inputs, step_count=99)))
    speeds = [draw_cpu_speed(scenario, index) for index in range(5)]
    assert min(speeds) < 1
    assert [turn.duration_s for turn in turns] == pytest.approx([3 / speed for speed in speeds])


def test_pooled_training_reads_the_training_set_and_every_collection(create_scenario, inputs):
    scenario = create_scenario(pooled={"step_count": 300})
    paths = [inputs.training_data_path, *inputs.collection_paths]
    training_rows, *collections = list_row_indices(scenario, paths)

    intervals, row_indices = run_and_list_rows(run_pooled, scenario, inputs)

    assert set(row_indices) == training_rows.union(*collections)
    assert sum(interval.example_count for interval in intervals) == len(set(row_indices))
    assert sum(interval.step_count for interval in intervals) == 300


def test_stored_baseline_is_reused_only_for_equal_inputs(create_scenario, inputs, tmp_path):
    def is_reused(inputs, **fields):
        calls = []
        cache = BaselineCache(create_scenario(**fields), inputs, tmp_path)
        assert cache.obtain_reference(lambda: calls.append(None))
        return not calls

    weights = inputs.weights.copy()
    weights.parameters[0] += 1
    assert not is_reused(inputs)
    assert is_reused(inputs, population={"honest_count": 9}, links={})
    assert not is_reused(inputs, reference={"task_options": {"learning_rate": 0.02}})
    assert not is_reused(inputs, reference={"step_count": 4})
    assert not is_reused(inputs, cpu_spread=1)
    assert not is_reused(dataclasses.replace(inputs, weights=weights))
    assert not is_reused(
        dataclasses.replace(inputs, collection_paths=inputs.collection_paths[::-1])
    )


@pytest.mark.usefixtures("inputs")
@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"seed": 1}, "was trained on another split"),
        ({"reference": {"task_options": {"has_bias": False}}}, "change the tensors of the model"),
    ],
)
def test_incomparable_inputs_are_refused(create_scenario, directory, tmp_path, fields, message):
    with pytest.raises(ConfigError, match=message):
        prepare_inputs(create_scenario(**fields), tmp_path, directory / "model")


def test_diverged_baseline_is_refused_and_not_stored(create_scenario, inputs, tmp_path):
    task = SCENARIO["task"] | {"options": {"learning_rate": 1e30}}
    scenario = create_scenario(task=task, pooled={"step_count": 2})
    with pytest.raises(ConfigError, match="Lower its learning rate"):
        BaselineCache(scenario, inputs, tmp_path).obtain_pooled(lambda: None)
    assert not list(tmp_path.iterdir())
