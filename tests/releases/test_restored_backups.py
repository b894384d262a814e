"""A backup of each release restores with this one, which upgrades its rules by itself."""

import json
import shutil

import pytest

from mirelay.contributor.state import StateDirectory
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.protocol.network import Role
from mirelay.protocol.rules_versions import MIN_RULES_VERSION
from tests.releases.create_archive import ACCOUNT_NAMES, REPLICA_COUNT
from tests.support.commands import run_mirelay_json
from tests.support.releases.stored_data import ARCHIVE_PATHS, extract_archive, start_stored_network
from tests.support.releases.turn_states import check_continuation, wait_for_upgrade


def restore_with_new_keys(directory):
    layout = NetworkLayout(directory / "network")
    for index in range(REPLICA_COUNT):
        shutil.rmtree(layout.get_data_directory(Role.REPLICA, index))
    run_mirelay_json("network", "reissue-keys", "--directory", layout.directory)
    config_path = layout.get_config_path(Role.REPLICA, 0)
    run_mirelay_json("backup", "restore", directory / "backup", config_path)


@pytest.mark.slow
@pytest.mark.parametrize("path", ARCHIVE_PATHS, ids=lambda path: path.name)
async def test_restored_backup_is_upgraded_and_continues(path, tmp_path):
    directory = extract_archive(path, tmp_path / "stored")
    open_turn_id = json.loads((directory / "expected.json").read_text())["open_turn_id"]
    async with start_stored_network(directory, restore_with_new_keys) as network:
        await wait_for_upgrade(network.client)
        await network.operator.accept_restore()
        async with network.run_validator():
            old_turn = await network.wait_for_turn(open_turn_id)
            account = StateDirectory(directory / ACCOUNT_NAMES[0])
            (turn,) = await network.contribute(account, network.create_options(32, seed=5))
        await check_continuation(network.client, directory)
    assert old_turn.settlement.outcome == "paid"
    assert (turn.rules_version, turn.version) == (MIN_RULES_VERSION, old_turn.version + 1)
