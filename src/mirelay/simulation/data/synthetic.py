"""Writes the synthetic datasets of a run. No two of them share a seed."""

import hashlib
from pathlib import Path

from mirelay.contributor.work import get_min_example_count
from mirelay.simulation.data.files import ContributorData
from mirelay.simulation.scenario import SLOW_LINK, Scenario
from mirelay.tasks.task import SyntheticTask, Task, TaskError

# Withdrawn and voided turns use examples too, and one contributor may get every turn.
_EXTRA_TURN_COUNT = 10


class SyntheticWriter:
    def __init__(self, task: Task, scenario: Scenario, directory: Path) -> None:
        if not isinstance(task, SyntheticTask):
            raise TaskError(
                f"task {scenario.task.name!r} lacks write_synthetic_dataset, so a simulation "
                "needs a real dataset: pass --data PATH"
            )
        self._task = task
        self._scenario = scenario
        self._directory = directory

    def write_unskewed_dataset(self, name: str) -> Path:
        path = self._directory / name
        example_count = getattr(self._scenario.data, f"{name}_example_count")
        self._task.write_synthetic_dataset(
            path, seed=self._derive_seed(name), example_count=example_count
        )
        return path

    def write_contributor_data(self, turn_example_count: int) -> ContributorData:
        scenario = self._scenario
        size = max(turn_example_count, get_min_example_count(self._task)) * (
            scenario.turn_count + _EXTRA_TURN_COUNT
        )
        indices = range(scenario.population.honest_count)
        paths = [self._write_shard(f"shard-{index}", size) for index in indices]
        cheater_path = self._write_shard("shard-cheaters", size)
        indices = range(scenario.population.hostile_tickets.get(SLOW_LINK, 0))
        slow_paths = [self._write_shard(f"shard-{SLOW_LINK}-{index}", size) for index in indices]
        return ContributorData(paths, cheater_path, scenario.turn_count, slow_link_paths=slow_paths)

    def _write_shard(self, name: str, example_count: int) -> Path:
        path, settings = self._directory / name, self._scenario.data
        self._task.write_synthetic_dataset(
            path,
            seed=self._derive_seed(name),
            example_count=example_count,
            label_concentration=settings.label_concentration,
            label_noise=settings.label_noise,
            feature_shift=settings.feature_shift,
        )
        return path

    def _derive_seed(self, name: str) -> int:
        return int.from_bytes(hashlib.sha256(f"{self._scenario.seed}/{name}".encode()).digest()[:6])
