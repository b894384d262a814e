"""A stored single replica, and a stored network with replaced members, open whole."""

import contextlib
import json
from pathlib import Path

import pytest

from mirelay.client.exports import export_ledger
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.account import fetch_statement, withdraw_credits
from mirelay.contributor.state import StateDirectory
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.protocol.network import Role
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.trust import DataLossError
from mirelay.replica.server import run_replica
from mirelay.simulation.cluster.local import reserve_replicas
from tests.contributor.network import Network, run_in_background
from tests.releases.create_archive import REPLICA_COUNT, UNANSWERED_AMOUNT, UNANSWERED_REFERENCE
from tests.support.releases.stored_data import (
    extract_archive,
    list_entry_hashes,
    load_replica_config,
    replace_ports,
)

pytestmark = pytest.mark.slow


@pytest.fixture
def directory(tmp_path):
    return extract_archive(Path(__file__).parent / "archives/3.tar.xz", tmp_path / "stored")


async def check_continuation(network):
    stored_hashes = list_entry_hashes(network.directory / "ledger.jsonl")
    async with network.run_validator():
        account = StateDirectory(network.directory / "account")
        (turn,) = await network.contribute(account, network.create_options(32, seed=5))
    assert turn.version == 2
    await network.client.get_head(min_index=len(stored_hashes))
    await export_ledger(network.client, path := network.directory / "continued.jsonl")
    assert list_entry_hashes(path)[: len(stored_hashes)] == stored_hashes


async def test_single_replica_continues_and_completes_a_stored_withdrawal(directory):
    layout = NetworkLayout(directory / "single/network")
    account = StateDirectory(directory / "single/account")
    with reserve_replicas(1) as replicas:
        replace_ports(layout, replicas)
        async with (
            run_in_background(run_replica(load_replica_config(layout, 0))),
            NetworkClient(layout.load_invite()) as client,
        ):
            await withdraw_credits(account, UNANSWERED_AMOUNT, UNANSWERED_REFERENCE)
            assert (await fetch_statement(account)).withdrawn == UNANSWERED_AMOUNT
            await check_continuation(Network(directory / "single", layout, client))


async def test_stored_write_counter_still_reveals_a_lost_write(directory):
    layout = NetworkLayout(directory / "single/network")
    path = DataDirectory(layout.get_data_directory(Role.REPLICA, 0)).write_counter_path
    version, write_id = json.loads(path.read_bytes())
    path.write_text(json.dumps([version, {name: value + 1 for name, value in write_id.items()}]))
    with pytest.raises(DataLossError):
        await run_replica(load_replica_config(layout, 0))


async def test_replaced_members_continue(directory):
    layout = NetworkLayout(directory / "replaced/network")
    async with contextlib.AsyncExitStack() as stack:
        # The ledger has the ports of replica 2.
        replace_ports(layout, stack.enter_context(reserve_replicas(REPLICA_COUNT - 1)))
        client = await stack.enter_async_context(NetworkClient(layout.load_invite()))
        network = Network(directory / "replaced", layout, client)
        for index in range(REPLICA_COUNT):
            await network.start_replica(index)
            stack.push_async_callback(network.stop_replica, index)
        assert [item.generation for item in (await client.get_network()).members] == [0, 0, 1, 1]
        await check_continuation(network)
