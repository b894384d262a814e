"""Adapts any task to subset files, so that unchanged validators and clients can load them.

A task can read a dataset, but need not be able to write one (journal/real-data-simulation.md).
"""

import functools
import re
from types import SimpleNamespace
from typing import Any, cast

from mirelay.protocol.types import encode_canonical_json
from mirelay.simulation.data.subsets import (
    get_subset_loader,
)
from mirelay.tasks.data.subsets import Subset, create_subset
from mirelay.tasks.task import (
    Dataset,
    Indices,
    LabelFlippingTask,
    LossFunction,
    Task,
    TrainingLossTask,
)

# Private members, and methods that would read a subset file as a dataset in the task's own format.
_OMITTED_MEMBER = re.compile(r"_.*|(load|pack)_.*dataset")


def create_task(name: str, options: dict[str, Any]) -> Task:
    """Return the task `name` with the same abilities, whose datasets are subsets."""
    loader = get_subset_loader(name, encode_canonical_json(options))
    task = loader.task
    # From Python 3.12, `isinstance` with a protocol does not find members through `__getattr__`.
    members = {key: getattr(task, key) for key in dir(task) if not _OMITTED_MEMBER.fullmatch(key)}
    members["load_dataset"] = loader.load_subset
    if isinstance(task, TrainingLossTask):
        members["create_training_loss"] = functools.partial(_create_training_loss, task)
    if isinstance(task, LabelFlippingTask):
        members["flip_labels"] = functools.partial(_flip_labels, task)
    adapted_type = type(type(task).__name__, (SimpleNamespace,), {})  # Errors cite this name.
    return cast(Task, adapted_type(**members))


# The task's own methods may require its own type of dataset, so they receive the source.


def _create_training_loss(
    task: TrainingLossTask, dataset: Dataset, indices: Indices
) -> LossFunction:
    if isinstance(dataset, Subset):
        return task.create_training_loss(dataset.source, dataset.indices[indices])
    return task.create_training_loss(dataset, indices)


def _flip_labels(task: LabelFlippingTask, dataset: Subset) -> Subset:
    return create_subset(task.flip_labels(dataset.source), dataset.indices)
