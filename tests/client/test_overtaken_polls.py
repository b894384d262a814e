"""The leader refuses an attempt of a poll that a later attempt has overtaken (F1788)."""

import asyncio
import itertools

import pytest

from mirelay.client import failover
from mirelay.client.retry_policy import RetryPolicy
from mirelay.protocol.api import Presence, PresenceReply, QueueState
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.signing import SigningKey
from tests.client.mock_network import create_json_response, refuse_with

KEY = SigningKey(bytes(32))
REPLY = PresenceReply(QueueState.IDLE, 1000, 0, 0, "0" * 64, None, None)


async def test_refusal_of_an_overtaken_attempt_does_not_end_the_poll(mock, client, monkeypatch):
    sequences, is_overtaken, is_refused = itertools.count(), asyncio.Event(), asyncio.Event()
    arrivals, handle_attempt = itertools.count(), failover.CallExecution._handle_attempt

    def record_refusal(self, attempt):
        if not attempt.cancelled() and isinstance(attempt.exception(), RequestError):
            is_refused.set()
        return handle_attempt(self, attempt)

    async def reorder_polls(request, handler):
        if request.path != "/v1/presence":
            return await handler(request)
        if next(arrivals) == 0:
            await is_overtaken.wait()
            raise RequestError(ErrorCode.STALE_SEQUENCE, "Overtaken.")
        is_overtaken.set()
        await is_refused.wait()
        return create_json_response(REPLY)

    monkeypatch.setattr(failover.CallExecution, "_handle_attempt", record_refusal)
    mock.intercept_all(reorder_polls)
    await client.submit_request(KEY, JoinQueue())
    monkeypatch.setattr(RetryPolicy, "is_turn_traffic", True)  # A waiting device does not hedge.
    assert await client.send_presence(KEY, lambda: Presence("laptop", next(sequences))) == REPLY


async def test_stale_sequence_of_the_only_attempt_is_raised(mock, client):
    mock.intercept_all(refuse_with(ErrorCode.STALE_SEQUENCE))
    with pytest.raises(RequestError, match="stale_sequence"):
        await client.send_presence(KEY, lambda: Presence("laptop", 0))
