from unittest.mock import AsyncMock, Mock

from mirelay.validator.gradients import GradientCache


async def test_gradient_is_refreshed_at_growing_intervals(monkeypatch):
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
    assert versions == [0, 2, 4, 8, 16, 24, 32, 40, 48, 56, 64, 72, 81, 91]
    assert await cache.find_gradient(worker, 91 + 32) is gradient
    assert await cache.find_gradient(worker, 91 + 33) is None
