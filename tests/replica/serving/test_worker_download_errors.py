"""A worker refuses a download as the main process does."""

import os
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
from aiohttp.test_utils import make_mocked_request

from mirelay.protocol.errors import ErrorBody, ErrorCode
from mirelay.replica.serving.channel import DownloadEnded, FileRange, RelayedResponse
from mirelay.replica.workers import process


async def test_file_that_is_deleted_before_the_worker_opens_it(tmp_path, monkeypatch):
    file_range = FileRange(os.fsencode(tmp_path / "evicted"), 0, 1, bytes(8))
    reply = RelayedResponse(206, {}, None, [file_range], False, "", 0.0)
    channel = SimpleNamespace(
        exchange_ids=iter([7]), fetch_reply=AsyncMock(return_value=reply), send_message=Mock()
    )
    monkeypatch.setattr(process, "_describe_request", AsyncMock())
    monkeypatch.setattr(process, "get_read_key", lambda request: None)
    request = make_mocked_request("GET", "/v1/versions/1/weights")
    response = await process._relay_request(channel, None, None, "", request)
    assert msgspec.json.decode(response.body, type=ErrorBody).code is ErrorCode.STORAGE_UNAVAILABLE
    channel.send_message.assert_called_once_with(7, DownloadEnded())
