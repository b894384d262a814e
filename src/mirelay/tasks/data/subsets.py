"""Views of a dataset."""

import functools
from collections.abc import Callable

from blake3 import blake3

from mirelay.tasks.data.example_ids import list_example_ids
from mirelay.tasks.task import Batch, Dataset, ExampleIds, Indices


class Subset:
    """The examples of `source` at `indices`."""

    def __init__(self, source: Dataset, indices: Indices) -> None:
        self.source = source
        self.indices = indices

    def __len__(self) -> int:
        return len(self.indices)

    def load_batch(self, indices: Indices) -> Batch:
        return self.source.load_batch(self.indices[indices])

    def compute_fingerprint(self) -> str:
        content = self.source.compute_fingerprint().encode() + self.indices.astype("<i8").tobytes()
        return blake3(content).hexdigest()

    def get_example_ids(self) -> ExampleIds:
        return list_example_ids(self.source)[self.indices]


def create_subset(source: Dataset, indices: Indices) -> Subset:
    """The subset has groups or sources only if `source` has, because they change the gate."""
    subset = Subset(source, indices)
    for name in ("get_groups", "get_sources"):
        if get_values := getattr(source, name, None):
            setattr(subset, name, functools.partial(_select_values, get_values, indices))
    return subset


def _select_values(
    get_values: Callable[[Indices], Indices], source_indices: Indices, indices: Indices
) -> Indices:
    return get_values(source_indices[indices])
