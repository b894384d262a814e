"""A download without a call leaves a replica only if that is far slower than its pacing."""

import asyncio

import pytest

from mirelay.client import download_rates
from mirelay.client.transfers import download_blob
from mirelay.protocol.api import PACED_RATE_HEADER
from tests.support.client.slow_paths import DATA, TIMEOUT_S, limit_rate


def announce_rate(mock, bytes_per_s, requests):
    async def send_paced_response(request, handler):
        async def add_header(request):
            requests.append(request)
            (response := await handler(request)).headers[PACED_RATE_HEADER] = str(bytes_per_s)
            return response

        return await limit_rate(mock)(request, add_header)

    return send_paced_response


@pytest.mark.parametrize("fast_id", range(3))
async def test_download_leaves_a_replica_far_below_its_paced_rate(mock, client, tmp_path, fast_id):
    mock.intercept_all(announce_rate(mock, 8_000_000, requests := []))
    del mock.interceptors[fast_id]
    client._selector.last_download_id = (fast_id + 1) % 3
    download = download_blob(client, mock.add_blob(DATA), tmp_path / "blob")
    assert await asyncio.wait_for(download, TIMEOUT_S) == DATA
    assert requests


async def test_download_at_its_paced_rate_stays(mock, client, tmp_path, monkeypatch):
    monkeypatch.setattr(download_rates, "_MIN_SAMPLE_S", 0)
    mock.intercept_all(announce_rate(mock, 1, requests := []))
    assert await download_blob(client, mock.add_blob(DATA[:5]), tmp_path / "blob") == DATA[:5]
    assert len(requests) == 1
