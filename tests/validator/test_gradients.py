from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from mirelay.validator.gradients import GradientCache
from mirelay.validator.versions import RecentWeights, VersionReader


async def list_lineage(version, count):
    return [
        SimpleNamespace(version=item, weights_hash="")
        for item in range(version - count + 1, version + 1)
    ]


@pytest.fixture
def versions(monkeypatch):
    """Those at which a gradient was computed."""
    versions = []
    monkeypatch.setattr(
        "mirelay.validator.gradients.compute_secret_gradient",
        lambda *arguments, **options: versions.append(arguments[-1]) or Mock(**options),
    )
    return versions


@pytest.fixture
def worker():
    return Mock(
        secret_data=range(1024), run_function=AsyncMock(side_effect=lambda function: function())
    )


@pytest.fixture
def cache():
    return GradientCache(
        Mock(
            list_lineage=list_lineage,
            get_average=AsyncMock(return_value=Mock()),
            select_average_version=AsyncMock(side_effect=lambda version: version),
        )
    )


@pytest.mark.parametrize(
    ("has_audits", "expected"),
    [(True, [0, 2, 4, 8, 16, 24, 32, 40, 50, 62, 77, 96]), (False, [0, 4, 12, 28, 44, 66, 98])],
)
async def test_gradient_is_refreshed_at_growing_intervals(
    worker, cache, versions, has_audits, expected
):
    for version in range(100):
        await cache.refresh_gradient(worker, version)
        if has_audits:
            await cache.get_audit_gradient(worker, version)
    assert versions == expected
    assert await cache.find_gradient(worker, expected[-1] + 143) is not None
    assert await cache.find_gradient(worker, expected[-1] + 144) is None


async def test_lagging_audit_waits_for_no_refresh(worker, cache, versions):
    first = await cache.get_audit_gradient(worker, 0)
    for version in range(100):
        await cache.refresh_gradient(worker, version, is_overloaded=True)
    assert await cache.get_audit_gradient(worker, 30) is first
    assert await cache.get_audit_gradient(worker, 99) is not first
    assert versions == [0, 8, 40, 80]


async def test_first_audit_waits_only_for_a_small_gradient(worker, cache, versions):
    worker.secret_data = range(100_000)
    assert (await cache.get_audit_gradient(worker, 2000)).example_count == 4096
    for _ in range(2):
        await cache.refresh_gradient(worker, 2000)
    assert (await cache.get_audit_gradient(worker, 2000)).example_count == 65_536
    assert versions == [2000, 2000]


@pytest.mark.parametrize(
    ("stored_versions", "expected"), [([1024, 2944], 3000), ([1024, 2048], 2048), ([], None)]
)
async def test_anchor_after_a_long_revert_is_a_stored_average(tmp_path, stored_versions, expected):
    """F2148"""
    items = [Mock(version=version) for version in stored_versions]
    client = Mock(get_averages=AsyncMock(return_value=items))
    reader = VersionReader(client, tmp_path, RecentWeights(1), Mock())
    reader.list_lineage = list_lineage
    assert await reader.select_average_version(3000) == expected


async def test_first_gradient_does_not_wait_for_a_missing_average(worker, cache, versions):
    reader = cache._reader
    reader.select_average_version = AsyncMock(return_value=None)
    reader.get_weights = AsyncMock(return_value=("hash", "weights"))
    await cache.get_audit_gradient(worker, 2000)
    await cache.refresh_gradient(worker, 2001)
    reader.get_average.assert_not_called()
    reader.select_average_version.return_value = 2002
    await cache.refresh_gradient(worker, 2002)
    assert versions == [2000, 2002]
