"""Runs the ideal relay and pooled training. Neither needs a network."""

import contextlib
import itertools
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, cast

import numpy as np
import torch

from mirelay.protocol.config_files import ConfigError
from mirelay.simulation.baselines.training import BaselineTrainer, count_turn_examples
from mirelay.simulation.history import PooledInterval, ReferenceTurn
from mirelay.simulation.observers.scoring import ScoringSet
from mirelay.simulation.performance.hardware import draw_cpu_speed
from mirelay.simulation.scenario import Scenario
from mirelay.tasks.compute.backend_selection import select_training_backend
from mirelay.tasks.data.subsets import Subset, create_subset
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import Dataset, Indices, Task
from mirelay.tasks.training.recipe_training import start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights, average_weights

AVERAGED_VERSION_COUNT = 8  # The export of commit 4cd41ba.
_POOLED_INTERVAL_COUNT = 10
_POOLED_WARMUP_FRACTION = 0.1


@dataclass(frozen=True)
class BaselineInputs:
    """What the baselines share with the network."""

    weights: Weights  # Version 0.
    step_count: int  # Of a contributor's turn.
    collection_paths: Sequence[Path]
    test_data_path: Path
    training_data_path: Path | None = None  # Only pooled training reads it.


class ReferenceLimits(NamedTuple):
    step_count: int
    turn_count: int
    turn_seconds: float


class _Holder(NamedTuple):
    collection: Dataset
    indices: Indices
    cpu_speed: float
    seed: int


def load_scenario_task(scenario: Scenario, option_overrides: Mapping[str, Any]) -> Task:
    settings = scenario.get_network_task(option_overrides)
    return load_task(settings.name, settings.options)


def resolve_reference_limits(scenario: Scenario, inputs: BaselineInputs) -> ReferenceLimits:
    settings = scenario.reference
    return ReferenceLimits(
        settings.step_count or inputs.step_count,
        settings.turn_count or scenario.turn_count,
        settings.turn_seconds or scenario.turn_seconds,
    )


def check_reference_data(scenario: Scenario, inputs: BaselineInputs) -> None:
    """Raise `ConfigError` if the ideal relay could take no turn."""
    task = load_scenario_task(scenario, scenario.reference.task_options)
    next(_iterate_holders(scenario, inputs, task))


def run_reference(scenario: Scenario, inputs: BaselineInputs) -> Iterator[ReferenceTurn]:
    """Relay with one honest holder at a time, lossless deltas and no handoff time."""
    test_set = load_test_set(scenario, inputs)
    task = load_scenario_task(scenario, scenario.reference.task_options)
    limits = resolve_reference_limits(scenario, inputs)
    trainer, versions = None, [inputs.weights]
    for holder in _iterate_holders(scenario, inputs, task):
        trainer = trainer or BaselineTrainer(task, inputs.weights, holder.collection)
        durations_s = list(
            trainer.train_steps(
                holder.collection,
                holder.indices,
                step_count=limits.step_count,
                seed=holder.seed,
                time_limit_s=limits.turn_seconds,
                cpu_speed=holder.cpu_speed,
            )
        )
        versions = [*versions, trainer.copy_weights()][-AVERAGED_VERSION_COUNT:]
        example_count = min(len(holder.indices), len(durations_s) * task.recipe.batch_size)
        thread_count = scenario.reference.scoring_thread_count or 1
        score = test_set.score_weights(average_weights(versions), thread_count)
        yield ReferenceTurn(sum(durations_s), len(durations_s), *score, example_count)


def run_pooled(scenario: Scenario, inputs: BaselineInputs) -> Iterator[PooledInterval]:
    """Train from version 0 on one unthrottled machine, with a linear warm-up and decay."""
    if (settings := scenario.pooled) is None:
        return
    test_set = load_test_set(scenario, inputs)
    task = test_set.task
    runner, recipe = ModelRunner(task), settings.resolve_recipe(task)
    # Version 0 was trained on the operator's training set, so pooled training reads it too.
    paths = filter(None, [*inputs.collection_paths, inputs.training_data_path])
    subsets = [cast(Subset, task.load_dataset(path)) for path in paths]
    dataset = create_subset(subsets[0].source, np.concatenate([item.indices for item in subsets]))
    indices = np.random.default_rng(scenario.seed).permutation(len(dataset))
    progress = (np.arange(settings.step_count) + 0.5) / settings.step_count
    rate_factors = np.interp(progress, [0, _POOLED_WARMUP_FRACTION, 1], [0, 1, 0])
    select_training_backend(runner, inputs.weights, dataset)
    session = start_recipe_session(
        runner, recipe, inputs.weights, dataset, indices, seed=scenario.seed
    )
    with session, _use_threads(settings.thread_count):
        for factors in np.array_split(rate_factors, min(len(progress), _POOLED_INTERVAL_COUNT)):
            start_s, previous_example_count = time.monotonic(), session.used_example_count
            for factor in factors.tolist():
                session.run_step(factor)
            duration_s = time.monotonic() - start_s
            example_count = session.used_example_count - previous_example_count
            score = test_set.score_weights(session.take_snapshot())
            yield PooledInterval(duration_s, len(factors), *score, example_count)


@contextlib.contextmanager
def _use_threads(thread_count: int | None) -> Iterator[None]:
    previous_count = torch.get_num_threads()
    torch.set_num_threads(thread_count or previous_count)
    try:
        yield
    finally:
        torch.set_num_threads(previous_count)


def load_test_set(scenario: Scenario, inputs: BaselineInputs) -> ScoringSet:
    """Use the network's task options, so that every model is scored on the same batches."""
    task = load_scenario_task(scenario, {})
    return ScoringSet(task, task.load_dataset(inputs.test_data_path))


def _iterate_holders(scenario: Scenario, inputs: BaselineInputs, task: Task) -> Iterator[_Holder]:
    """Each real collection that covers a turn gives one. Synthetic shards are used in rotation."""
    limits = resolve_reference_limits(scenario, inputs)
    example_count = count_turn_examples(task, limits.step_count)
    generator = np.random.default_rng(scenario.seed)
    collections = [task.load_dataset(path) for path in inputs.collection_paths]
    orders = {
        index: generator.permutation(len(collection))
        for index, collection in enumerate(collections)
        if len(collection) >= example_count
    }
    if not orders:
        raise ConfigError(
            f"No collection has the {example_count} examples that a turn of the ideal relay needs "
            f"at step_count={limits.step_count}. Lower reference.step_count."
        )
    account_indices = list(orders) if scenario.dataset else itertools.cycle(list(orders))
    for index in itertools.islice(account_indices, limits.turn_count):
        speed, seed = draw_cpu_speed(scenario, index), int(generator.integers(1 << 62))
        yield _Holder(collections[index], orders[index][:example_count], speed, seed)
        orders[index] = np.roll(orders[index], -example_count)
