"""A called device downloads a delta without asking after its acceptance, and while it decodes."""

import asyncio
import threading

import pytest
from aiohttp import web

from mirelay.client import synchronizer as synchronizer_module
from mirelay.protocol.errors import ErrorCode, RequestError
from tests.client.mock_network import withhold_response
from tests.support.client.slow_paths import REPLY
from tests.support.client.synchronizer import check_version
from tests.support.waiting import TIMEOUT_S, wait_until


@pytest.mark.parametrize(
    ("behavior", "blob_count"), [("intact", 0), ("altered", 1), ("silent", 1), ("refused", 1)]
)
async def test_only_an_intact_early_segment_replaces_the_download(
    mock, client, synchronizer, monkeypatch, behavior, blob_count
):
    async def serve_segment(request, handler):
        if request.path != "/v1/versions/2/segment":
            return await handler(request)
        if behavior == "refused":
            raise RequestError(ErrorCode.NOT_FOUND, "This replica lags.")
        if behavior == "silent":
            await withhold_response(request, handler)
        content = mock.blobs[mock.versions[2].segments[0].hash]
        return web.Response(body=content if behavior == "intact" else content[::-1])

    monkeypatch.setattr("mirelay.client.next_segment._MIN_REQUEST_INTERVAL_S", TIMEOUT_S)
    if behavior != "silent":
        monkeypatch.setattr("mirelay.client.next_segment._SILENCE_TIMEOUT_S", TIMEOUT_S)
        monkeypatch.setattr("mirelay.client.next_segment.MARGIN_S", TIMEOUT_S)
    mock.append_turns(2)
    mock.intercept_all(serve_segment)
    client.retry_policy.record_presence_reply(REPLY)
    await synchronizer.get_weights(1)
    await wait_until(lambda: asyncio.sleep(0, mock.list_requests("/2/segment")))
    assert await asyncio.wait_for(check_version(mock, synchronizer, 2), TIMEOUT_S / 2) == (
        set(),
        blob_count,
    )


async def test_device_that_lags_downloads_a_bounded_number_of_versions_ahead(
    mock, client, synchronizer, monkeypatch
):
    async def serve_segments(request, handler):
        if not request.path.endswith("/segment"):
            return await handler(request)
        (blob,) = mock.versions[int(request.path.split("/")[-2])].segments
        return web.Response(body=mock.blobs[blob.hash])

    monkeypatch.setattr("mirelay.client.next_segment._SILENCE_TIMEOUT_S", TIMEOUT_S)
    monkeypatch.setattr("mirelay.client.next_segment.MARGIN_S", TIMEOUT_S)
    mock.append_turns(15)
    mock.intercept_all(serve_segments)
    client.retry_policy.record_presence_reply(REPLY)
    await synchronizer.get_weights(1)
    await wait_until(lambda: asyncio.sleep(0, mock.list_requests("/5/segment")))
    await synchronizer._next_segments._tasks[5]
    assert list(synchronizer._next_segments._tasks) == [2, 3, 4, 5]
    for version in (3, 10):
        assert await check_version(mock, synchronizer, version) == (set(), 0)


async def test_client_without_a_call_requests_no_early_segment(mock, synchronizer):
    mock.append_turns(2)
    for version in (1, 2):
        await synchronizer.get_weights(version)
    assert mock.list_requests("/segment") == []


async def test_next_download_starts_during_a_decode(mock, synchronizer, monkeypatch):
    mock.append_turns(2)
    is_requested, apply_segments = threading.Event(), synchronizer_module.apply_segments

    async def record_request(request, handler):
        if mock.versions[2].segments[0].hash in request.path:
            is_requested.set()
        return await handler(request)

    def apply_after_request(*arguments, **options):
        assert is_requested.wait(TIMEOUT_S)
        return apply_segments(*arguments, **options)

    mock.intercept_all(record_request)
    monkeypatch.setattr(synchronizer_module, "apply_segments", apply_after_request)
    assert await check_version(mock, synchronizer, 2) == ({0}, 2)
