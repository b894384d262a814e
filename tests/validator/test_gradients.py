from unittest.mock import AsyncMock, Mock

import pytest

from mirelay.validator.gradients import GradientCache


@pytest.fixture
def versions(monkeypatch):
    """Those at which a gradient was computed."""
    versions = []
    monkeypatch.setattr(
        "mirelay.validator.gradients.compute_secret_gradient",
        lambda *arguments: versions.append(arguments[-1]) or Mock(),
    )
    return versions


@pytest.fixture
def worker():
    return Mock(run_function=AsyncMock(side_effect=lambda function: function()))


@pytest.fixture
def cache():
    async def list_lineage(version, count):
        return [Mock(version=item) for item in range(version - count + 1, version + 1)]

    return GradientCache(
        Mock(list_lineage=list_lineage, get_average=AsyncMock(return_value=Mock()))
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
