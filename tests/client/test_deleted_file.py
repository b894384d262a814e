"""A replica can delete a checkpoint between finding and opening it, as after `mirror archive`."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from mirelay.client.network_client import NetworkClient
from mirelay.protocol.errors import ErrorCode, RequestError

ERROR = RequestError(ErrorCode.STORAGE_UNAVAILABLE, "Cannot read the file: No such file.")


async def poll_file(*results):
    transport = SimpleNamespace(send_attempt=AsyncMock(side_effect=results))
    client = SimpleNamespace(_transport=transport, _call_replica=AsyncMock())
    await NetworkClient._poll_file(client, "/v1/versions/2/weights", 0)
    return transport.send_attempt.await_count


async def test_file_is_requested_again_after_a_read_error():
    assert await poll_file(ERROR, None) == 2


async def test_second_read_error_is_final():
    with pytest.raises(RequestError):
        await poll_file(ERROR, ERROR, None)
