"""The public listener in this process, with a small capacity and short timeouts."""

import asyncio
import contextlib
import math
import resource
import socket
import ssl
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from aiohttp import web

from mirelay.protocol import tls, tls_contexts
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import MAX_PIPELINE_DEPTH
from mirelay.replica.serving import (
    admission,
    connections,
    downloads,
    fair_queue,
    http,
    listeners,
    pacing,
    traffic,
)
from mirelay.replica.serving.file_ranges import describe_file
from mirelay.replica.serving.listeners import serve_public_port
from mirelay.simulation.cluster.processes import reserve_ports
from tests.ledger.driver import create_genesis
from tests.replica.raw_http import Endpoint, format_request
from tests.support.waiting import wait_until

CAPACITY = 8
FILE_BYTES = 64 << 20
SHORT_TIMEOUT_S = 0.05
PING = format_request("POST", "/body")


class Server:
    def __init__(self, directory):
        self.pacer = pacing.BulkPacer()
        self.pacer.set_rate(pacing.INITIAL_BYTES_PER_S, download_count=0)
        self.table = connections.ConnectionTable(CAPACITY)
        self.download_ended = asyncio.Event()
        self._path = directory / "file"
        with self._path.open("wb") as file:
            file.truncate(FILE_BYTES)
        self.app = web.Application()
        self.app.router.add_post("/body", self._read_body)
        self.app.router.add_post("/priority", self._grant_priority)
        self.app.router.add_get("/file", self._send_file)

    async def _read_body(self, request):
        try:
            return web.Response(body=await http.read_body(request, 100))
        except RequestError as error:
            return http.create_error_response(error)

    async def _grant_priority(self, request):
        request[http.CONNECTION].grant_priority("holder")
        return web.Response()

    async def _send_file(self, request):
        download = downloads.create_file_download(request, describe_file(self._path))
        await download.send(request, self.pacer)
        self.download_ended.set()
        return download

    async def connect(self, request):
        connection = await self.endpoint.connect()
        assert (await connection.exchange(request)).status == 200
        return connection


