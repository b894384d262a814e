import asyncio
import shutil

import pytest

from mirelay.ledger import lineage
from mirelay.ledger.rules import archives
from mirelay.operator.recovery.backup import restore_backup
from mirelay.operator.stores import archiving
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica.blobs import checkpoint_manager, collector
from mirelay.replica.server import run_replica
from mirelay.simulation.cluster.local import LocalCluster
from mirelay.storage.blobs import get_blob_path
from tests.support.networks import connect_network, run_replicas
from tests.support.waiting import wait_until


class InProcessReplicas:
    def __init__(self, layout, count):
        paths = (layout.get_config_path(Role.REPLICA, index) for index in range(count))
        self.configs = [load_config(path, ReplicaConfig) for path in paths]
        self.tasks = [asyncio.create_task(run_replica(config)) for config in self.configs]

    async def stop_replica(self, index):
        self.tasks[index].cancel()
        with pytest.raises(asyncio.CancelledError):
            await self.tasks[index]

    async def replace_disk(self, index, backup_directory=None):
        await self.stop_replica(index)
        shutil.rmtree(self.configs[index].data_directory)
        if backup_directory:
            restore_backup(backup_directory, self.configs[index])
        self.start_replica(index)

    def start_replica(self, index, **options):
        self.tasks[index] = asyncio.create_task(run_replica(self.configs[index], **options))


@pytest.fixture
async def network(request, tmp_path, monkeypatch):
    """Versions 1 to 5 are paid, and `rejected_blob` is of a rejected turn."""
    replica_count = getattr(request, "param", 1)
    for module in (lineage, archives):
        monkeypatch.setattr(module, "CHECKPOINT_INTERVAL", 2)
    monkeypatch.setattr(archiving, "MIN_KEPT_ANCESTOR_COUNT", 0)
    monkeypatch.setattr(collector, "_COLLECTION_INTERVAL_S", 0.5)
    monkeypatch.setattr(checkpoint_manager, "_CHECK_INTERVAL_S", 0.1)
    monkeypatch.setattr(LocalCluster, "start_nodes", lambda self, role: None)
    with run_replicas(tmp_path, replica_count, {"window_ms": 50}) as cluster:
        monkeypatch.setattr(cluster, "wait_until_serving", lambda: asyncio.sleep(0, result=0))
        replicas = InProcessReplicas(cluster.layout, replica_count)
        async with connect_network(cluster, tmp_path) as network:
            holder = await network.add_contributor()
            turn = await holder.start_turn()
            await holder.send_request(submission := await holder.upload_turn(turn))
            await network.validator.report_gate(turn.turn_id, GateDecision.REJECT)
            network.holders = [holder]
            holder = await network.add_contributor()
            for _ in range(5):
                await network.pay_turn(holder)
            network.replicas, network.rejected_blob = replicas, submission.segments[0]
            network.versions = await network.client.get_versions(0)
            network.holders.append(holder)
            yield network
        for index in range(replica_count):
            await replicas.stop_replica(index)


async def wait_for_files(network, replica_id, versions, checkpoints):
    """Wait until the replica has exactly these versions' segments and these checkpoints."""
    directory, genesis = network.get_data_directory(replica_id), await network.client.get_genesis()
    blobs = [*genesis.blobs, *(blob for n in versions for blob in network.versions[n].segments)]
    expected = {blob.hash for blob in blobs} | {
        network.versions[n].weights_hash for n in checkpoints
    }
    blob_directory = get_blob_path(directory.blob_directory, blobs[0].hash).parent

    async def list_hashes():
        paths = [*blob_directory.glob("*"), *directory.checkpoint_directory.glob("*")]
        return {path.stem for path in paths}

    await wait_until(list_hashes, expected.__eq__)
