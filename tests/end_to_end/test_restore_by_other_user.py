"""`backup restore` runs as another user, or on another machine, than the replica."""

import shutil

import pytest
from msgspec.structs import replace

from mirelay.operator.recovery.backup import restore_backup
from mirelay.protocol.network import Role
from tests.support.end_to_end.revocation import load_replica_config
from tests.support.restores import back_up_network


@pytest.mark.slow
async def test_surviving_write_counters_do_not_stop_a_restored_ledger(start_network, tmp_path):
    network = await start_network(3)
    await back_up_network(network)
    for index in range(3):
        network.cluster.kill_node(Role.REPLICA, index)
        config = load_replica_config(network, index)
        shutil.rmtree(config.data_directory)
        restore_backup(
            network.directory / "backup", replace(config, write_counter_file=tmp_path / "other")
        )
        assert config.write_counter_file.exists()
    network.cluster.start_nodes(Role.REPLICA)
    await network.cluster.wait_until_serving()
    await network.operator.accept_restore()
    assert not any(
        network.get_data_directory(index).root.joinpath("restored").exists() for index in range(3)
    )
