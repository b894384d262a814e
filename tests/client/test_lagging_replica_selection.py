"""Reads avoid a replica that has just refused one with a retryable error."""

from unittest.mock import MagicMock

import pytest

from mirelay.client.calls import ApiCall
from mirelay.client.failover import CallExecution
from mirelay.client.replica_selector import ReplicaSelector
from mirelay.protocol.errors import ErrorCode, RequestError


@pytest.mark.parametrize(
    ("error_code", "min_index", "expected_ids"),
    [
        (ErrorCode.REPLICA_RECOVERING, 0, (1, 2)),
        (ErrorCode.REPLICA_BEHIND, 0, (1, 2)),
        (ErrorCode.REPLICA_BEHIND, 1, (0,)),
    ],
    ids=["recovering", "behind", "long-poll-timeout"],
)
async def test_called_device_stops_preferring_a_replica_that_refuses_reads(
    error_code, min_index, expected_ids
):
    async def send_attempt(call, replica_id, *_):
        if replica_id == 0:
            raise RequestError(error_code, "Replica 0 cannot serve the read.")

    transport, selector = MagicMock(index=0, send_attempt=send_attempt), ReplicaSelector(range(3))
    transport.policy.compute_backoff_s.return_value, selector.nearest_id = 0, 0
    call = ApiCall("GET", "/v1/status", MagicMock(), min_index=min_index)
    for _ in range(2):
        await CallExecution(transport, selector, call).run(30)
    assert selector.nearest_id in expected_ids
