"""A client stores an announced replacement before it closes."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from mirelay.client import base_client
from mirelay.client.generation_file import GenerationFile
from mirelay.protocol.api import REPLACEMENTS_HEADER
from mirelay.protocol.errors import ErrorCode, RequestError
from tests.client.mock_network import refuse_with, withhold_response
from tests.support.waiting import TIMEOUT_S


@pytest.fixture
async def generation_file(mock, tmp_path):
    """Replica 2 was replaced, which only replica 0 announces."""

    async def announce_replacement(request, handler):
        response = await handler(request)
        response.headers[REPLACEMENTS_HEADER] = "1"
        return response

    mock.members[2] = replace(mock.members[2], generation=1, url=await mock.start_replica(2))
    mock.interceptors[0] = announce_replacement
    return GenerationFile(tmp_path, "generations.json")


@pytest.mark.parametrize("replica_ids", [(0,), (0, 1)])
@pytest.mark.parametrize("is_refused", [False, True])
async def test_announced_replacement_is_stored(mock, generation_file, replica_ids, is_refused):
    stored_urls = []
    with contextlib.suppress(RequestError):
        async with mock.create_client(
            generation_file=generation_file, on_urls_changed=stored_urls.append
        ) as client:
            for replica_id in replica_ids:
                await client.get_replica_status(replica_id)
            if is_refused:
                raise RequestError(ErrorCode.INSUFFICIENT_FUNDS, "Scripted refusal.")
    assert generation_file.load_generations()[2] == 1
    assert stored_urls == [(*mock.invite.urls[:2], mock.members[2].url)]


@pytest.mark.parametrize("interceptor", [withhold_response, refuse_with(ErrorCode.STATE_CONFLICT)])
async def test_failed_refresh_does_not_fail_the_caller(
    mock, generation_file, monkeypatch, caplog, interceptor
):
    monkeypatch.setattr(base_client, "_FINAL_REFRESH_TIMEOUT_S", 0.2)
    async with (
        asyncio.timeout(TIMEOUT_S),
        mock.create_client(generation_file=generation_file) as client,
    ):
        await client.get_replica_status(0)
        mock.intercept_all(interceptor)
    assert "Cannot fetch the replaced replicas" in caplog.text


async def test_cancellation_skips_the_refresh(mock, generation_file):
    with pytest.raises(asyncio.CancelledError):
        async with mock.create_client(generation_file=generation_file) as client:
            await client.get_replica_status(0)
            raise asyncio.CancelledError
    assert client.urls == mock.invite.urls
