"""The relay ends only its own pauses."""

from unittest.mock import AsyncMock, Mock

import pytest

from mirelay.simulation import relay as relay_module
from mirelay.simulation.relay import Relay


@pytest.mark.parametrize(("is_paused", "expected_requests"), [(True, []), (False, [True, False])])
async def test_relay_resumes_only_after_its_own_pause(monkeypatch, is_paused, expected_requests):
    monkeypatch.setattr(relay_module, "get_release_limit", lambda scenario: 1)
    monkeypatch.setattr(relay_module, "replace", lambda scenario, **fields: scenario)
    progress, pool, requests = Mock(is_paused=is_paused, accepted_count=0, turns={}), Mock(), []

    async def submit_request(key, request):
        requests.append(request.is_paused)
        progress.is_paused = request.is_paused

    client = AsyncMock(submit_request=submit_request)
    scenario = Mock(turn_seconds=4.0)
    relay = Relay(scenario, client, Mock(), Mock(), pool, 1, Mock(), progress, None, Mock())
    for is_exhausted in (False, True, False, False):
        pool.is_exhausted = is_exhausted
        await relay._update_pause()
    assert requests == expected_requests
