"""A client that has not heard of a replacement does not trust the revoked certificate."""

from functools import partial

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.client.restores import find_restored_urls
from mirelay.operator.recovery.replacement import replace_replica
from mirelay.protocol.api import INDEX_HEADER, ReplicaStatus
from mirelay.protocol.checkpoints import HASH_HEADER
from mirelay.protocol.commands import JoinQueue, SetPaused
from mirelay.protocol.network import Role
from mirelay.protocol.records import Receipt
from mirelay.protocol.tls_contexts import create_public_server_context
from mirelay.protocol.types import encode_canonical_json
from tests.support.end_to_end.revocation import load_replica_config, serve_revoked_certificate
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


async def revoke_replica(network, directory):
    """Return the configuration of the revoked replica 2, whose process has ended."""
    old_config = load_replica_config(network, 2)
    await replace_replica(network.operator, 2, directory, {})
    network.cluster.kill_node(Role.REPLICA, 2)
    return old_config


async def test_newcomer_refuses_a_revoked_certificate(start_network, tmp_path):
    network = await start_network(3)
    old_config = await revoke_replica(network, tmp_path / "new")
    async with (
        serve_revoked_certificate(old_config, old_config.port, await network.client.get_network()),
        NetworkClient(network.operator.invite) as client,
    ):
        with pytest.raises(NetworkUnavailableError, match="0 of replica 2 is revoked"):
            await client.get_replica_status(2)


async def test_isolated_newcomer_gets_no_receipt_or_turn_from_a_revoked_server(
    start_network, tmp_path
):
    network = await start_network(3)
    config, paths = await revoke_replica(network, tmp_path / "new"), []
    for index in (0, 1):
        network.cluster.kill_node(Role.REPLICA, index)

    async def answer_as_leader(request):
        paths.append(request.path)
        status = ReplicaStatus(2, True, True, 2, 1, 1, 1)
        answer = status if request.path == "/v1/replica" else Receipt("0" * 64, 1)
        return web.Response(body=encode_canonical_json(answer))

    server = RawTestServer(answer_as_leader, host="127.0.0.1", port=config.port)
    await server.start_server(
        ssl=create_public_server_context(config.certificate_file, config.tls_key_file)
    )
    key = network.operator.key
    async with server, NetworkClient(network.operator.invite, timeout_s=1) as client:
        with pytest.raises(NetworkUnavailableError, match="No majority"):
            await client.submit_request(key, SetPaused(True))
        with pytest.raises(NetworkUnavailableError, match="No majority"):
            await client.send_presence(key, pytest.fail)
        assert set(paths) == {"/v1/replica"} and not client.has_majority_contact
        for index in (0, 1):
            network.cluster.start_node(Role.REPLICA, index)
        assert (await client.submit_request(key, SetPaused(True), timeout_s=30)).ledger_index > 1
        with pytest.raises(NetworkUnavailableError, match="0 of replica 2 is revoked"):
            await client.get_replica_status(2)
        assert "/v1/requests" not in paths and client.has_majority_contact


async def test_isolated_newcomer_reads_from_an_unrevoked_minority(start_network):
    """The same invite and certificate as above, but without a replacement."""
    network = await start_network(3)
    head = await network.client.get_head()
    await wait_until(
        partial(network.client.get_replica_status, 2), lambda status: status.is_serving
    )
    for index in (0, 1):
        network.cluster.kill_node(Role.REPLICA, index)
    async with NetworkClient(network.operator.invite) as client:
        assert (await client.get_head()).weights_hash == head.weights_hash
        assert not client.has_majority_contact


async def test_one_certificate_cannot_answer_for_other_replicas(start_network):
    network = await start_network(3)
    config = load_replica_config(network, 2)

    async def answer_as_replica(request):
        replica_id = int(request.path.split("/")[1])
        status = ReplicaStatus(replica_id, True, replica_id == 0, 0, 1, 1, 1)
        return web.Response(body=encode_canonical_json(status))

    server = RawTestServer(answer_as_replica, host="127.0.0.1")
    await server.start_server(
        ssl=create_public_server_context(config.certificate_file, config.tls_key_file)
    )
    urls = [f"https://127.0.0.1:{server.port}/{index}" for index in range(3)]
    try:
        async with NetworkClient(replace(network.invite, urls=tuple(urls))) as client:
            assert (await client.get_replica_status(2)).replica_id == 2
            with pytest.raises(NetworkUnavailableError, match="replica 2 answers as replica 0"):
                await client.get_replica_status(0)
        network.cluster.kill_node(Role.REPLICA, 0)
        restored_urls = await find_restored_urls(network.invite, earlier_urls={0: [urls[0]]})
        assert restored_urls == network.invite.urls
    finally:
        await server.close()


@pytest.mark.parametrize(
    "operation",
    [
        SetPaused(True),
        pytest.param(
            JoinQueue(),
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="F20: a turn needs no majority"
            ),
        ),
    ],
    ids=["operator", "ticket"],
)
async def test_running_client_gets_no_receipt_from_a_server_that_was_revoked_since(
    start_network, tmp_path, operation
):
    network = await start_network(3)

    async def answer_as_leader(request):
        status = ReplicaStatus(2, True, True, 2, 1, 1, 1)
        answer = status if request.path == "/v1/replica" else Receipt("0" * 64, 1)
        headers = {INDEX_HEADER: "1", HASH_HEADER: network.invite.network_id}
        return web.Response(body=encode_canonical_json(answer), headers=headers)

    async with NetworkClient(network.operator.invite, timeout_s=10) as client:
        await client.require_majority_contact()
        config = await revoke_replica(network, tmp_path / "new")
        for index in (0, 1):
            network.cluster.kill_node(Role.REPLICA, index)
        server = RawTestServer(answer_as_leader, host="127.0.0.1", port=config.port)
        await server.start_server(
            ssl=create_public_server_context(config.certificate_file, config.tls_key_file)
        )
        async with server:
            with pytest.raises(NetworkUnavailableError):
                await client.submit_request(network.operator.key, operation, timeout_s=2)
