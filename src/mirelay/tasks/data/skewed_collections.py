"""Divides examples into collections that differ in their mix of classes or sources."""

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from mirelay.tasks.task import Dataset, GroupedDataset, Indices, SourcedDataset

_MAX_GROUP_COUNT = 1024  # Further groups are merged, which bounds the matrix of counts.
_MAX_SCALING_ITERATION_COUNT = 1000
_MIN_GROUP_SHARE = 1e-9  # A matrix with zeros may have no scaling to the required sums.


def split_into_collections(
    dataset: Dataset, indices: Indices, sizes: Indices, concentration: float, generator: Generator
) -> list[Indices]:
    """`indices` must be shuffled, and `sizes` must sum to its length.

    `concentration` is the mean Dirichlet parameter of a group. Smaller values give more skew.
    """
    owners = _assign_owners(_list_groups(dataset, indices), sizes, concentration, generator)
    # Rounding miscounts each owner by a few examples, which this moves to the adjacent collection.
    return np.split(indices[np.argsort(owners, kind="stable")], np.cumsum(sizes)[:-1])


def _list_groups(dataset: Dataset, indices: Indices) -> Indices:
    """Return consecutive group numbers. A dataset without groups or sources is one group."""
    if isinstance(dataset, GroupedDataset):
        groups = dataset.get_groups(indices)
    elif isinstance(dataset, SourcedDataset):
        groups = dataset.get_sources(indices)
    else:
        groups = np.zeros_like(indices)
    return np.unique(groups, return_inverse=True)[1] % _MAX_GROUP_COUNT


def _assign_owners(
    groups: Indices, sizes: Indices, concentration: float, generator: Generator
) -> Indices:
    """Return an index into `sizes` for each example. `groups` must be in random order."""
    counts = _draw_group_counts(np.bincount(groups), sizes, concentration, generator)
    ends = np.rint(counts.T.cumsum())  # Rounding the running total keeps each group's total.
    owners = np.empty_like(groups)
    ranks = np.arange(len(groups))
    owners[np.argsort(groups, kind="stable")] = ends.searchsorted(ranks, "right") % len(sizes)
    return owners


def _draw_group_counts(
    group_sizes: Indices, sizes: Indices, concentration: float, generator: Generator
) -> NDArray[np.float64]:
    """Return a matrix whose rows sum to `sizes` and whose columns sum to `group_sizes`.

    Iterative proportional fitting scales Dirichlet draws to both sums. Serving the draws one by
    one would exhaust some groups, and give the last collections only the others.
    """
    parameters = concentration * group_sizes / group_sizes.mean()
    counts = generator.dirichlet(parameters, len(sizes)) + _MIN_GROUP_SHARE
    for _ in range(_MAX_SCALING_ITERATION_COUNT):
        counts *= (sizes / counts.sum(axis=1))[:, None]
        counts *= group_sizes / counts.sum(axis=0)
        if np.abs(counts.sum(axis=1) - sizes).max() < 0.5:
            break
    return counts
