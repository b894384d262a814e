"""Writes the synthetic datasets of a run. No two of them share a seed."""

import hashlib
from pathlib import Path

from mirelay.simulation.scenario import Scenario
from mirelay.tasks.task import SyntheticTask, Task, TaskError


class DatasetWriter:
    def __init__(self, task: Task, scenario: Scenario, directory: Path) -> None:
        if not isinstance(task, SyntheticTask):
            raise TaskError(
                f"task {scenario.task.name!r} lacks write_synthetic_dataset, which a simulation "
                "requires"
            )
        directory.mkdir(parents=True, exist_ok=True)
        self._task = task
        self._scenario = scenario
        self._directory = directory

    def write_unskewed_dataset(self, name: str, example_count: int) -> Path:
        path = self._directory / name
        self._task.write_synthetic_dataset(
            path, seed=self._derive_seed(name), example_count=example_count
        )
        return path

    def write_shard(self, name: str, example_count: int) -> Path:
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
