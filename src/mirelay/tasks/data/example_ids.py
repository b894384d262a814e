"""Identities of examples, by which a contributor records the used ones."""

from typing import Protocol, runtime_checkable

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from mirelay.tasks.task import Dataset, ExampleIds, IdentifiedDataset, Indices, TaskError


@runtime_checkable
class AliasedDataset(Protocol):
    """A dataset whose examples can have other ids in another dataset or in a state directory."""

    def get_example_aliases(self) -> tuple[ExampleIds, ExampleIds]:
        """Return the aliases and, at the same indices, their examples' ids."""


@runtime_checkable
class ComparableDataset(Protocol):
    """A dataset that recognizes inexact copies of another dataset's examples."""

    def read_signatures(self) -> NDArray[np.void]:
        """Return one record of a fixed size for each example."""

    def find_copies(self, signatures: NDArray[np.void]) -> Indices:
        """Return the indices of the examples that match one of `signatures`."""


def resolve_aliases(dataset: Dataset, ids: ExampleIds) -> ExampleIds:
    """Return the ids of the examples that `ids` contains only under an alias."""
    if not isinstance(dataset, AliasedDataset):
        return ids[:0]
    aliases, example_ids = dataset.get_example_aliases()
    return np.setdiff1d(example_ids[np.isin(aliases, ids)], ids)


def list_example_ids(dataset: Dataset) -> ExampleIds:
    """Return the dataset's own ids or, without them, ids that change with its fingerprint."""
    if not isinstance(dataset, IdentifiedDataset):
        stream = blake3(dataset.compute_fingerprint().encode()).digest(8 * len(dataset))
        return np.frombuffer(stream, "<u8")
    ids = dataset.get_example_ids()
    if ids.dtype != np.uint64 or ids.shape != (len(dataset),):
        raise TaskError(
            f"get_example_ids returned {ids.dtype} of shape {ids.shape}; "
            f"expected uint64 of shape ({len(dataset)},)"
        )
    return ids


def count_shared_examples(first: Dataset, second: Dataset) -> int:
    """Count inexact copies too. Datasets without ids are known to overlap only if equal."""
    if isinstance(first, IdentifiedDataset) and isinstance(second, IdentifiedDataset):
        ids = list_example_ids(second)
        if isinstance(second, AliasedDataset):
            ids = np.concatenate([ids, second.get_example_aliases()[0]])
        first_ids = list_example_ids(first)
        if isinstance(first, ComparableDataset) and isinstance(second, ComparableDataset):
            ids = np.concatenate([ids, first_ids[first.find_copies(second.read_signatures())]])
        return len(np.intersect1d(first_ids, ids)) + len(resolve_aliases(first, ids))
    return len(first) if first.compute_fingerprint() == second.compute_fingerprint() else 0
