"""What the operator adds to the running network: an archive, and further replicas."""

import asyncio
import functools
import sys
import tomllib

import tomli_w

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.network_client import NetworkClient
from mirelay.operator.members import add_replica
from mirelay.operator.stores.archiver import create_archiver
from mirelay.protocol.network import Role
from mirelay.simulation.faults.actions.injection import wait_until
from mirelay.simulation.faults.settings import NodeRole
from mirelay.simulation.faults.testbed import Testbed

KEPT_VERSION_COUNT = 512


async def start_archive(cluster, operator, stores):
    """`stores` has a directory for each free port."""
    for port, store in stores.items():
        store.mkdir(exist_ok=True)
        options = ["--bind", "127.0.0.1", "--directory", str(store), str(port)]
        cluster.start_process(f"store-{port}", [sys.executable, "-m", "http.server", *options])
    locations = {f"http://127.0.0.1:{port}": str(store) for port, store in stores.items()}
    directory = cluster.directory / "archiver"
    await create_archiver(operator, locations, KEPT_VERSION_COUNT, directory)
    command = [sys.executable, "-m", "mirelay", "mirror", "run", str(directory)]
    cluster.start_process("archiver", command)


class GrowingTestbed(Testbed):
    """Authors and the validator reach an added replica without a proxy."""

    def __init__(self, cluster, history):
        super().__init__(cluster, history)
        self._added_nodes = asyncio.Queue()

    async def supervise_nodes(self):
        async def poll_node(node):
            async with NetworkClient(self._cluster.invite) as client:
                await self._poll_status(client, node)

        async def poll_added_nodes():
            async with asyncio.TaskGroup() as tasks:
                while True:
                    tasks.create_task(poll_node(await self._added_nodes.get()))

        await run_until_first_exit(super().supervise_nodes(), poll_added_nodes())

    async def add_replica(self, operator, address):
        """Return once it votes."""
        cluster, member = self._cluster, (await add_replica(operator, address)).member
        index, name = member.index, f"replica-{member.index}"
        for node in self.replicas:
            link = self._create_link(node.name, node.index, index, address.internal_url)
            await link.start()
            self.links[node.name, name] = link
        path = cluster.layout.get_config_path(Role.REPLICA, index)
        node = self.add_node(
            NodeRole.REPLICA,
            index,
            cluster.get_command(Role.REPLICA, index),
            functools.partial(cluster.start_command, Role.REPLICA, index),
            cluster.layout.get_data_directory(Role.REPLICA, index),
        )
        with node.keep_stopped():
            await self._route_member(node, path)
        await cluster.wait_until_voter(index)
        self._added_nodes.put_nowait(node)
        await wait_until(lambda: node.is_recovered)

    async def route_added_replicas(self):
        """A replica takes an added peer's address from the ledger, unless it starts with one."""
        for node in self.replicas[:-1]:
            path = self._cluster.layout.get_config_path(Role.REPLICA, node.index)
            config = tomllib.loads(path.read_text())
            config["replicas"] += [
                {"internal_url": self.links[node.name, peer.name].url, "generation": 1}
                for peer in self.replicas[len(config["replicas"]) :]
            ]
            path.write_text(tomli_w.dumps(config))
            node.kill_process()
            await wait_until(lambda node=node: node.is_recovered)
