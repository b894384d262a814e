"""F505: short turns do not move the version that preceded the last quarter of the progress."""

from types import SimpleNamespace

import numpy as np
import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.validator import early_ancestor, evidence
from mirelay.validator.early_ancestor import find_early_ancestor
from tests.support.validator.evidence_terms import PARENT_SCORES, evaluate_scores
from tests.validation.lineage_reader import LineageReader, create_worker

# Three quarters of the decrease in log loss, from 16 to 1, are reached at 2.
LOSSES = dict(enumerate([1000, 16, 12, 8, 6, 4, 3, 2.1, 1.9, 1.5, *[1.0] * 3000]))


async def find_version(reader, last_version=2700, parent_loss=1.0):
    def compute_losses(weights, dataset, indices, seed):
        return np.append(np.full(len(indices) - 1, weights.loss), np.nan)

    worker = create_worker(SimpleNamespace(compute_losses=compute_losses), range(1024))
    parent = SimpleNamespace(loss=parent_loss)
    ancestor = await find_early_ancestor(worker, reader, parent, last_version)
    return ancestor and ancestor.version


def create_reader(losses, archived_count=0):
    weights = {key: SimpleNamespace(version=key, loss=loss) for key, loss in losses.items()}
    return LineageReader(weights, archived_count)


@pytest.mark.parametrize("page_size", [2, 10, 1024])
async def test_search_reaches_beyond_256_versions_and_reads_no_late_one(monkeypatch, page_size):
    monkeypatch.setattr(early_ancestor, "_PAGE_SIZE", page_size)
    assert await find_version(reader := create_reader(LOSSES), 400) == 7
    assert max(reader.read_versions) <= 16


@pytest.mark.parametrize(("last_version", "expected"), [(0, None), (1, None), (7, None), (8, 7)])
async def test_result_is_older_than_the_oldest_tested_version(last_version, expected):
    assert await find_version(create_reader(LOSSES), last_version) == expected


async def test_reverted_versions_are_not_read():
    losses = {version: loss for version, loss in LOSSES.items() if version not in (6, 7)}
    assert await find_version(create_reader(losses)) == 5


async def test_negative_losses_have_a_linear_scale():
    losses = {version: loss - 10 for version, loss in LOSSES.items()}
    assert await find_version(create_reader(losses), parent_loss=-9) == 4


async def test_outage_of_the_archive_costs_one_failed_read():
    assert await find_version(reader := create_reader(LOSSES, archived_count=128)) == 128
    assert [version for version in reader.read_versions if version < 128] == [1]


async def test_failed_read_of_an_unarchived_version_is_raised(monkeypatch):
    async def count_no_versions():
        return 0

    reader = create_reader(LOSSES, archived_count=128)
    monkeypatch.setattr(reader, "count_archived_versions", count_no_versions)
    with pytest.raises(NetworkUnavailableError):
        await find_version(reader)


async def test_challenge_is_not_upheld_if_the_delta_fails_on_the_early_ancestor(monkeypatch):
    async def create_other_weights(worker, reader, parent, last_version):
        (weights := parent.copy()).parameters[2] += 1
        return weights

    assert (await evaluate_scores({})).is_upheld
    monkeypatch.setattr(evidence, "find_early_ancestor", create_other_weights)
    rates = await evaluate_scores({"reference": PARENT_SCORES})  # The scores of all other weights.
    assert (rates.is_upheld, rates.is_dormant, rates.has_reference_turns) == (False, True, True)
