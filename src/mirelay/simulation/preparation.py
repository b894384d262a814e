"""Everything before the first process starts: datasets, calibration and the network's files."""

import asyncio
import threading
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from mirelay.operator.initial_model import InitialModel, calibrate_model
from mirelay.operator.initialization import write_network
from mirelay.operator.layout import NetworkLayout
from mirelay.operator.specification import NetworkSpecification, ReplicaSpecification
from mirelay.simulation.datasets import DatasetWriter
from mirelay.simulation.scenario import PROTOCOL_BEHAVIORS, Scenario
from mirelay.simulation.strategies.registry import load_strategy
from mirelay.tasks.registry import load_task
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset

# Withdrawn and voided turns use examples too, and one contributor may get every turn.
_SPARE_TURN_COUNT = 10


@dataclass(frozen=True)
class PreparedNetwork:
    layout: NetworkLayout
    model: InitialModel
    deposit: int
    runner: ModelRunner
    test_data: Dataset  # Only the harness reads it.
    honest_shards: list[Path]
    cheater_shard: Path


async def prepare_network(
    scenario: Scenario, replicas: tuple[ReplicaSpecification, ...], directory: Path
) -> PreparedNetwork:
    """Run in a thread, which stops after its current warm-up turn when this is cancelled."""
    is_cancelled = threading.Event()

    def check_cancellation(progress: float) -> None:
        if is_cancelled.is_set():
            raise asyncio.CancelledError

    try:
        return await asyncio.to_thread(_prepare, scenario, replicas, directory, check_cancellation)
    finally:
        is_cancelled.set()


def _prepare(
    scenario: Scenario,
    replicas: tuple[ReplicaSpecification, ...],
    directory: Path,
    on_progress: Callable[[float], None],
) -> PreparedNetwork:
    for behavior in scenario.population.cheater_mix.keys() - PROTOCOL_BEHAVIORS:
        load_strategy(behavior)  # A misspelled name fails before the calibration.
    task, data = load_task(scenario.task.name, scenario.task.options), scenario.data
    writer = DatasetWriter(task, scenario, directory / "datasets")
    specification = NetworkSpecification(
        name="simulation",
        task=scenario.task.name,
        task_options=scenario.task.options,
        training_data=writer.write_unskewed_dataset("training", data.training_example_count),
        secret_data=writer.write_unskewed_dataset("secret", data.secret_example_count),
        public_data=writer.write_unskewed_dataset("public", data.public_example_count),
        turn_seconds=scenario.turn_seconds,
        step_count=scenario.step_count,
        seed=scenario.seed,
        replicas=replicas,
        validator_count=scenario.validator_count,
        parameters=scenario.parameters,
    )
    model = calibrate_model(specification, on_progress)
    runner = ModelRunner(task)
    turn_example_count = runner.count_required_examples(model.calibration.step_count)
    shard_size = turn_example_count * (scenario.turn_count + _SPARE_TURN_COUNT)
    return PreparedNetwork(
        layout=write_network(specification, model, directory / "network"),
        model=model,
        deposit=specification.create_uncalibrated_parameters().deposit,
        runner=runner,
        test_data=task.load_dataset(writer.write_unskewed_dataset("test", data.test_example_count)),
        honest_shards=[
            writer.write_shard(f"shard-{index}", shard_size)
            for index in range(scenario.population.honest_count)
        ],
        cheater_shard=writer.write_shard("shard-cheaters", shard_size),
    )
