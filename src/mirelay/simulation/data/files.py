"""The dataset files of a run."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from mirelay.contributor.work import get_min_example_count
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.types import encode_canonical_json
from mirelay.simulation.data.settings import DatasetSettings
from mirelay.simulation.data.split import split_dataset
from mirelay.simulation.data.subsets import SubsetWriter, get_subset_loader
from mirelay.simulation.scenario import Scenario
from mirelay.tasks.task import Task

# Optional: each collection's size by its name. It saves indexing all of them before the run.
SIZES_FILE_NAME = "sizes.json"


@dataclass(frozen=True)
class ContributorData:
    collection_paths: list[Path]  # One for each honest account.
    cheater_path: Path
    expected_turn_count: int  # The scenario's `turn_count`, unless the data suffices for fewer.
    collection_sizes: tuple[int, ...] = ()  # Of a real dataset.
    slow_link_paths: Sequence[Path] = ()


class SplitWriter:
    """Writes the subsets of a real dataset."""

    def __init__(self, scenario: Scenario, settings: DatasetSettings, directory: Path) -> None:
        path = get_dataset_path(settings)
        loader = get_subset_loader(scenario.task.name, encode_canonical_json(scenario.task.options))
        source = loader.load_source(path)
        self._scenario = scenario
        self._min_example_count = get_min_example_count(loader.task)
        self._split = split_dataset(source, settings, scenario.seed)
        self._writer = SubsetWriter(source, path, directory)

    def write_unskewed_dataset(self, name: str) -> Path:
        return self._writer.write_subset(name, getattr(self._split, name))

    def write_contributor_data(self, turn_example_count: int) -> ContributorData:
        """`turn_example_count`, the most that a turn can read, does not affect a real dataset."""
        split, scenario, population = self._split, self._scenario, self._scenario.population
        sizes, min_count = tuple(map(len, split.collections)), self._min_example_count
        if max(sizes) < min_count:
            raise ConfigError(
                f"A turn needs {min_count} examples, and the largest collection has "
                f"{max(sizes)}. Raise the collection sizes."
            )
        has_cheaters = population.cheater_fraction or population.hostile_tickets
        if has_cheaters and len(split.cheater) < min_count:
            raise ConfigError(
                f"A turn needs {min_count} examples, but "
                f"dataset.cheater_example_count={len(split.cheater)}."
            )
        paths = [
            self._writer.write_subset(f"collection-{index}", indices)
            for index, indices in enumerate(split.collections)
        ]
        turn_count = min(scenario.turn_count, sum(size >= min_count for size in sizes))
        cheater_path = self._writer.write_subset("cheaters", split.cheater)
        return ContributorData(paths, cheater_path, turn_count, sizes)


class SplitLinker:
    """Links the sets of a dataset that is already split. The seed orders the collections."""

    def __init__(
        self, task: Task, scenario: Scenario, settings: DatasetSettings, directory: Path
    ) -> None:
        self._task, self._scenario, self._settings = task, scenario, settings
        self._directory = directory

    def write_unskewed_dataset(self, name: str) -> Path:
        return find_split_entry(self._settings, name)

    def write_contributor_data(self, turn_example_count: int) -> ContributorData:
        sources = sorted(find_split_entry(self._settings, "collections").glob("[!.]*"))
        order = np.random.default_rng(self._scenario.seed).permutation(len(sources))
        paths = [self._create_link(sources[index]) for index in order]
        sizes_path = get_dataset_path(self._settings) / SIZES_FILE_NAME
        known_sizes = json.loads(sizes_path.read_bytes()) if sizes_path.exists() else {}
        sizes = tuple(
            known_sizes.get(path.name) or len(self._task.load_dataset(path)) for path in paths
        )
        min_count = get_min_example_count(self._task)
        if not (turn_count := sum(size >= min_count for size in sizes)):
            raise ConfigError(f"A turn needs {min_count} examples, which no collection has.")
        cheater_path = self._create_link(find_split_entry(self._settings, "cheaters"))
        turn_count = min(self._scenario.turn_count, turn_count)
        return ContributorData(paths, cheater_path, turn_count, sizes)

    def _create_link(self, source: Path) -> Path:
        (path := self._directory / source.name).symlink_to(source)
        return path


def find_split_entry(settings: DatasetSettings, name: str) -> Path:
    """Return the directory or file `name`, with any suffix, of a dataset that is already split."""
    directory = get_dataset_path(settings).absolute()
    if len(paths := [path for path in directory.glob(f"{name}*") if path.stem == name]) != 1:
        raise ConfigError(
            f"dataset.is_split is true, but {directory} has {len(paths)} entries named {name!r}. "
            "Expected one each of training, secret, test, cheaters and collections."
        )
    return paths[0]


def get_dataset_path(settings: DatasetSettings) -> Path:
    if settings.path is None:
        raise ConfigError("The scenario has a [dataset] table without a path. Pass --data PATH.")
    if not (path := Path(settings.path)).exists():
        raise ConfigError(f"dataset.path does not exist: {path}")
    return path
