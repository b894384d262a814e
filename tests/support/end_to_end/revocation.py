import asyncio
from contextlib import asynccontextmanager

from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import asdict, replace

from mirelay.operator.recovery.replacement import replace_replica
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig, ValidatorConfig
from mirelay.protocol.tls_contexts import create_public_server_context
from mirelay.protocol.types import encode_canonical_json
from mirelay.validator.connection import create_validator_client
from tests.support.end_to_end.replacement import start_successor
from tests.support.waiting import TIMEOUT_S


def forget_successors(network):
    """Like another operator directory, whose `accept-restore` leaves a successor unnamed."""
    directory = network.operator.directory
    for path in (*directory.glob("address-replica-*.json"), directory / "issued-replicas.json"):
        path.unlink()


def load_replica_config(network, index):
    return load_config(network.cluster.layout.get_config_path(Role.REPLICA, index), ReplicaConfig)


async def replace_running_replica(network, index, name, address=None):
    """Require the old process to exit by itself, and start its successor."""
    directory = network.directory / name
    member = await replace_replica(
        network.operator, index, directory, asdict(address) if address else {}
    )
    old_process = network.cluster.processes.pop((Role.REPLICA, index))
    assert await asyncio.to_thread(old_process.wait, TIMEOUT_S) == 1
    await start_successor(network, index, directory)
    return member


async def poll_as_validator(directory):
    async with create_validator_client(
        load_config(directory / "config.toml", ValidatorConfig)
    ) as client:
        return await client.poll_job()


@asynccontextmanager
async def serve_revoked_certificate(config, port, description):
    """Yield the paths requested. It claims that every other member was replaced."""
    members = tuple(
        replace(item, generation=0 if item.index == config.index else 9)
        for item in description.members
    )
    paths = []

    async def answer_request(request):
        paths.append(request.path)
        if request.path == "/v1/network":
            return web.Response(body=encode_canonical_json(replace(description, members=members)))
        body, headers = (
            {"code": "member_replaced", "message": "False."},
            {"Mirelay-Replacements": "18"},
        )
        return web.json_response(body, status=410, headers=headers)

    server = RawTestServer(answer_request, host="127.0.0.1", port=port)
    await server.start_server(
        ssl=create_public_server_context(config.certificate_file, config.tls_key_file)
    )
    try:
        yield paths
    finally:
        await server.close()
