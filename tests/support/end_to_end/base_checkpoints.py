from mirelay.operator.stores.archiving import archive_versions
from mirelay.storage.snapshots import get_snapshot_path
from tests.support.end_to_end import archive as shared_archive
from tests.support.end_to_end.archive import wait_for_files
from tests.support.object_stores import serve_archive
from tests.support.waiting import wait_until

network = shared_archive.network


async def archive_and_lose_versions(network, directory, monkeypatch):
    async with serve_archive(directory, monkeypatch) as stores:
        await archive_versions(network.operator, stores, keep_count=1)
    for replica_id in range(len(network.replicas.configs)):
        await wait_for_files(network, replica_id, (4, 5), checkpoints=(4,))


def get_base_path(network, directory):
    return get_snapshot_path(directory.checkpoint_directory, network.versions[4].weights_hash)


async def wait_for_state(network, replica_id, recovery_state):
    async def has_state():
        try:
            status = await network.client.get_replica_status(replica_id)
        except OSError:
            return False
        return status.is_serving and status.recovery_state is recovery_state

    await wait_until(has_state)
