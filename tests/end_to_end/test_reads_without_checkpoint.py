"""A client that sends neither a checkpoint nor `Mirelay-Min-Index`."""

import json

import pytest

from mirelay.protocol.api import MIN_INDEX_HEADER
from mirelay.replica.core import ReplicaCore
from tests.support.end_to_end import archive as shared_archive

network = shared_archive.network


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F1722: a follower answers alone")
@pytest.mark.parametrize("network", [3], indirect=True)
async def test_versions_do_not_go_backward_across_replicas(network, monkeypatch):
    leader_id = (await network.client.get_replica_status(0)).leader_id
    follower_id, receive_message = (leader_id + 1) % 3, ReplicaCore.receive_message

    def drop_follower_messages(core, message, now_ms):
        if core.node.replica_id != follower_id:
            receive_message(core, message, now_ms)

    await network.fetch_raw(follower_id, "/v1/head")
    monkeypatch.setattr(ReplicaCore, "receive_message", drop_follower_messages)
    await network.accept_turn(network.holders[-1])
    await network.fetch_raw(leader_id, "/v1/head")
    first, second = [
        await network.send_raw(replica_id, "GET", "/v1/head", {MIN_INDEX_HEADER: "0"})
        for replica_id in (leader_id, follower_id)
    ]
    version = json.loads(first.body)["version"]
    assert second.status == 503 or json.loads(second.body)["version"] >= version
