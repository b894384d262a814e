from unittest.mock import AsyncMock, Mock

import pytest

from mirelay.validator.gradients import GradientCache


@pytest.mark.parametrize(
    ("is_gating", "expected_versions"), [(True, [40, 48, 56, 64]), (False, [40])]
)
async def test_only_the_gating_validator_refreshes(monkeypatch, is_gating, expected_versions):
    versions, gradient = [], Mock(example_count=1024)

    async def list_lineage(version, count):
        return [Mock(version=item) for item in range(version - count + 1, version + 1)]

    monkeypatch.setattr(
        "mirelay.validator.gradients.compute_secret_gradient",
        lambda *arguments, example_count: versions.append(arguments[-1]) or gradient,
    )
    worker = Mock(secret_data=range(1024), run_function=AsyncMock(side_effect=lambda item: item()))
    cache = GradientCache(AsyncMock(list_lineage=list_lineage), AsyncMock(return_value=0))
    for version in range(40, 65):
        await cache.prepare_gates(worker, version, is_gating)
    assert versions == expected_versions
    last_version = expected_versions[-1]
    assert await cache.find_gradient(worker, last_version + 23) is gradient
    assert await cache.find_gradient(worker, last_version + 24) is None
