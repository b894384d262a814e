"""The steps of a disaster recovery on a `NetworkSession`."""

import shutil

from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from tests.support.commands import run_mirelay_json


async def back_up_network(network):
    """Also stop the scripted validator, which cannot follow a restored ledger."""
    await network.validator.stop_polling()
    leader_id = await network.cluster.wait_until_serving()
    config_path = network.cluster.layout.get_config_path(Role.REPLICA, leader_id)
    run_mirelay_json("backup", "create", "--offline", config_path, network.directory / "backup")


async def restore_network(network, *, should_reissue_keys=False):
    """Erase every disk, restore the backup on replica 0, and start all replicas."""
    cluster = network.cluster
    replica_ids = range(len(network.invite.urls))
    config_paths = [cluster.layout.get_config_path(Role.REPLICA, index) for index in replica_ids]
    for index in replica_ids:
        if (Role.REPLICA, index) in cluster.processes:
            cluster.kill_node(Role.REPLICA, index)
        shutil.rmtree(load_config(config_paths[index], ReplicaConfig).data_directory)
    if should_reissue_keys:
        run_mirelay_json("network", "reissue-keys", "--directory", cluster.layout.directory)
    options = () if should_reissue_keys else ("--keep-keys",)
    run_mirelay_json("backup", "restore", network.directory / "backup", config_paths[0], *options)
    cluster.start_nodes(Role.REPLICA)
    await cluster.wait_until_serving()
