"""Splits one dataset into disjoint sets for the operator, the harness and the contributors."""

from dataclasses import dataclass

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from mirelay.protocol.config_files import ConfigError
from mirelay.simulation.data.settings import DatasetSettings
from mirelay.tasks.example_ids import list_example_ids
from mirelay.tasks.task import Dataset, GroupedDataset, Indices, SourcedDataset

_MAX_GROUP_COUNT = 1024  # Further groups are merged, which bounds the matrix of counts.
_MAX_SCALING_ITERATION_COUNT = 1000
_MIN_GROUP_SHARE = 1e-9  # A matrix with zeros may have no scaling to the required sums.


@dataclass(frozen=True)
class Split:
    """Indices into the dataset. No example occurs twice."""

    test: Indices
    secret: Indices
    training: Indices
    cheater: Indices
    collections: list[Indices]


def split_dataset(dataset: Dataset, settings: DatasetSettings, seed: int) -> Split:
    """Examples with equal ids count once, so no copy of a test example is in another set."""
    generator = np.random.default_rng(seed)
    _, distinct_indices = np.unique(list_example_ids(dataset), return_index=True)
    unskewed_sizes = [
        settings.test_example_count,
        settings.secret_example_count,
        settings.training_example_count,
    ]
    reserved_count = sum(unskewed_sizes) + settings.cheater_example_count
    sizes = _draw_sizes(settings, len(distinct_indices) - reserved_count, generator)
    if len(sizes) < (settings.collection_count or 1):
        raise ConfigError(
            f"The dataset has {len(distinct_indices)} distinct examples, and the four example "
            f"counts of [dataset] reserve {reserved_count}. The rest gives {len(sizes)} "
            f"collections, expected at least collection_count={settings.collection_count or 1}."
        )
    skewed_sizes = np.array([settings.cheater_example_count, *sizes[: settings.collection_count]])
    test, secret, training, skewed, _ = np.split(
        generator.permutation(distinct_indices), np.cumsum([*unskewed_sizes, skewed_sizes.sum()])
    )
    groups = _list_groups(dataset, skewed)
    owners = _assign_owners(groups, skewed_sizes, settings.group_concentration, generator)
    # Rounding miscounts each owner by a few examples, which this moves to the adjacent collection.
    cheater, *collections = np.split(
        skewed[np.argsort(owners, kind="stable")], np.cumsum(skewed_sizes)[:-1]
    )
    return Split(test, secret, training, cheater, collections)


def _draw_sizes(settings: DatasetSettings, example_count: int, generator: Generator) -> Indices:
    """Return sizes whose sum is `example_count`. The last is the remainder, so it may be small."""
    low, high = settings.min_collection_size, settings.max_collection_size
    if example_count < low:
        return np.empty(0, np.int64)
    quantiles = generator.random(example_count // low + 1)
    if exponent := settings.size_exponent:
        factors = (1 - quantiles * (1 - (low / high) ** exponent)) ** (-1 / exponent)
    else:
        factors = (high / low) ** quantiles
    ends = np.minimum(np.rint(low * factors).astype(np.int64).cumsum(), example_count)
    return np.diff(np.unique(ends), prepend=0)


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
