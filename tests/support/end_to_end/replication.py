import contextlib

from mirelay.protocol.network import Role
from mirelay.replica.disk.data_directory import DataDirectory
from tests.support.networks import WRITE_COUNTER_FILE
from tests.support.waiting import wait_until


@contextlib.contextmanager
def refuse_blob_writes(network, replica_ids):
    """A dangling link fails every write, also for root, and leaves the log writable."""
    layout = network.cluster.layout
    paths = [
        DataDirectory(layout.get_data_directory(Role.REPLICA, index)).blob_directory / "partial"
        for index in replica_ids
    ]
    for path in paths:
        path.rmdir()
        path.symlink_to(path.with_name("missing"))
    yield
    for path in paths:
        path.unlink()
        path.mkdir()


def kill_replicas(network, replica_ids, *, is_reboot=False):
    for replica_id in replica_ids:
        network.cluster.kill_node(Role.REPLICA, replica_id)
        if is_reboot:
            directory = network.cluster.layout.get_node_directory(Role.REPLICA, replica_id)
            (directory / WRITE_COUNTER_FILE).unlink()


def start_replicas(network, replica_ids, arguments=()):
    for replica_id in replica_ids:
        network.cluster.start_node(Role.REPLICA, replica_id, arguments)


async def wait_for_response(network, replica_id, path):
    """Return the first response of a replica that is starting."""

    async def try_request():
        network.cluster.check_processes()
        try:
            return await network.send_raw(replica_id, "GET", path)
        except OSError:
            return None

    return await wait_until(try_request)