@pytest.fixture
async def server(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(connections, "_SWEEP_INTERVAL_S", 0.01)
    for name in ("FIRST_REQUEST_TIMEOUT_S", "IDLE_TIMEOUT_S"):
        monkeypatch.setattr(connections, name, 3600)
    authority = tls.create_authority("test")
    credentials = tls.issue_certificate(authority, tls.NodeIdentity("replica", 0, 0), ["127.0.0.1"])
    path = tmp_path / "credentials.pem"
    path.write_text(credentials.certificate_pem + credentials.private_key_pem)
    context, server = tls_contexts.create_public_server_context(path, path), Server(tmp_path)
    with reserve_ports(1) as (port,):
        server.endpoint = Endpoint(f"https://127.0.0.1:{port}", authority.certificate_pem)
        server.ca_pem = authority.certificate_pem
        server.turn_endpoint = Endpoint(
            f"https://127.0.0.1:{port}", authority.certificate_pem, tls_contexts.TrafficClass.TURN
        )
        async with serve_public_port(server.app, "127.0.0.1", port, context, server.table):
            sweeper = asyncio.create_task(server.table.close_expired_connections())
            yield server
            sweeper.cancel()
            await asyncio.wait([sweeper])
    assert server.table.connection_count == 0
    assert not [record for record in caplog.get_records("call") if record.exc_info]


async def list_connections(server):
    return server.table._list_connections(math.inf)


async def test_unfinished_handshake_is_closed(server, monkeypatch):
    monkeypatch.setattr(connections, "FIRST_REQUEST_TIMEOUT_S", SHORT_TIMEOUT_S)
    with await server.endpoint.connect(is_encrypted=False) as connection:
        connection.writer.write(b"\x16\x03\x01")
        # asyncio's own handshake timeout is 60 s.
        assert await asyncio.wait_for(connection.wait_until_closed(), 50) == 0


@pytest.mark.parametrize("data", [b"", PING[:-2]], ids=["idle", "unfinished headers"])
async def test_connection_without_a_next_request_is_closed(server, monkeypatch, data):
    monkeypatch.setattr(connections, "IDLE_TIMEOUT_S", SHORT_TIMEOUT_S)
    with await server.connect(PING + data) as connection:
        assert await connection.wait_until_closed() == 0


async def test_slow_upload_is_refused(server, monkeypatch):
    monkeypatch.setattr(http, "BODY_TIMEOUT_S", SHORT_TIMEOUT_S)
    reply = await server.endpoint.exchange(format_request("POST", "/body", b"data")[:-1])
    assert reply.outcome == "request_timeout"


async def test_slow_reader_is_closed(server, monkeypatch):
    monkeypatch.setattr(downloads, "BLOCK_TIMEOUT_S", SHORT_TIMEOUT_S)
    with await server.endpoint.connect() as connection:
        connection.writer.write(format_request("GET", "/file"))
        await server.download_ended.wait()
        assert 0 < await connection.wait_until_closed() < FILE_BYTES


async def test_full_table_evicts_the_least_recently_active_but_not_the_holder(server):
    holder = await server.connect(format_request("POST", "/priority"))
    active = await server.connect(PING)
    flood = []
    for _ in range(3 * CAPACITY):
        flood.append(await server.connect(PING))
        assert (await active.exchange(PING)).status == 200
        assert server.table.connection_count <= CAPACITY
    assert (await holder.exchange(PING)).status == 200
    for connection in flood[: 2 * CAPACITY]:
        assert await connection.wait_until_closed() == 0


async def test_one_address_cannot_evict_the_connections_of_another(server, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(connections, "get_source", lambda host: "another address")
        neighbor = await server.connect(PING)
    flood = [await server.connect(PING) for _ in range(2 * CAPACITY)]
    assert await flood[0].wait_until_closed() == 0
    assert (await neighbor.exchange(PING)).status == 200


async def test_holder_cannot_fill_the_table_with_priority_connections(server):
    flood = [await server.connect(format_request("POST", "/priority")) for _ in range(CAPACITY)]
    await server.connect(PING)
    assert await flood[0].wait_until_closed() == 0


async def test_late_socket_is_closed_only_behind_a_backlog(server, monkeypatch):
    monkeypatch.setattr(admission, "MAX_WAIT_S", 0)
    assert (await server.endpoint.exchange(PING)).status == 200
    monkeypatch.setattr(fair_queue, "MIN_BACKLOG_LENGTH", 0)
    with pytest.raises(ConnectionError):
        await server.endpoint.connect()


async def test_crowd_of_sockets_is_shed_and_turn_traffic_passes_it(server, monkeypatch):
    monkeypatch.setattr(admission, "MAX_WAITING_COUNT", 4)
    monkeypatch.setattr(server.table, "capacity", 100)
    classes = [tls_contexts.TrafficClass.DEFAULT] * 20 + [tls_contexts.TrafficClass.TURN]
    with contextlib.ExitStack() as stack:
        # Without an await, all are in the listen queue before the server accepts one.
        sockets = [stack.enter_context(send_hello(server, item)) for item in classes]
        is_answered = [await receive_first_byte(item) != b"" for item in sockets]
    assert is_answered == [True] * 2 + [False] * 18 + [True]


def send_hello(server, traffic_class):
    context = tls_contexts.get_public_client_context(server.ca_pem, traffic_class)
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="127.0.0.1").do_handshake()
    client = socket.create_connection(server.endpoint.address)
    client.sendall(output.read())
    client.setblocking(False)
    return client


async def receive_first_byte(client):
    with contextlib.suppress(ConnectionResetError):
        return await asyncio.get_running_loop().sock_recv(client, 1)
    return b""


async def test_late_read_is_shed_unless_it_is_turn_traffic(server, monkeypatch):
    monkeypatch.setattr(traffic, "MAX_READ_DELAY_S", 0)
    read = format_request("GET", "/file", headers={"Range": "bytes=0-9"})
    assert (await server.endpoint.exchange(read)).outcome == "ok"
    monkeypatch.setattr(fair_queue, "MIN_BACKLOG_LENGTH", 0)
    assert (await server.endpoint.exchange(read)).outcome == "overloaded"
    assert (await server.endpoint.exchange(PING)).outcome == "ok"
    assert (await server.turn_endpoint.exchange(read)).outcome == "ok"


@pytest.mark.slow
async def test_download_without_priority_is_paced_whatever_class_it_claims(server):
    read = format_request("GET", "/file", headers={"Range": "bytes=0-999999"})
    endpoints = (server.endpoint, server.turn_endpoint)
    assert [(await item.exchange(read)).outcome for item in endpoints] == ["ok", "ok"]
    server.pacer.set_rate(1, download_count=2)
    paced = [asyncio.create_task(item.exchange(read)) for item in endpoints]
    with await server.connect(format_request("POST", "/priority")) as holder:
        for _ in range(3):
            assert (await holder.exchange(read)).outcome == "ok"
    assert [task.cancel() for task in paced] == [True, True]


def test_process_raises_its_file_descriptor_limit_and_keeps_a_reserve():
    hard_limit = min(resource.getrlimit(resource.RLIMIT_NOFILE)[1], 4096)
    program = (
        "from resource import *; from mirelay.replica.serving import listeners;"
        f"setrlimit(RLIMIT_NOFILE, (256, {hard_limit}));"
        "print(listeners.raise_file_descriptor_limit(), getrlimit(RLIMIT_NOFILE)[0])"
    )
    capacity, soft_limit = map(
        int, subprocess.check_output([sys.executable, "-c", program]).split()
    )
    assert soft_limit == hard_limit
    assert 256 < capacity <= soft_limit - 512


def test_file_descriptor_limit_on_macos_stays_within_open_max(monkeypatch):
    unlimited, requested_limits = 2**63 - 1, []
    monkeypatch.setattr(listeners, "sys", SimpleNamespace(platform="darwin"))
    monkeypatch.setattr(resource, "getrlimit", lambda _: (256, unlimited))
    monkeypatch.setattr(resource, "setrlimit", lambda _, limits: requested_limits.append(limits))
    assert listeners.raise_file_descriptor_limit() == 7168
    assert requested_limits == [(10_240, unlimited)]


async def test_socket_that_is_accepted_without_an_address_is_closed():
    """macOS returns one for a connection that was reset in the backlog."""
    with socket.socket() as client:
        listener = Mock(**{"accept.side_effect": [(client, None), BlockingIOError]})
        admission.Admission(Mock(), None)._accept_sockets(listener)
        assert client.fileno() == -1


async def test_abort_after_a_drained_close_is_harmless(server):
    """The sweep and a download can abort a connection that has closed since they listed it."""
    with await server.endpoint.connect(is_encrypted=False) as client:
        (connection,) = await wait_until(lambda: list_connections(server), bool)
        connection._socket_transport.write(bytes(FILE_BYTES))
        connection._socket_transport.close()
        assert await client.wait_until_closed() == FILE_BYTES
    connection.abort()


async def test_at_most_two_pipelined_requests_are_queued(server):
    with await server.connect(PING) as client:
        (connection,) = await list_connections(server)
        connection.delay_next_request(3600)
        client.writer.write(PING * 32)
        queue = connection._app_protocol._messages
        await wait_until(lambda: asyncio.sleep(0, connection.deadline), math.isinf)
        assert 1 <= len(queue) <= 2


async def test_every_pipelined_request_is_answered(server):
    bodies = [str(index).encode() for index in range(200)]
    padding = {"Padding": "a" * 4000}
    with await server.endpoint.connect() as client:
        client.writer.writelines(format_request("POST", "/body", item, padding) for item in bodies)
        assert [(await client.read_reply()).body for _ in bodies] == bodies


@pytest.mark.parametrize("is_finished", [True, False])
async def test_total_size_of_the_headers_is_limited(server, is_finished):
    def format_headers(count):
        headers = {f"Header-{index}": "a" * 4000 for index in range(count)}
        return format_request("POST", "/body", headers=headers)

    with await server.connect(format_headers(4)) as client:
        request = format_headers(5) if is_finished else format_headers(16)[:-2]
        reply = await asyncio.wait_for(client.exchange(request), 30)
    assert reply.outcome == "malformed_request"
    assert "16384 bytes in total" in reply.error.message


async def test_target_with_an_invalid_host_is_refused(server):
    exchange = server.endpoint.exchange(format_request("GET", "http://xn--a/file"))
    assert (await asyncio.wait_for(exchange, 30)).outcome == "malformed_request"


async def test_member_keeps_priority_beside_all_other_members_and_calls(server):
    parameters = create_genesis(pipeline_depth=MAX_PIPELINE_DEPTH).parameters
    with await server.connect(format_request("POST", "/priority")):
        (connection,) = await list_connections(server)
        for index in range(parameters.max_member_count + parameters.call_count - 1):
            server.table.grant_priority(Mock(), f"account-{index}")
        assert connection.has_priority


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F850: a claim is not verified")
async def test_holder_connects_beside_a_flood_that_claims_turn_traffic(server, monkeypatch):
    monkeypatch.setattr(admission, "MAX_WAITING_COUNT", 4)
    monkeypatch.setattr(server.table, "capacity", 100)
    with contextlib.ExitStack() as stack:
        *_, holder_socket = (
            stack.enter_context(send_hello(server, tls_contexts.TrafficClass.TURN))
            for _ in range(21)
        )
        assert await receive_first_byte(holder_socket) != b""
