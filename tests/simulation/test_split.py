"""The split of a real dataset."""

import numpy as np
import pytest

from mirelay.protocol.config_files import ConfigError
from mirelay.simulation.data.settings import DatasetSettings
from mirelay.simulation.data.split import split_dataset

EXAMPLE_COUNT = 100_000
GROUP_COUNT = 10


class PlainDataset:
    def __len__(self):
        return EXAMPLE_COUNT

    def compute_fingerprint(self):
        return "0" * 64


class LabelledDataset(PlainDataset):
    def __init__(self, group_count=GROUP_COUNT):
        self.group_count = group_count

    def get_groups(self, indices):
        return indices % self.group_count


class UnlabelledDataset(PlainDataset):
    def get_sources(self, indices):
        return indices % GROUP_COUNT * 1000 - 7


class DuplicatedDataset(PlainDataset):
    def get_example_ids(self):
        return np.arange(EXAMPLE_COUNT, dtype=np.uint64) // 2


def list_sets(split):
    fixed_sets = [split.test, split.secret, split.training, split.cheater]
    return fixed_sets + split.collections


def compute_group_shares(indices):
    return np.bincount(indices % GROUP_COUNT, minlength=GROUP_COUNT) / len(indices)


@pytest.mark.parametrize("concentration", [1e-4, 1, 1e6])
@pytest.mark.parametrize("group_count", [1, 10, 5000])
def test_each_example_has_exactly_one_owner(group_count, concentration):
    settings = DatasetSettings(
        group_concentration=concentration, min_collection_size=2000, max_collection_size=9000
    )
    sets = list_sets(split_dataset(LabelledDataset(group_count), settings, seed=1))
    assert np.array_equal(np.sort(np.concatenate(sets)), np.arange(EXAMPLE_COUNT))
    assert [len(indices) for indices in sets[:4]] == [4096, 1024, 2048, 1024]
    assert all(2000 <= len(indices) <= 9000 for indices in sets[4:-1])


@pytest.mark.parametrize(("exponent", "expected_median"), [(1, 194), (0, 548)])
def test_sizes_are_heavy_tailed(exponent, expected_median):
    split = split_dataset(PlainDataset(), DatasetSettings(size_exponent=exponent), seed=2)
    sizes = [len(collection) for collection in split.collections]
    assert np.median(sizes) == pytest.approx(expected_median, rel=0.25)
    assert 2000 < max(sizes) <= 3000


@pytest.mark.parametrize("dataset", [LabelledDataset(), UnlabelledDataset()])
def test_late_collections_have_the_same_skew_and_groups_as_early_ones(dataset):
    split = split_dataset(dataset, DatasetSettings(group_concentration=0.3), seed=3)
    shares = np.array([compute_group_shares(collection) for collection in split.collections])
    draws = np.random.default_rng(0).dirichlet([0.3] * GROUP_COUNT, 10_000)
    for part in (shares[:60], shares[-60:]):
        assert part.max(axis=1).mean() == pytest.approx(draws.max(axis=1).mean(), abs=0.05)
        assert part.mean(axis=0).min() > 0.04
    assert compute_group_shares(split.test) == pytest.approx([0.1] * GROUP_COUNT, abs=0.02)


def test_copies_of_an_example_count_once():
    indices = np.concatenate(list_sets(split_dataset(DuplicatedDataset(), DatasetSettings(), 0)))
    assert np.array_equal(np.sort(indices // 2), np.arange(EXAMPLE_COUNT // 2))


def test_split_depends_only_on_the_seed():
    settings = DatasetSettings(collection_count=7)
    splits = [split_dataset(LabelledDataset(), settings, seed) for seed in (4, 4, 5)]
    first, repeated, other = (np.concatenate(list_sets(split)) for split in splits)
    assert len(splits[0].collections) == 7
    assert np.array_equal(first, repeated)
    assert not np.array_equal(first[:100], other[:100])


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        (DatasetSettings(secret_example_count=EXAMPLE_COUNT), "reserve 107168. The rest gives 0"),
        (DatasetSettings(collection_count=900), "collection_count=900"),
    ],
)
def test_small_dataset_is_refused(settings, message):
    with pytest.raises(ConfigError, match=message):
        split_dataset(PlainDataset(), settings, seed=0)
