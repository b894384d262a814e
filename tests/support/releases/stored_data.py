import asyncio
import contextlib
import json
import re
import tarfile
from pathlib import Path

import msgspec

from mirelay.client.network_client import NetworkClient
from mirelay.operator.configuration.layout import NetworkLayout, save_invite
from mirelay.protocol.config_files import load_config
from mirelay.protocol.entries import (
    STORED_ENTRY_DECODER,
    decode_entry,
)
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.simulation.cluster.local import reserve_replicas
from tests.contributor.network import Network
from tests.releases.create_archive import REPLICA_COUNT

ARCHIVE_PATHS = sorted((Path(__file__).parents[2] / "releases/archives").glob("*.tar.xz"))


def extract_archive(path, directory):
    with tarfile.open(path) as archive:
        archive.extractall(directory, filter="data")
    return directory


def load_lines(path):
    return path.read_bytes().splitlines()


def load_entries(path):
    return [decode_entry(STORED_ENTRY_DECODER.decode(line)) for line in load_lines(path)]


def load_replica_config(layout, index):
    return load_config(layout.get_config_path(Role.REPLICA, index), ReplicaConfig)


def replace_ports(layout, replicas):
    """The stored ports may be in use on this machine. Nothing else is edited."""
    ports = {}
    for index, replica in enumerate(replicas):
        config = load_replica_config(layout, index)
        ports |= {config.port: replica.port, config.internal_port: replica.internal_port}
    pattern = re.compile(rf"\b({'|'.join(map(str, ports))})\b")

    def replace_text(text):
        return pattern.sub(lambda match: str(ports[int(match[0])]), text)

    root = layout.directory.parent
    for path in [*root.rglob("config.toml"), *root.rglob("invite.json")]:
        path.write_text(replace_text(path.read_text()))
    invite = layout.load_invite()
    urls = tuple(map(replace_text, invite.urls))
    save_invite(layout.operator_directory, msgspec.structs.replace(invite, urls=urls))


@contextlib.asynccontextmanager
async def start_stored_network(directory, prepare_directory=None):
    layout = NetworkLayout(directory / "network")
    async with contextlib.AsyncExitStack() as stack:
        replace_ports(layout, stack.enter_context(reserve_replicas(REPLICA_COUNT)))
        if prepare_directory:
            await asyncio.to_thread(prepare_directory, directory)
        client = await stack.enter_async_context(NetworkClient(layout.load_invite()))
        network = Network(directory, layout, client)
        for index in range(REPLICA_COUNT):
            await network.start_replica(index)
            stack.push_async_callback(network.stop_replica, index)
        yield network


def list_entry_hashes(path):
    return [json.loads(line)["hash"] for line in load_lines(path)]
