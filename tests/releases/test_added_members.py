"""A stored network of 0.5.0 changes its members after the upgrade."""

import re

import pytest

from mirelay.client.exports import export_ledger
from mirelay.contributor.state import StateDirectory
from mirelay.ledger.verification import verify_ledger
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.operator.members import add_replica, add_validator, remove_member
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.rules_versions import MAX_RULES_VERSION
from mirelay.simulation.cluster.local import reserve_replicas
from tests.support.releases.stored_data import (
    ARCHIVE_PATHS,
    extract_archive,
    list_entry_hashes,
    load_lines,
    load_replica_config,
    start_stored_network,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


def replace_stored_urls(config_path, members, peers):
    """The ledger names the ports of the archive, which `start_stored_network` has replaced."""
    urls = {item.internal_url: peers[item.index].internal_url for item in members if item.url}
    text = config_path.read_text()
    config_path.write_text(re.sub(r"https://[\d.:]+", lambda url: urls.get(url[0], url[0]), text))


async def test_upgraded_network_adds_and_removes_members(tmp_path):
    directory = extract_archive(ARCHIVE_PATHS[6], tmp_path / "stored")
    layout = NetworkLayout(directory / "network")
    stored_hashes = list_entry_hashes(directory / "ledger.jsonl")
    async with start_stored_network(directory) as network:
        client, operator = network.client, network.operator
        await wait_until(client.get_status, lambda item: item.rules_version == MAX_RULES_VERSION)
        members, peers = (
            (await client.get_genesis()).members,
            load_replica_config(layout, 0).replicas,
        )
        with reserve_replicas(1) as (address,):
            await add_replica(operator, address)
            replace_stored_urls(layout.get_config_path(Role.REPLICA, 3), members, peers)
            await network.start_replica(3)
            try:
                await wait_until(client.get_network, lambda _: client.replica_ids == [0, 1, 2, 3])
                await add_validator(operator, directory / "secret.json")
                await remove_member(operator, Role.VALIDATOR, 0)
                replace_stored_urls(
                    path := layout.get_config_path(Role.VALIDATOR, 1), members, peers
                )
                network.validator_config = load_config(path, ValidatorConfig)
                await network.stop_replica(0)
                await remove_member(operator, Role.REPLICA, 0)
                async with network.run_validator():
                    account = StateDirectory(directory / "account-0")
                    (turn,) = await network.contribute(account, network.create_options(32, seed=9))
                assert account.load_current_invite().urls[::3] == ("", address.url)
                await network.wait_for_turn(turn.turn_id, lambda item: item.submission)
                await export_ledger(client, path := directory / "continued.jsonl")
            finally:
                await network.stop_replica(3)
    verify_ledger(load_lines(path))
    assert list_entry_hashes(path)[: len(stored_hashes)] == stored_hashes
