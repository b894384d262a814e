"""A follower answers heartbeats, but cannot store a segment."""

import pytest

from mirelay.operator.monitoring.diagnosis import list_findings
from mirelay.protocol.api import RecoveryState
from tests.support.end_to_end.repair import wait_for_health
from tests.support.waiting import wait_until


@pytest.mark.slow
async def test_follower_that_stores_no_segment_is_catching_up(start_network, tmp_path):
    network = await start_network(3)
    holder = await network.add_contributor()
    follower_id = (await network.cluster.wait_until_serving() + 1) % 3
    directory = network.get_data_directory(follower_id).blob_directory / "partial"
    moved_directory = directory.rename(tmp_path / "partials")
    directory.touch()
    await network.pay_turn(holder)

    def is_reported_by_leader(health):
        return any(
            item.status and follower_id in item.status.lagging_peer_ids for item in health.replicas
        )

    health = await wait_for_health(network, is_reported_by_leader)
    assert not health.is_healthy
    assert "replica_lagging" in [finding.code for finding in list_findings(health, 0)]
    await wait_until(
        lambda: network.client.get_replica_status(follower_id),
        lambda status: status.recovery_state is RecoveryState.CATCHING_UP,
    )
    directory.unlink()
    moved_directory.rename(directory)
    await wait_for_health(network, lambda health: health.is_healthy)
