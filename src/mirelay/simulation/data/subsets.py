"""The files that describe views of a dataset."""

import functools
import os
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from mirelay.protocol.types import Message
from mirelay.simulation.json_files import load_json, save_json
from mirelay.tasks.data.subsets import Subset, create_subset
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import Dataset, Indices, Task, TaskError

# Overrides `SubsetFile.source_path` on a machine that has the dataset elsewhere.
DATA_PATH_VARIABLE = "MIRELAY_SIMULATION_DATA"


class SubsetFile(Message, frozen=True):
    source_path: str
    source_fingerprint: str
    indices: tuple[int, ...]
    format_version: Literal[1] = 1


class SubsetWriter:
    def __init__(self, source: Dataset, source_path: Path, directory: Path) -> None:
        self._create_file = functools.partial(
            SubsetFile, str(source_path.absolute()), source.compute_fingerprint()
        )
        self._directory = directory

    def write_subset(self, name: str, indices: Indices) -> Path:
        path = self._directory / name
        save_json(path, self._create_file(tuple(indices.tolist())))
        return path


class SubsetLoader:
    """Reads subset files, and loads each source once."""

    def __init__(self, task: Task) -> None:
        self.task = task
        self._sources: dict[str, Dataset] = {}  # By fingerprint.

    def load_source(self, path: Path) -> Dataset:
        source = self.task.load_dataset(path)
        self._sources[source.compute_fingerprint()] = source
        return source

    def load_subset(self, path: Path) -> Subset:
        content = load_json(path, SubsetFile)
        if (source := self._sources.get(content.source_fingerprint)) is None:
            source_path = Path(os.environ.get(DATA_PATH_VARIABLE, content.source_path))
            source = self.load_source(source_path)
            if (fingerprint := source.compute_fingerprint()) != content.source_fingerprint:
                raise TaskError(
                    f"the dataset {source_path} has fingerprint {fingerprint}, but {path} is a "
                    f"subset of one with fingerprint {content.source_fingerprint}"
                )
        return create_subset(source, np.array(content.indices, np.int64))


@functools.lru_cache(maxsize=3)  # The task options of the network and of both baselines.
def get_subset_loader(task_name: str, options_json: bytes) -> SubsetLoader:
    """Return the loader that the contributors of one process share."""
    return SubsetLoader(load_task(task_name, msgspec.json.decode(options_json)))
