"""The leader's refusal of a replaced follower is no answer to that follower's client."""

from unittest.mock import MagicMock, Mock

import pytest

from mirelay.protocol.errors import ErrorCode
from mirelay.replica.routes.forwarding import Forwarder


@pytest.mark.parametrize(
    ("code", "is_relayed"), [(ErrorCode.MEMBER_REPLACED, False), (ErrorCode.UNAUTHORIZED, True)]
)
async def test_only_a_refusal_of_the_client_is_relayed(code, is_relayed):
    runtime, session = Mock(), MagicMock()
    runtime.core.peers.get_peer().internal_url = "https://127.0.0.1:1"
    reply = session.request().__aenter__.return_value
    reply.status, reply.content_type, reply.headers = code.http_status, "application/json", {}
    reply.read.return_value = b"{}"
    request = Mock(path="/v1/presence", headers={}, query={})
    response = await Forwarder(runtime, session, Mock())._send_request(0, request, b"")
    assert (response is not None) is is_relayed
