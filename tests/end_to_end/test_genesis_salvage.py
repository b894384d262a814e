"""Logs that keep only the genesis entry look like those of a network that has never run."""

import pytest

from mirelay.consensus.log_files import read_log
from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.protocol import commands
from mirelay.protocol.entries import GENESIS_INDEX
from tests.support.consensus.log_store import corrupt_entry
from tests.support.end_to_end.replication import kill_replicas, start_replicas
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


async def salvage_logs(network, replica_count, damaged_ids):
    """Return the status after a start that accepts the loss of all but the genesis entry."""
    receipt = await network.client.submit_request(network.operator.key, commands.FundPool(7))
    paths = [network.get_data_directory(index).log_path for index in range(replica_count)]

    def has_funding(path):
        with read_log(path) as (_, entries):
            return any(entry.index == receipt.ledger_index for entry in entries)

    async def wait_for_health(is_expected):
        return await wait_until(lambda: fetch_network_health(network.invite), is_expected)

    await wait_for_health(lambda _: all(map(has_funding, paths)))
    await network.validator.stop_polling()
    kill_replicas(network, range(replica_count))
    for index in range(replica_count):
        if index in damaged_ids:
            corrupt_entry(paths[index], GENESIS_INDEX + 1)
        start_replicas(
            network, [index], ["--accept-data-loss", "--keep-keys"] * (index in damaged_ids)
        )
    return (await wait_for_health(lambda health: health.is_healthy)).network


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_loss_of_every_later_entry_is_a_cold_start(start_network, replica_count):
    status = await salvage_logs(
        await start_network(replica_count), replica_count, range(replica_count)
    )
    assert status.books.funded == 0
    assert status.cold_start_index > 0


async def test_surviving_log_replaces_the_salvaged_ones(start_network):
    network = await start_network(3)
    funded_amount = (await network.client.get_status()).books.funded
    assert (await salvage_logs(network, 3, [0, 1])).books.funded == funded_amount + 7
