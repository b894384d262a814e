"""Splits one dataset into disjoint sets for the operator, the harness and the contributors."""

from dataclasses import dataclass

import numpy as np
from numpy.random import Generator

from mirelay.protocol.config_files import ConfigError
from mirelay.simulation.data.settings import DatasetSettings
from mirelay.tasks.data.example_ids import list_example_ids
from mirelay.tasks.data.skewed_collections import split_into_collections
from mirelay.tasks.task import Dataset, Indices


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
    cheater, *collections = split_into_collections(
        dataset, skewed, skewed_sizes, settings.group_concentration, generator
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
