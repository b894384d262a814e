import shutil

from mirelay.client.network_client import NetworkClient
from mirelay.protocol.network import Role


async def commit_request(network, key, request, *, reads_first=True):
    """Return the signed message that the ledger publishes."""
    async with NetworkClient(network.invite) as client:
        if reads_first:
            await client.get_status()
        receipt = await client.submit_request(key, request)
        (entry,) = await client.get_ledger(receipt.ledger_index, 1)
    return entry.commands[0]


async def copy_stopped_disk(network, source, destination):
    """Copy the only replica's directory with its write counter, like a snapshot of the machine."""
    network.cluster.kill_node(Role.REPLICA, 0)
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination)
    network.cluster.start_node(Role.REPLICA, 0)
    await network.cluster.wait_until_serving()
