"""Reads avoid a replica that has just refused one with a retryable error."""

from unittest.mock import MagicMock

import pytest

from mirelay.client.calls import Call
from mirelay.client.failover import CallExecution
from mirelay.client.replica_selector import ReplicaSelector
from mirelay.protocol.errors import ErrorCode, RequestError

LAG_XFAIL = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="F811: a client keeps preferring a replica that answers `replica_behind`",
)


@pytest.mark.parametrize(
    "error_code",
    [ErrorCode.REPLICA_RECOVERING, pytest.param(ErrorCode.REPLICA_BEHIND, marks=LAG_XFAIL)],
)
async def test_called_device_stops_preferring_a_replica_that_refuses_reads(error_code):
    async def send_attempt(call, replica_id, *_):
        if replica_id == 0:
            raise RequestError(error_code, "Replica 0 cannot serve the read.")

    transport, selector = MagicMock(index=0, send_attempt=send_attempt), ReplicaSelector(3)
    transport.policy.compute_backoff_s.return_value, selector.nearest_id = 0, 0
    for _ in range(2):
        await CallExecution(transport, selector, Call("GET", "/v1/status", MagicMock())).run(30)
    assert selector.nearest_id in (1, 2)
