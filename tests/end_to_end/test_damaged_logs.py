"""Real replicas whose logs have all lost committed entries."""

import pytest

from mirelay.consensus.log_files import read_log
from mirelay.consensus.log_loss import read_log_loss
from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.protocol import commands
from tests.support.consensus.log_store import corrupt_entry
from tests.support.end_to_end.replication import kill_replicas, start_replicas
from tests.support.waiting import wait_until


@pytest.mark.slow
async def test_status_names_the_flag_that_resumes_three_damaged_logs(start_network):
    network = await start_network(3)
    for amount in range(1, 7):
        await network.client.submit_request(network.operator.key, commands.FundPool(amount))
    last_index = network.client.index

    async def wait_for_health(is_expected):
        return await wait_until(lambda: fetch_network_health(network.invite), is_expected)

    def get_stored_index(replica_id):
        with read_log(network.get_data_directory(replica_id).log_path) as (_, entries):
            return max(entry.index for entry in entries)

    await wait_for_health(lambda _: min(map(get_stored_index, range(3))) >= last_index)
    await network.validator.stop_polling()
    kill_replicas(network, range(3))
    log_paths = [network.get_data_directory(replica_id).log_path for replica_id in range(3)]
    for replica_id, path in enumerate(log_paths):
        corrupt_entry(path, last_index - 2 - replica_id)
    for _ in range(2):  # The second start finds intact files.
        start_replicas(network, range(3))
        health = await wait_for_health(lambda health: all(item.status for item in health.replicas))
        assert "replicas [0, 1, 2] have lost entries" in health.stop.remedy
        assert "--accept-data-loss" in health.stop.remedy
        kill_replicas(network, range(3))

    start_replicas(network, range(3), ["--accept-data-loss", "--keep-keys"])
    health = await wait_for_health(lambda health: health.is_healthy)
    assert health.replicas[2].status.applied_index > last_index - 3
    await wait_for_health(lambda _: not any(map(read_log_loss, log_paths)))
