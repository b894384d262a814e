from unittest.mock import AsyncMock, Mock

import pytest

from mirelay.validator.gradients import GradientCache


@pytest.mark.parametrize(
    ("has_audits", "expected"),
    [(True, [0, 2, 4, 8, 16, 24, 32, 40, 50, 62, 77, 96]), (False, [0, 4, 12, 28, 44, 66, 98])],
)
async def test_gradient_is_refreshed_at_growing_intervals(monkeypatch, has_audits, expected):
    versions, gradient = [], Mock(example_count=1024)

    async def list_lineage(version, count):
        return [Mock(version=item) for item in range(version - count + 1, version + 1)]

    monkeypatch.setattr(
        "mirelay.validator.gradients.compute_secret_gradient",
        lambda *arguments: versions.append(arguments[-1]) or gradient,
    )
    worker = Mock(secret_data=range(1024), run_function=AsyncMock(side_effect=lambda item: item()))
    cache = GradientCache(AsyncMock(list_lineage=list_lineage))
    for version in range(100):
        await cache.refresh_gradient(worker, version)
        if has_audits:
            await cache.get_audit_gradient(worker, version)
    assert versions == expected
    assert await cache.find_gradient(worker, expected[-1] + 143) is gradient
    assert await cache.find_gradient(worker, expected[-1] + 144) is None
